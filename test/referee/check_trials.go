package main

import (
	"cmp"
	"slices"
	"time"
)

const (
	stopLimit   = 2 * time.Second // for a statement to end once it is due to
	noticeLimit = 3 * time.Second // for status to notice a cut
)

// trialCodes are the errors that a deed of trialLoads asks for, by its load and kind.
var trialCodes = map[string][]string{
	"wait/nowait":       {"55P03"},
	"wait/lock_timeout": {"55P03"},
	"rule/break":        {"23514", "23503", "23505"},
	"rule/declare":      {"42710"}, // a fault has kept the last constraint from being dropped
	"rule/add":          {"23514", "23503", "23505", "42710", "42704", "42809"},
	"rename/read":       {"72000"},
	"guard/visit":       {"55P03"}, // its last follower may have yet to let go
	"report/write":      {"54000"},
}

// trialExpects says whether a deed's error is one that its trial allows.
func (c *checker) trialExpects(op *Op) bool {
	switch {
	case op.Trial == nil:
		return false
	case op.Code == "55P03" && op.Load == "tablelock":
		return op.Wait >= 7*time.Second // of the 8 that a writer waits for a table
	case op.Code == "55P03" && op.Wait >= lineLimit:
		return true
	case op.Code == "57P01" && op.Load == "tablelock":
		return c.outOfTouch(op.Call)
	}
	return slices.Contains(trialCodes[op.Load+"/"+op.Steps[0].F], op.Code)
}

func ofKind(ops []*Op, f string) []*Op {
	return filter(ops, func(o *Op) bool { return o.Steps[0].F == f })
}

// checkTrials judges the clients of trials.go.
func (c *checker) checkTrials(of map[string][]*Op, got receipts) {
	byID, done := map[int64]*Op{}, map[string]int{}
	for _, load := range filter(trialLoads, c.runs) {
		for _, op := range of[load] {
			byID[op.ID] = op
			done[load+"/"+op.Steps[0].F+":"+cmp.Or(op.Code, op.Status)]++
		}
		if !slices.ContainsFunc(of[load], (*Op).wrote) {
			c.violate("too-little", "no write of the load %s was acknowledged", load)
		}
	}
	for _, op := range ofKind(of["skew"], "outlast") {
		c.checkSkew(op, byID[op.Trial.Rival], got)
	}
	for _, op := range ofKind(of["wait"], "hold") {
		c.checkWait(op, byID[op.Trial.Rival], got)
	}
	for _, op := range ofKind(of["guard"], "follow") {
		c.checkGuard(op, byID[op.Trial.Rival])
	}
	c.checkDeadlocks(of["deadlock"])
	c.checkQuietDraws(of["quiet"], ofKind(of["order"], "free"))
	c.checkRenames(of["rename"])
	c.checkHuge(of["huge"], got)
	c.checkCancels(of["cancel"])
	c.checkTableLocks(of["tablelock"], got)
	c.checkRules(of["rule"])
	c.checkVersions(of["version"], got)
	c.checkReports(of["report"], got)
	c.checkIdleNames(of["name"], got)
	c.checkTickets(of["setval"])
	c.checkPlodding(of["plod"], got)
	c.checkTallies(of["tally"], got)
	c.checkBerths(of["berth"])
	for table := range mirrors {
		c.checkMirror(filter(of["mirror"], func(o *Op) bool { return o.Trial.Table == table }))
	}
	if len(done) > 0 {
		c.note("trials: %v", done)
	}
}

// checkSkew wants a conflict if the rival changed the answer, and none if it changed only another column.
func (c *checker) checkSkew(op, rival *Op, got receipts) {
	texts := op.Trial.Texts
	if len(texts) == 2 && texts[0] != texts[1] {
		c.violate("snapshot-moved", "%v got %v for %s", op, texts, op.Steps[0].V)
	}
	if rival == nil || rival.Status != acked {
		return
	}
	if got.has(op) && texts[0] != rival.Trial.Texts[0] {
		c.violate("conflict-missed", "%v committed on %s = %s, which %s had made %s in %v", op, op.Steps[0].V, texts[0], rival.Steps[0].V, rival.Trial.Texts[0], rival)
	}
	if op.Trial.Apart && op.Code == "40001" && c.calm(op.Start, op.End) {
		c.violate("needless-conflict", "%v read %s, and its rival only ran %s", op, op.Steps[0].V, rival.Steps[0].V)
	}
}

// checkWait judges the rival of a row's holder.
func (c *checker) checkWait(holder, op *Op, got receipts) {
	if op == nil || !got.has(holder) || !c.calm(holder.Start, max(holder.End, op.End)) {
		return
	}
	want := map[string]string{"nowait": "55P03", "lock_timeout": "55P03", "statement_timeout": "57014", "cancel": "57014"}[op.Steps[0].F]
	switch {
	case op.Code == "53000":
	case op.Steps[0].F == "patient":
		if !slices.Equal(op.Saw, []int64{holder.ID}) {
			c.violate("lock-stale", "%v waited for %v, and saw %v", op, holder, op.Saw)
		}
	case op.Code != want || op.End > op.Trial.Due+stopLimit:
		c.violate("wait-wrong", "%v should have ended with %q at %v, beside %v", op, want, op.Trial.Due, holder)
	}
}

func (c *checker) checkCancels(ops []*Op) {
	for _, op := range ops {
		if op.Steps[0].F == "late" {
			if op.Code == "57014" {
				c.violate("cancel-strayed", "%v was sent after the cancel request had been taken", op)
			}
		} else if op.Code != "53000" && c.calm(op.Start, op.End) && (op.Code != "57014" || op.End > op.Trial.Due+stopLimit) {
			c.violate("not-stopped", "%v should have been stopped at %v", op, op.Trial.Due)
		}
	}
}

// checkTableLocks wants no write that was submitted under a lock to commit before the lock's holder does.
func (c *checker) checkTableLocks(ops []*Op, got receipts) {
	ops = filter(ops, got.has)
	writers := ofKind(ops, "write")
	for _, h := range ofKind(ops, "hold") {
		for _, w := range writers {
			if w.Submit > h.First && (w.Status == acked && w.End < h.Submit || w.CommitTS != 0 && w.CommitTS < h.CommitTS) {
				c.violate("table-lock-passed", "%v committed under the lock of %v", w, h)
			}
		}
	}
}

func (c *checker) checkRules(ops []*Op) {
	for _, op := range ops {
		if len(op.Saw) == 2 && op.Saw[0] > 0 && op.Saw[1] > 0 {
			c.violate("constraint-false", "%v saw a valid constraint, and %d rows that break it", op, op.Saw[1])
		}
	}
}

// checkVersions wants each transaction to see one release, which committed and had not been replaced when it began.
func (c *checker) checkVersions(ops []*Op, got receipts) {
	releases := filter(ofKind(ops, "release"), got.has)
	for _, op := range filter(ops, func(o *Op) bool { return len(o.Saw) > 0 }) {
		var ackedAt tick // of the release that it saw; 0 is that of the set-up
		if i := slices.IndexFunc(releases, func(r *Op) bool { return r.ID == op.Saw[0] }); i >= 0 {
			ackedAt = map[bool]tick{true: releases[i].End, false: never}[releases[i].Status == acked]
		}
		if slices.Min(op.Saw) != slices.Max(op.Saw) || ackedAt == 0 && op.Saw[0] != 0 {
			c.violate("schema-torn", "%v saw the releases %v, which are not one that committed", op, op.Saw)
		} else if i := slices.IndexFunc(releases, func(r *Op) bool { return r.Status == acked && ackedAt < r.Start && r.End < op.Start }); i >= 0 {
			c.violate("schema-stale", "%v saw release %d after %v", op, op.Saw[0], releases[i])
		}
	}
}

// checkReports wants each report to be of one fresh snapshot. A view is as fresh as its last refresh.
func (c *checker) checkReports(ops []*Op, got receipts) {
	transfers, refreshes := filter(ofKind(ops, "transfer"), got.has), filter(ofKind(ops, "refresh"), (*Op).wrote)
	for _, op := range filter(ops, func(o *Op) bool { return len(o.Saw) == 3 }) {
		way, from := op.Steps[0].V, op.Start
		if way == "view" {
			from = 0
			for _, r := range filter(refreshes, func(r *Op) bool { return r.End < op.Start }) {
				from = max(from, r.Start)
			}
		}
		var least, most int64
		for _, w := range transfers {
			if w.Status == acked && w.End < from {
				least += 2
			}
			if w.Submit < cmp.Or(op.First, op.End) {
				most += 2
			}
		}
		if rows, sum, writes := op.Saw[0], op.Saw[1], op.Saw[2]; rows != fundRows || sum != 0 {
			c.violate("torn-"+way, "%v saw %d rows that sum to %d", op, rows, sum)
		} else if writes < least || writes > most {
			c.violate("untimely-"+way, "%v saw %d writes, and not %d to %d", op, writes, least, most)
		}
	}
	for _, w := range transfers {
		if w.Wait > sitePause && c.calm(w.Start, w.End) {
			c.violate("writer-stopped", "%v waited for %v beside the reports", w, w.Wait)
		}
	}
}

func (c *checker) checkIdleNames(ops []*Op, got receipts) {
	named := map[string]*Op{}
	for _, op := range ops {
		named[op.Name] = op
	}
	for _, o := range c.Outcomes {
		if op := named[o.Name]; op != nil && o.Code == "" && (o.Committed != got.has(op) || op.CommitTS != 0 && o.CommitTS != op.CommitTS) {
			c.violate("name-taken", "the outcome of %v is %t %d, after %q", op, o.Committed, o.CommitTS, op.Idle)
		}
	}
}

// checkTickets wants the values of a cached sequence to be unique, and above each setval that had been answered.
func (c *checker) checkTickets(ops []*Op) {
	ops = filter(ops, func(o *Op) bool { return len(o.Saw) == 1 })
	sets, drawn := ofKind(ops, "set"), map[int64]*Op{}
	for _, op := range ofKind(ops, "draw") {
		if other := drawn[op.Saw[0]]; other != nil {
			c.violate("number-repeated", "%v and %v both drew %d", other, op, op.Saw[0])
		}
		drawn[op.Saw[0]] = op
		if i := slices.IndexFunc(sets, func(s *Op) bool { return s.End < op.Start && s.Saw[0] >= op.Saw[0] }); i >= 0 {
			c.violate("setval-ignored", "%v drew %d after %v had set %d", op, op.Saw[0], sets[i], sets[i].Saw[0])
		}
	}
}

// checkGuard wants a guard's holder to see what the last one wrote.
func (c *checker) checkGuard(op, visit *Op) {
	if visit != nil && visit.Status == acked && len(op.Saw) == 1 && op.Saw[0] < visit.ID {
		c.violate("guard-blind", "%v had the guard after %v, and saw deed %d", op, visit, op.Saw[0])
	}
}

func (c *checker) checkDeadlocks(ops []*Op) {
	for _, op := range ops {
		if op.Wait > sitePause && c.calm(op.Start, op.End) {
			c.violate("deadlock-unseen", "%v waited for %v", op, op.Wait)
		}
	}
}

// checkQuietDraws wants no gap in a sequence that has one client, and no conflict among those that share only a sequence.
func (c *checker) checkQuietDraws(quiet, sharing []*Op) {
	for i := 1; i < len(quiet); i++ {
		if a, b := quiet[i-1], quiet[i]; a.wrote() && b.wrote() && b.Saw[0] != a.Saw[0]+1 && (b.Saw[0] <= a.Saw[0] || c.calm(a.Start, b.End)) {
			c.violate("number-skipped", "%v drew %d, and then %v drew %d", a, a.Saw[0], b, b.Saw[0])
		}
	}
	for _, op := range sharing {
		if op.Code == "40001" && c.calm(op.Start, op.End) {
			c.violate("sequence-conflict", "%v shares only a sequence", op)
		}
	}
}

func (c *checker) checkRenames(ops []*Op) {
	for _, op := range ofKind(ops, "read") {
		if op.Status == acked && !slices.Equal(op.Saw, []int64{op.Trial.Rival}) {
			c.violate("feed-renamed", "%v was shown the row of deed %d under the names of %v", op, op.Trial.Rival, op.Saw)
		}
	}
}

// checkHuge wants the commit of -huge to succeed in a calm, and to be whole or absent in any case.
func (c *checker) checkHuge(ops []*Op, got receipts) {
	for _, w := range ofKind(ops, "write") {
		if c.note("%d rows in one commit: %v", c.Huge, w); w.Status != acked && c.calm(w.Start, w.End) {
			c.violate("huge-refused", "%v was told %q", w, w.Msg)
		}
		for _, op := range filter(ofKind(ops, "read"), (*Op).answered) {
			whole, absent := op.Saw[0] == c.Huge && got.has(w), op.Saw[0] == 0 && w.Status != acked
			if !whole && !absent {
				c.violate("torn-commit", "%v saw %d of the %d rows of %v", op, op.Saw[0], c.Huge, w)
			}
		}
	}
}

// checkCalmWaits wants no large commit to keep a canary waiting in a calm, while there is one adjudicator.
func (c *checker) checkCalmWaits() {
	large := filter(slices.Concat(c.Ops, c.Deeds), func(o *Op) bool {
		return o.wrote() && (o.Ballast || o.Load == "huge" || o.Span != nil && o.Span.rows() >= largeRows)
	})
	for _, op := range filter(c.Ops, func(o *Op) bool { return o.Load == "canary" && o.Wait > nodePause }) {
		i := slices.IndexFunc(large, func(l *Op) bool { return l.Submit < op.End && op.Start < l.End })
		if i >= 0 && !c.Spread && c.calm(op.Start, op.End) {
			c.violate("held-up", "%v waited for %v beside %v", op, op.Wait, large[i])
		}
	}
}

// checkGlances wants one epoch throughout a calm, and nobody to call the cluster healthy while a node is cut off.
func (c *checker) checkGlances() {
	last := map[string]*Glance{}
	for _, g := range c.Glances {
		if before := last[g.Node]; before != nil && before.Epoch != g.Epoch && !c.Spread && c.calm(before.Start, g.End) {
			c.violate("needless-failover", "%s went from epoch %d to %d between %v and %v", g.Node, before.Epoch, g.Epoch, before.Start, g.End)
		}
		last[g.Node] = g
		for _, f := range c.Faults {
			if g.Healthy && len(f.Isolated) > 0 && g.Start > f.Held+noticeLimit && g.End < f.Release {
				c.violate("status-false", "%s called the cluster healthy at %v, during %s", g.Node, g.Start, f.Kind)
			}
		}
	}
}
