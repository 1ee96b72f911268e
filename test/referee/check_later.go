package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
)

// checkLater judges the clients of later.go and stream.go.
func (c *checker) checkLater(of map[string][]*Op, got receipts) {
	tallies := filter(c.Tallies, func(t *Tally) bool { return t.Code == "" && t.Slot == "" })
	for _, site := range c.sites() {
		if !slices.ContainsFunc(tallies, func(t *Tally) bool { return siteOf(t.Node) == site }) {
			c.violate("no-final-read", "%s did not show the tables of the later loads at the end", site)
		}
	}
	stamps := c.stampsOf(got)
	c.checkBulk(of["bulk"], got, tallies)
	c.checkLocks()
	c.checkDrawOrder(of["sequence"], func(o *Op) []int64 { return o.Saw })
	c.checkEntries(of["order"], got, tallies)
	c.checkPartitions(of["partition"], got, stamps, tallies)
	c.checkBatches(of["batch"], got, tallies)
	c.checkTrials(of, got)
	if c.runs("stream") {
		c.checkStreams(got, stamps, tallies)
	}
	done := map[string]int{}
	for _, op := range filter(slices.Concat(c.Ops, c.Deeds), func(o *Op) bool { return c.runs(o.Load) && o.Status == acked }) {
		if done[op.Load+"/"+op.Steps[0].F]++; op.wrote() && op.Span != nil && op.Span.rows() >= largeRows {
			done[op.Load+"/large"]++
		}
	}
	done["ballast/large"] = c.count(func(o *Op) bool { return o.Ballast && o.wrote() })
	for load, kinds := range map[string][]string{"ballast": {"large"}, "schema": {"alter"}, "batch": {"call"},
		"bulk": {"large", "pay", "read"}, "share": {"lock"}, "keyshare": {"lock"},
		"order": {"locked", "free"}, "partition": {"insert", "read", "detach", "attach"}} {
		for _, kind := range kinds {
			if c.runs(load) && done[load+"/"+kind] == 0 {
				c.violate("too-little", "nothing of the kind %s/%s was acknowledged", load, kind)
			}
		}
	}
	c.note("later loads acknowledged: %v", done)
	if left := filter(c.Faults, func(f *Fault) bool { return f.Lead != "" }); len(left) > 0 {
		c.note("the same node adjudicated before and after %d of %d faults of the set back",
			len(filter(left, func(f *Fault) bool { return f.Back == f.Lead })), len(left))
	}
}

// stampsOf gives the commit timestamps of the deeds that committed, as far as the database has told them.
func (c *checker) stampsOf(got receipts) map[*Op]int64 {
	named, stamps := map[string]int64{}, map[*Op]int64{}
	for _, p := range c.Pages {
		for _, row := range p.Rows {
			named[row.Name] = row.CommitTS
		}
	}
	for _, o := range c.Outcomes {
		named[o.Name] = cmp.Or(o.CommitTS, named[o.Name])
	}
	delete(named, "")
	for _, op := range filter(c.Deeds, got.has) {
		stamps[op] = cmp.Or(op.CommitTS, named[op.Name])
	}
	return stamps
}

// checkBulk keeps an exact account of each row. It uses only values and the referee's clock.
func (c *checker) checkBulk(ops []*Op, got receipts, tallies []*Tally) {
	type row struct{ table, k int64 }
	writers, lookers := map[row][]*Op{}, map[row][]*Op{}
	for _, op := range ops {
		s := op.Span
		for k := s.From; s.Amount != 0 && got.has(op) && k <= s.To; k++ {
			writers[row{s.Table, k}] = append(writers[row{s.Table, k}], op)
		}
		if s.rows() == 1 && op.Status == acked && len(op.Saw) == 2 {
			lookers[row{s.Table, s.From}] = append(lookers[row{s.Table, s.From}], op)
		} else if s.rows() == 1 && op.Status == acked && (s.Amount == 0 || op.Form == "function") {
			c.violate("row-wrong", "%v did not find row %d of table %d", op, s.From, s.Table)
		}
	}
	for _, op := range filter(ops, func(o *Op) bool { return len(o.Saw) == 3 }) {
		var least int64
		for _, w := range ops {
			if w.Span.Table == op.Span.Table && w.Status == acked && w.End < op.Start {
				least += w.Steps[0].N
			}
		}
		if op.Saw[0] != bulkRows || op.Saw[1] != op.Saw[2] {
			c.violate("torn-commit", "%v saw %d rows that sum to %d, and receipts that sum to %d", op, op.Saw[0], op.Saw[1], op.Saw[2])
		} else if op.Saw[1] < least {
			c.violate("row-stale", "%v saw a sum of %d, after %d was acknowledged", op, op.Saw[1], least)
		}
	}
	for table := range int64(bulkTables) {
		for k := range int64(bulkRows) {
			all := writers[row{table, k}]
			want := [2]int64{int64(len(all)), sumOf(all)}
			for _, t := range tallies {
				if has, ok := t.Bulk[table][k]; !ok || has != want {
					c.violate("row-account", "row %d of table %d has the writes and sum %v at %s, and its receipts give %v%s",
						k, table, has, t.Node, want, blame(all, want[1]-has[1]))
					break
				}
			}
			c.checkRow(fmt.Sprintf("row %d of table %d", k, table), all, lookers[row{table, k}])
		}
	}
}

func sumOf(writers []*Op) (sum int64) {
	for _, w := range writers {
		sum += w.Span.Amount
	}
	return sum
}

func blame(writers []*Op, missing int64) string {
	for _, w := range writers {
		if w.Span.Amount == missing {
			return fmt.Sprintf("; it lacks %v, which wrote %d rows", w, w.Span.rows())
		}
	}
	return ""
}

// checkRow wants each value that was shown to be the sum of all the writers that were acknowledged
// before, and of some that were under way; and all values to lie on one chain, in real-time order.
// It stops at the first that does not, since later ones inherit the error.
func (c *checker) checkRow(row string, writers, lookers []*Op) {
	byCount := map[int64]*Op{}
	for i, op := range lookers {
		must := filter(writers, func(w *Op) bool { return w == op || w.Status == acked && w.End < op.Start })
		may := filter(writers, func(w *Op) bool { return w != op && (w.Status != acked || w.End >= op.Start) && w.Submit < op.End })
		more, rest := op.Saw[0]-int64(len(must)), op.Saw[1]-sumOf(must)
		before := slices.IndexFunc(lookers[:i], func(o *Op) bool { return o.End < op.Start && o.Saw[0] > op.Saw[0] })
		switch other := byCount[op.Saw[0]]; {
		case more < 0:
			c.violate("row-stale", "%v saw %d writes of %s, and %d were acknowledged%s", op, op.Saw[0], row, len(must), blame(must, -rest))
		case before >= 0:
			c.violate("row-stale", "%v saw %d writes of %s, after %v saw %d", op, op.Saw[0], row, lookers[before], lookers[before].Saw[0])
		case len(may) > 26:
			c.violate("undecided", "%d writers of %s were under way for %v", len(may), row, op)
		case !someSumTo(may, more, rest):
			c.violate("row-wrong", "%v saw %v in %s, which no commits explain", op, op.Saw, row)
		case other != nil && other.Saw[1] != op.Saw[1]:
			c.violate("row-wrong", "%s forked: %v saw %v, and %v saw %v", row, other, other.Saw, op, op.Saw)
		default:
			byCount[op.Saw[0]] = op
			continue
		}
		return
	}
}

func someSumTo(writers []*Op, count, sum int64) bool {
	if count == 0 || sum <= 0 || count > int64(len(writers)) {
		return count == 0 && sum == 0
	}
	return someSumTo(writers[1:], count-1, sum-writers[0].Span.Amount) || someSumTo(writers[1:], count, sum)
}

// strength orders the locks. Two exclude each other if theirs sum to 3 or more. An append is like NO KEY UPDATE.
var strength = map[string]int{"KEY SHARE": 0, "SHARE": 1, "NO KEY UPDATE": 2, "UPDATE": 3}

// checkLocks wants the locks on lists to exclude. In a calm that goes for writers too. In a fault, two
// holders may not both go on to commit.
func (c *checker) checkLocks() {
	type hold struct {
		op *Op
		Move
	}
	holds, writers := map[int64][]hold{}, map[int64][]*Op{}
	for _, op := range c.Ops {
		for _, m := range op.Moves {
			if s := op.Steps[m.Step]; m.Mode != "" && c.snapshot[op][s.K] != "" && op.Submit > m.At {
				holds[s.K] = append(holds[s.K], hold{op, m})
			}
		}
		for _, s := range op.Steps {
			if s.F == "append" && op.wrote() {
				writers[s.K] = append(writers[s.K], op)
			}
		}
	}
	for _, k := range slices.Sorted(maps.Keys(holds)) {
		for _, a := range holds[k] {
			calm := c.calm(a.op.Start, a.op.End)
			for _, b := range holds[k] {
				if a.op != b.op && a.At < b.At && b.At < a.op.Submit && strength[a.Mode]+strength[b.Mode] >= 3 &&
					(calm || a.op.Status == acked && b.op.Status == acked) {
					c.violate("two-holders", "%v got row %d FOR %s at %v, while %v had it FOR %s from %v to %v", b.op, k, b.Mode, b.At, a.op, a.Mode, a.At, a.op.Submit)
				}
			}
			for _, w := range writers[k] {
				if calm && strength[a.Mode] > 0 && a.At < w.Submit && w.End < a.op.Submit {
					c.violate("lock-passed", "in a calm, %v wrote row %d while %v had it FOR %s", w, k, a.op, a.Mode)
				}
			}
		}
	}
}

// checkDrawOrder wants each value of a sequence above those of the transactions that were
// acknowledged before its own began, or that committed before its snapshot.
func (c *checker) checkDrawOrder(ops []*Op, drawn func(*Op) []int64) {
	ops = filter(ops, func(o *Op) bool { return o.Status == acked && len(o.Saw) > 0 })
	for _, by := range []struct {
		how      string
		end, beg func(*Op) int64
	}{
		{"was acknowledged before it began", func(o *Op) int64 { return int64(o.End) + 1 }, func(o *Op) int64 { return int64(o.Start) }},
		{"committed before its start_ts", func(o *Op) int64 { return o.CommitTS }, func(o *Op) int64 { return o.StartTS }},
	} {
		done := filter(ops, func(o *Op) bool { return by.end(o) != 0 })
		slices.SortFunc(done, func(a, b *Op) int { return cmp.Compare(by.end(a), by.end(b)) })
		highest := slices.Clone(done)
		for i := 1; i < len(highest); i++ {
			if slices.Max(drawn(highest[i-1])) > slices.Max(drawn(highest[i])) {
				highest[i] = highest[i-1]
			}
		}
		for _, op := range ops {
			i := sort.Search(len(done), func(i int) bool { return by.end(done[i]) > by.beg(op) })
			if i > 0 && highest[i-1] != op && slices.Max(drawn(highest[i-1])) > slices.Min(drawn(op)) {
				c.violate("number-order", "%v drew %d, though %v, which %s, drew %d", op, slices.Min(drawn(op)), highest[i-1], by.how, slices.Max(drawn(highest[i-1])))
			}
		}
	}
}

// checkEntries wants the ids that were stored to be those that were told, and under the lock, ids and times in the order of the turns.
func (c *checker) checkEntries(ops []*Op, got receipts, tallies []*Tally) {
	id := func(o *Op) []int64 { return o.Saw[len(o.Saw)/2:][:1] }
	c.checkDrawOrder(ops, id)
	for _, t := range tallies {
		for _, op := range filter(ops, (*Op).wrote) {
			if t.Entries[id(op)[0]] != op.ID {
				c.violate("answer-wrong", "%v was told the id %d, which %s has for deed %d", op, id(op), t.Node, t.Entries[id(op)[0]])
			}
		}
		if n := len(filter(ops, got.has)); n != len(t.Entries) {
			c.violate("answer-wrong", "%s has %d entries, of %d commits", t.Node, len(t.Entries), n)
		}
	}
	turns := filter(ops, func(o *Op) bool { return o.Status == acked && len(o.Saw) == 3 })
	slices.SortFunc(turns, func(a, b *Op) int { return cmp.Compare(a.Saw[0], b.Saw[0]) })
	for i := 1; i < len(turns); i++ {
		switch a, b := turns[i-1], turns[i]; {
		case a.Saw[0] == b.Saw[0]:
			c.violate("lost-update", "%v and %v both had turn %d", a, b, a.Saw[0])
		case a.Saw[1] >= b.Saw[1]:
			c.violate("number-order", "under one lock, %v had the turn, id and time %v, and %v had %v", a, a.Saw, b, b.Saw)
		case a.Saw[2] >= b.Saw[2] && !c.clocksWereWrong(b.End):
			c.violate("time-order", "under one lock, %v had the turn, id and time %v, and %v had %v", a, a.Saw, b, b.Saw)
		}
	}
}

// checkBatches wants each transaction of a procedure once, with no gap, and no error that hides a commit.
func (c *checker) checkBatches(ops []*Op, got receipts, tallies []*Tally) {
	for _, op := range ops {
		for _, t := range tallies {
			done := t.Laps[op.ID]
			if len(done) > 0 && (done[len(done)-1] != int64(len(done)) || len(slices.Compact(slices.Clone(done))) != len(done)) || got.has(op) != (len(done) == laps) {
				c.violate("batch-wrong", "%s has the laps %v of %v", t.Node, done, op)
			} else if len(done) > 0 && (op.Code == "53000" || op.Code == "57P03") {
				c.violate("failed-but-committed", "%s has the laps %v of %v", t.Node, done, op)
			}
		}
	}
}

// checkPartitions plays the commits in the order of their timestamps, and holds every answer against that.
func (c *checker) checkPartitions(ops []*Op, got receipts, stamps map[*Op]int64, tallies []*Tally) {
	commits := filter(ops, got.has)
	if i := slices.IndexFunc(commits, func(o *Op) bool { return stamps[o] == 0 }); i >= 0 {
		c.violate("outcome-missing", "nothing tells the timestamp of %v, so partitions are not judged", commits[i])
		return
	}
	place := func(o *Op) int64 { return cmp.Or(stamps[o], o.StartTS) }
	all := slices.Concat(commits, filter(ops, func(o *Op) bool { return !o.mayWrite() && o.Stamped })) // a read follows a commit at its start_ts
	slices.SortStableFunc(all, func(a, b *Op) int { return cmp.Compare(place(a), place(b)) })
	var (
		rides    = newTables().Rides
		sums     [partitions]int64
		detached [partitions]bool
		gaps     [partitions][][2]tick // when each may have been detached
		latest   *Op                   // of those so far, the last to begin
	)
	show := func(wanted func(day int64) bool) (saw []int64) {
		for day := range int64(partitions) {
			if wanted(day) && len(rides[day]) > 0 {
				saw = append(saw, day, int64(len(rides[day])), sums[day])
			}
		}
		return saw
	}
	for _, op := range all {
		if latest != nil && op.wrote() && op.End < latest.Start {
			c.violate("partition-stale", "%v is ordered before %v, which was acknowledged before it began", latest, op)
		}
		if latest == nil || op.Start > latest.Start {
			latest = op
		}
		s, day, want := op.Span, op.Span.Table, op.Saw
		switch f := op.Steps[0].F; f {
		case "insert", "direct":
			if f == "insert" && detached[day] {
				c.violate("partition-row", "%v put a row into partition %d, which was detached", op, day)
			}
			for id := s.From; id <= s.To; id++ {
				rides[day][id], sums[day] = day, sums[day]+id
			}
		case "move":
			_, has := rides[day][s.From]
			if want = []int64{0}; has && !detached[day] {
				if want = []int64{1}; detached[s.Amount] {
					c.violate("partition-row", "%v moved a row into partition %d, which was detached", op, s.Amount)
				}
				delete(rides[day], s.From)
				sums[day] -= s.From
				rides[s.Amount][s.From], sums[s.Amount] = s.Amount, sums[s.Amount]+s.From
			}
		case "take", "fill", "free", "wipe", "look":
			adds := f == "take" || f == "fill"
			if want = []int64{0}; adds && detached[day] {
				c.violate("partition-row", "%v put a row into partition %d, which was detached", op, day)
			}
			for id := s.From; id <= s.To && !detached[day]; id++ {
				_, has := rides[day][id]
				if has != adds || f == "fill" {
					want[0]++
				}
				if adds && !has {
					rides[day][id], sums[day] = day, sums[day]+id
				} else if has && !adds && f != "look" {
					delete(rides[day], id)
					sums[day] -= id
				}
			}
		case "read":
			want = show(func(d int64) bool { return !detached[d] && (day < 0 || d == day) })
		case "drain", "truncate", "truncate-all":
			if f == "drain" {
				want = show(func(d int64) bool { return d == day })
			}
			for d := range int64(partitions) {
				if f == "truncate-all" && !detached[d] || f != "truncate-all" && d == day {
					rides[d], sums[d] = map[int64]int64{}, 0
				}
			}
		case "detach":
			detached[day], gaps[day] = true, append(gaps[day], [2]tick{op.Submit, never})
		case "attach":
			if detached[day] = false; len(gaps[day]) > 0 {
				gaps[day][len(gaps[day])-1][1] = c.knownBy(op)
			}
		}
		if op.Status == acked && !slices.Equal(op.Saw, want) {
			c.violate("partition-wrong", "%v on %v saw %v, where the commits before it give %v", op, *s, op.Saw, want)
		}
	}
	for _, op := range filter(ops, func(o *Op) bool { return o.Code == "23514" }) {
		day, f := op.Span.Table, op.Steps[0].F
		if f == "move" {
			day = op.Span.Amount
		}
		if !slices.Contains([]string{"insert", "move", "take", "fill"}, f) || !slices.ContainsFunc(gaps[day], func(g [2]tick) bool { return g[0] < op.End && op.Start < g[1] }) {
			c.violate("partition-stale", "partition %d was attached all the while, and %v was told %q", day, op, op.Msg)
		}
	}
	for _, t := range tallies {
		for day := range rides {
			if !maps.Equal(t.Rides[day], rides[day]) {
				c.violate("partition-wrong", "partition %d has %d rows at %s, and the commits give %d: %s", day, len(t.Rides[day]), t.Node, len(rides[day]), firstDifference(t.Rides[day], rides[day]))
			}
		}
	}
}

// knownBy is when a client first learnt that the op had committed.
func (c *checker) knownBy(op *Op) tick {
	if op.Status == acked {
		return op.End
	}
	at := never
	for _, o := range c.Outcomes {
		if o.Name == op.Name && o.Committed {
			at = min(at, o.End)
		}
	}
	return at
}

func firstDifference[V comparable](a, b map[int64]V) string {
	for _, k := range slices.Concat(slices.Sorted(maps.Keys(a)), slices.Sorted(maps.Keys(b))) {
		x, inA := a[k]
		if y, inB := b[k]; x != y || inA != inB {
			return fmt.Sprintf("row %d is %v (there: %t) against %v (there: %t)", k, x, inA, y, inB)
		}
	}
	return ""
}

// checkStreams wants each slot to give exactly the commits, whole, once and in order.
func (c *checker) checkStreams(got receipts, stamps map[*Op]int64, tallies []*Tally) {
	deeds, fed, origin := map[int64]*Op{}, map[int64][]Change{}, int64(never)
	for _, op := range c.Deeds {
		deeds[op.ID] = op
	}
	for _, p := range c.Pages { // checkOrder holds these against the clients
		origin = min(origin, p.After)
		for _, cm := range commitsOf(p) {
			var rows []Change
			for _, r := range filter(cm.rows, func(r Change) bool { return r.ours() && r.Op != "column" }) {
				rows = append(rows, Change{Op: r.Op, K: r.K, V: r.V})
			}
			fed[cm.CommitTS] = rows
		}
	}
	begins := map[string]int64{} // those of the sites last for the whole run
	for _, site := range c.sites() {
		begins[site] = 0
	}
	for _, st := range filter(c.Streams, func(s *Stream) bool { return s.Copied != 0 }) {
		begins[st.Slot] = st.Copied
	}
	order, committed := slices.Sorted(maps.Keys(fed)), filter(c.Deeds, got.has)
	for _, slot := range slices.Sorted(maps.Keys(begins)) {
		first := begins[slot]
		last := first
		sent, seen := map[int64]bool{}, map[int64]bool{}
		streams := filter(c.Streams, func(s *Stream) bool { return s.Slot == slot })
		for _, st := range streams {
			for _, cm := range st.Commits {
				where := fmt.Sprintf("commit %d of slot %s, from %s after %v,", cm.TS, slot, st.Node, st.Start)
				if cm.TS <= last || cm.TS < cm.Passed {
					c.violate("stream-order", "%s follows the commit %d and a keepalive for %d", where, last, cm.Passed)
				}
				last, sent[cm.TS] = max(last, cm.TS), true
				bulk := map[int64][3]int64{}
				for _, r := range cm.Receipts {
					op := deeds[r[1]]
					if got[r[1]] != r || op == nil || seen[r[1]] || stamps[op] != 0 && stamps[op] != cm.TS {
						c.violate("stream-false", "%s has the receipt %v, which did not commit then: %v", where, r, op)
					} else if s := op.Span; op.Load == "bulk" && s.Amount != 0 {
						bulk[s.Table] = [3]int64{s.rows(), s.rows(), s.rows() * s.Amount}
					}
					seen[r[1]] = true
				}
				slices.SortFunc(cm.Rows, func(a, b Change) int { return cmp.Compare(a.K, b.K) })
				switch {
				case cm.Misfit != "":
					c.violate("stream-wrong", "%s does not fit: %s", where, cm.Misfit)
				case !maps.Equal(cm.Bulk, bulk):
					c.violate("stream-wrong", "%s changes rows, counts and sums by %v, and its receipts %v say %v", where, cm.Bulk, cm.Receipts, bulk)
				case cm.TS > origin && !slices.Equal(cm.Rows, fed[cm.TS]):
					c.violate("stream-wrong", "%s has %v, and tidewater.changes has %v", where, cm.Rows, fed[cm.TS])
				}
			}
		}
		i := slices.IndexFunc(c.Tallies, func(t *Tally) bool { return t.Slot == slot })
		if i < 0 && first == 0 {
			c.violate("stream-stuck", "slot %s never gave the last commit; it got to %d", slot, last)
		}
		for _, ts := range order {
			if len(fed[ts]) > 0 && first < ts && ts < last && !sent[ts] {
				c.violate("stream-missed", "slot %s lacks the commit %d: %v", slot, ts, fed[ts])
			}
		}
		for _, op := range committed {
			if !seen[op.ID] && op.Load != "stream" && (i >= 0 || first < stamps[op] && stamps[op] < last) {
				c.violate("stream-missed", "slot %s lacks the commit %d of %v", slot, stamps[op], op)
			}
		}
		if i >= 0 && len(tallies) > 0 {
			var diff string
			for table, rows := range c.Tallies[i].Bulk {
				diff += firstDifference(rows, tallies[0].Bulk[table])
			}
			for day, rows := range c.Tallies[i].Rides {
				diff += firstDifference(rows, tallies[0].Rides[day])
			}
			if diff != "" {
				c.violate("stream-copy", "the copy that slot %s gave is not the last rows: %s", slot, diff)
			}
		}
		if first == 0 {
			c.note("slot %s: %d commits over %d connections", slot, len(sent), len(streams))
		}
	}
	c.note("%d new slots were copied in their snapshots, and followed", len(begins)-len(c.sites()))
}
