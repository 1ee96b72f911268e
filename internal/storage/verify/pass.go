package verify

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/store"
)

const (
	// maxNamed bounds the differences that a Report has.
	maxNamed = 100
	// maxListed bounds a page whose rows are voted on one by one, which the frontier's core does between commits.
	maxListed = 64 << 10
	// Each row that a pass has had checked in memory puts its next page off by timePerRow, since those take the adjudicator's thread.
	// All passes of a Request then come to 200,000 rows a second at most.
	timePerRow = 40 * time.Microsecond
)

// Report is what a comparison has found.
type Report struct {
	// Rows counts the rows and index entries that were compared among stores, and InMemory those that tables of rows were checked for.
	Rows, InMemory int
	// Differing counts the rows whose copies differ, and Disputed those of them with no clear majority. Named are the first.
	Differing, Disputed int
	Named               []Difference
	// Unreached are the nodes of which some copy could not be compared.
	Unreached []cluster.NodeID
}

func (r *Report) miss(node cluster.NodeID) {
	if i, found := slices.BinarySearch(r.Unreached, node); !found {
		r.Unreached = slices.Insert(r.Unreached, i, node)
	}
}

// position is what a pass has left to do: a range of the stores, and then some nodes' tables of rows, the first from place on.
type position struct {
	rows     store.Range
	memories []cluster.NodeID
	place    Place
}

func (p *position) finished() bool { return p.rows.Empty() && len(p.memories) == 0 }

func (p *position) leaveMemory() { p.memories, p.place = p.memories[1:], Place{} }

// pass compares copies a page at a time. Each method that asks other nodes returns at once, and calls its last argument later.
type pass struct {
	*Verifier
	position
	// at is the timestamp as of which stores are compared.
	at     clock.Timestamp
	report *Report
	// silent are the nodes that have left a request unanswered. They are not waited for again.
	silent []cluster.NodeID
	// notBefore is the earliest time for the next page of a table of rows.
	notBefore time.Duration
	// disputed are the buckets in which some row has no clear majority.
	disputed keys.Set
}

func (p *pass) step(done func()) {
	if p.rows.Empty() {
		p.checkMemory(done)
		return
	}
	// A page stays within buckets that the same nodes hold.
	view, page, last := p.board.View.Load(), p.rows, p.rows.From.Bucket()
	for nodes := holders(view, last); last < p.rows.To.Bucket() && slices.Equal(nodes, holders(view, last+1)); {
		last++
	}
	page.To = store.RangeOfBuckets(last, last).To
	p.compare(page, func(end keys.Key) {
		if p.rows.From = bytes.Clone(end); bytes.Equal(end, page.To) && !p.rows.Empty() {
			p.rows.From = store.RangeOfBuckets(last+1, last+1).From
		}
		done()
	})
}

// holders returns the members that should have a bucket, and any others that still serve it.
func holders(view *cluster.View, bucket keys.Bucket) (nodes []cluster.NodeID) {
	for i := range view.Epoch.Members {
		m := &view.Epoch.Members[i]
		if peer := view.Peer(m.ID); m.Stores.Has(bucket) || peer.Alive && peer.Status.Ready && peer.Status.Store.Complete.Has(bucket) {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

// poll is the answers of a range's holders, in the order of their names. Those that refused are left out.
type poll struct {
	at      clock.Timestamp
	answers []answer
	// copies is how many should have answered, and end how far all that did have got.
	copies int
	end    keys.Key
}

func (p *pass) ask(rows store.Range, at clock.Timestamp, list bool, done func(poll)) {
	view := p.board.View.Load()
	request := &sumRequest{id: p.nextID(), rows: rows, at: at, budget: p.pace.PageBytes, list: list}
	if list {
		request.budget = min(request.budget, maxListed)
	} else {
		request.namesAfter = at.Add(-view.NameAge())
	}
	nodes := holders(view, rows.From.Bucket())
	awaited := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.NodeID) bool { return slices.Contains(p.silent, node) })
	p.calls = append(p.calls, &call{id: request.id, part: actor.Frontier, request: request, awaited: awaited, done: func(answers []answer) {
		result := poll{at: at, copies: len(nodes), end: rows.To}
		for _, node := range slices.Sorted(slices.Values(nodes)) {
			i := slices.IndexFunc(answers, func(a answer) bool { return a.from.Node == node })
			if i < 0 && !slices.Contains(p.silent, node) {
				p.silent = append(p.silent, node)
			}
			if i < 0 || answers[i].sums.refusal != store.Answered {
				p.report.miss(node)
				continue
			}
			if result.answers = append(result.answers, answers[i]); bytes.Compare(answers[i].sums.end, result.end) < 0 {
				result.end = answers[i].sums.end
			}
		}
		done(result)
	}})
}

func (r *poll) listings() (all []listing) {
	for _, a := range r.answers {
		all = append(all, listing{a.from.Node, a.sums.entries, a.sums.unproven})
	}
	return all
}

// compare deals with the first rows of a range, and says how far it got.
func (p *pass) compare(rows store.Range, done func(end keys.Key)) {
	p.ask(rows, p.at, false, func(r poll) {
		rows.To = r.end
		switch {
		case len(r.answers) == 0:
			done(r.end)
		case !slices.ContainsFunc(r.answers, func(a answer) bool { return a.sums.digest != r.answers[0].sums.digest }):
			p.count(r.answers[0].sums.count)
			done(r.end)
		case slices.ContainsFunc(r.answers, func(a answer) bool { return !bytes.Equal(a.sums.end, r.end) }):
			p.compare(rows, done) // Tombstones take from the budget, and stores do not all have the same.
		default:
			p.examine(rows, done)
		}
	})
}

func (p *pass) count(rows int) {
	p.report.Rows += rows
	p.Counters.Rows.Add(uint64(rows))
}

// examine votes on each row of a range whose digests differ, one table at a time.
func (p *pass) examine(rows store.Range, done func(end keys.Key)) {
	if rows.Empty() {
		done(rows.From)
		return
	}
	p.ask(rows, p.at, true, func(r poll) {
		listings, epoch := r.listings(), p.board.View.Load().Epoch
		var found []Difference
		var table store.Range
		for key := firstKey(listings); key != nil && bytes.Compare(key, r.end) < 0; key = firstKey(listings) {
			if found != nil && !table.Contains(key) {
				r.end = table.To
				break
			}
			p.count(1)
			if d := vote(key, listings, r.copies, epoch); len(d.Groups) > 1 {
				found, table = append(found, d), store.RangeOfSpan(key.Bucket(), keys.Span{Table: key.Table()})
			}
		}
		if rows.From = r.end; found == nil {
			p.examine(rows, done)
			return
		}
		p.isLive(table.From.Table(), p.at, func(live bool) {
			if live {
				p.settle(found, r)
			} else {
				rows.From = table.To
			}
			p.examine(rows, done)
		})
	})
}

// isLive finds out whether a table is known not to have been dropped. Each store deletes a dropped one's rows in its own time.
func (p *pass) isLive(table keys.Table, at clock.Timestamp, done func(bool)) {
	p.ask(store.RangeOfKey(keys.Dropped(table)), at, true, func(r poll) {
		done(len(r.answers) > 0 && firstKey(r.listings()) == nil)
	})
}

// settle reports differences, which are in order, and tells the stores that are outvoted. A store's range takes in the
// rows between two of its wrong ones, unless other stores are wrong there. So every row keeps a majority that serves it.
func (p *pass) settle(found []Difference, r poll) {
	wrong := map[cluster.NodeID][]store.Range{}
	var before []cluster.NodeID
	for _, d := range found {
		p.note(d)
		odd, row := d.Odd(), store.RangeOfKey(d.Key)
		for _, node := range odd {
			if ranges := wrong[node]; slices.Equal(odd, before) {
				ranges[len(ranges)-1].To = row.To
			} else {
				wrong[node] = append(ranges, row)
			}
		}
		before = odd
	}
	for _, a := range r.answers {
		if ranges := wrong[a.from.Node]; ranges != nil {
			p.tell(a.from.Node, actor.Frontier, &Outvoted{a.from.Boot, r.at, ranges})
		}
	}
}

func (p *pass) note(d Difference) {
	p.Counters.Differences.Add(1)
	if p.report.Differing++; !d.Settled {
		p.report.Disputed++
		p.disputed.Add(d.Key.Bucket())
	}
	if d.Key = bytes.Clone(d.Key); len(p.report.Named) < maxNamed {
		p.report.Named = append(p.report.Named, d)
	}
	// The key stays out of the log, since it is a user's data.
	if p.logging.Due(p.env.Now(), logEvery) {
		p.env.Logger().Error("copies of a row differ; see \"Copies that differ\" in docs/runbook.md", "table", d.Key.Table(),
			"bucket", d.Key.Bucket(), "majority", d.Settled, "odd_stores", d.Odd(), "odd_memory", d.Memory)
	}
}

func (p *pass) checkMemory(done func()) {
	node, request := p.memories[0], &CheckMemory{p.nextID(), p.place}
	leave := func() {
		p.leaveMemory()
		done()
	}
	p.calls = append(p.calls, &call{id: request.ID, part: actor.Adjudicator, request: request, awaited: []cluster.NodeID{node}, due: p.notBefore, done: func(answers []answer) {
		if len(answers) == 0 || answers[0].memory.Failed {
			if slices.Contains(keepers(p.board.View.Load().Epoch), node) {
				p.report.miss(node)
			}
			leave()
			return
		}
		m := answers[0].memory
		p.report.InMemory += m.Count
		p.notBefore = p.env.Now() + time.Duration(m.Count)*timePerRow
		p.try(answers[0].from, m.Suspects, m.At, func(dropped bool) {
			if p.place = m.Next; dropped || m.Ended {
				leave()
			} else {
				done()
			}
		})
	}})
}

// keepers returns the nodes that should have a table of rows.
func keepers(epoch *cluster.Epoch) (nodes []cluster.NodeID) {
	if len(epoch.Logs) == 1 {
		nodes = append(nodes, epoch.Logs[0].Adjudicator().Node)
	}
	for _, keeper := range epoch.Keepers() {
		nodes = append(nodes, keeper.Node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// try has all stores vote on each entry of a table of rows that one store has contradicted. The table has no vote, since
// it may have the row from any of them. It is dropped at the first entry that is wrong.
func (p *pass) try(keeper cluster.Process, suspects []Entry, at clock.Timestamp, done func(dropped bool)) {
	if len(suspects) == 0 {
		done(false)
		return
	}
	suspect, next := suspects[0], func() { p.try(keeper, suspects[1:], at, done) }
	p.isLive(suspect.Key.Table(), at, func(live bool) {
		if !live {
			next()
			return
		}
		p.ask(store.RangeOfKey(suspect.Key), at, true, func(r poll) {
			d := vote(suspect.Key, r.listings(), r.copies, p.board.View.Load().Epoch)
			if d.Settled && d.Groups[0].Sum != suspect.Sum {
				d.Memory = keeper.Node
			}
			if d.Memory != "" || len(d.Groups) > 1 && !p.report.names(d.Key) {
				p.settle([]Difference{d}, r)
			}
			if d.Memory == "" {
				next()
				return
			}
			p.tell(keeper.Node, actor.Adjudicator, &Outvoted{Boot: keeper.Boot, At: at})
			done(true)
		})
	})
}

func (r *Report) names(key keys.Key) bool {
	return slices.ContainsFunc(r.Named, func(d Difference) bool { return bytes.Equal(d.Key, key) })
}
