package main

// bug is a mistake, as the edits that make it.
type bug struct {
	name  string
	edits []edit
	// lab has the flags with which `tidewater check` should find it, if it is one for a lab.
	lab string
}

// edit replaces text that occurs once in a file below internal/.
type edit struct{ file, old, new string }

var bugs = []bug{
	{"acknowledge-on-one-log", []edit{
		{"storage/frontier/follower.go", "frontier = min(frontier, s.closed)", "frontier = min(f.following.Cut, max(frontier%f.following.Cut, s.closed))"},
	}, "--placement spread --faults kill-node,cut-site"},
	{"skip-the-sync", []edit{
		{"storage/commitlog/run.go", "f.file.SyncData()", "error(nil)"},
	}, "--faults power-loss"},
	{"cut-at-the-greatest", []edit{
		{"control/seal.go", "min(least, highest)", "max(least%cluster.Never, highest)"},
		{"control/seal.go", "copies, sites := c.copies(view, log, past.Cut)", "own, _ := end(log.epoch, log.Log, log.reports); copies, sites := c.copies(view, log, own)"},
		{"storage/commitlog/feed.go", "m.Missing = m.Through == s.After", "if r != nil && known && cut != cluster.Never && m.Through >= r.synced() { m.Through = cut }; m.Missing = m.Through == s.After"},
	}, "--placement spread --faults kill-node,cut-site"},
	{"decline-from-a-stale-snapshot", []edit{
		{"txn/onemessage.go", "if s.writes == 0 && s.fresh {", "if s.writes == 0 {"},
	}, "--faults none"},
	{"intent-times-out", []edit{
		{"adjudicator/intenttable.go", "type intent struct {", "type intent struct { sweeps int;"},
		{"adjudicator/adjudicator.go", "t.sweepWaiting(now)", "t.sweepWaiting(now); for _, c := range t.foreign { if c.state == granted { if c.sweeps++; c.sweeps > 10 { t.dropIntent(c.coordinator, c.id) } } }"},
	}, "--placement spread --faults slow-link,cut-link"},
	{"old-disk-votes", []edit{
		{"control/council.go", "if members[place] == c.board.Self {", "if members[place] != c.board.Self && c.epoch.Number > 0 { found.term = max(found.term, 2); s.start(found) } else if members[place] == c.board.Self {"},
		{"control/seal.go", " && epoch.SiteOf(voter.Node) != old", " && old != \"\""},
	}, "--faults old-disk-alone"},
	{"parent-unchecked-at-snapshot-isolation", []edit{
		{"sql/exec/run.go", "r.GetColumns(key, txn.Guard, txn.Existence)", "r.GetColumns(key, txn.Plain, txn.Existence)"},
	}, "--faults none --duration 3m"},
	{"blocks-overlap", []edit{
		{"sql/sequence/claim.go", "if exists && at == q.unused.end {", "if exists && q.want > firstBlock { at.Last -= 5 }; if exists && at == q.unused.end {"},
	}, "--faults none --duration 90s"},
	{"two-hold-a-lock", []edit{
		{"sql/advisory/lock.go", "if slices.ContainsFunc(q.held, e.excludes) {", "if len(q.held) > 1 {"},
	}, "--faults none"},

	// These take out the rest of the design's rules.
	{name: "R1-check-from-the-new-start", edits: []edit{
		{"adjudicator/rerun.go", "true, row.Value, at, at", "true, row.Value, t.last, t.last"},
	}},
	{name: "R3-answer-with-the-frontier", edits: []edit{
		{"adjudicator/fresh.go", "mark.Fields(&t.entry)",
			"mark.Fields(&t.entry); a.env.Send(from.Node, actor.Gateway, &Fresh{from.Boot, m.Epoch, m.Round, max(a.board.Store.Load().Frontier, 1)})"},
	}},
	{name: "R3-mark-answers-later-rounds", edits: []edit{
		{"adjudicator/fresh.go", "c.Request &^ freshMark,", "c.Request&^freshMark + 1,"},
	}},
	{name: "R3-believe-a-replaced-adjudicator", edits: []edit{
		{"txn/fresh.go", "!known || r.minTS > cut {", "!known || cut < 0 {"},
	}},
	{name: "R4-trust-the-memory", edits: []edit{
		{"adjudicator/conflict/history.go", "return asOf >= h.horizon ||", "return asOf >= 0 ||"},
	}},
	{name: "R5-resume-the-epoch", edits: []edit{
		{"base/cluster/view.go", "b := &Blackboard{Self: self,", "b := &Blackboard{Self: Process{self.Node, Boot(len(self.Node)) | Boot(self.Node[0])<<8 | Boot(self.Node[len(self.Node)-1])<<16},"},
	}},
	{name: "R6-take-duplicates", edits: []edit{
		{"transport/stream.go", "if p.Seq != s.expected {", "if p.Seq+1 == s.expected { return p.Data } else if p.Seq != s.expected {"},
	}},
	{name: "R6-submit-again-before-the-cut", edits: []edit{
		{"txn/submissions.go", "call.coordinator.epoch < g.following", "(call.coordinator.epoch < g.following || call.sent && call.coordinator.epoch < g.epoch.Number)"},
		{"txn/submissions.go", "g.maySend(call)", "len(g.streams) > 0"},
	}},
	{name: "R7-stamp-by-the-clock-alone", edits: []edit{
		{"adjudicator/adjudicator.go", "last: epoch.Start,", ""},
		{"adjudicator/adjudicator.go", "max(t.last, minTS, t.board.Clock.Now())", "max(t.last, t.board.Clock.Now())"},
		{"base/clock/steady.go", "if offset == 0 || offset >= least ||", "if offset != 1 || offset >= least ||"},
	}},
	{name: "R9-one-owner-of-the-schema", edits: []edit{
		{"adjudicator/intents.go", "return written // [R9]", "return false"},
	}},
	{name: "R10-no-remote-reads", edits: []edit{
		{"storage/store/client.go", "	if peer == nil {\n		c.stall(p)", "	if peer == nil || peer.Site != view.Self().Site {\n		c.stall(p)"},
		{"storage/store/client.go", "&p); peer != nil {", "&p); peer != nil && peer.Site == view.Self().Site {"},
	}},
	{name: "R11-take-a-slow-link-for-a-bad-clock", edits: []edit{
		{"control/clocks.go", "threshold+doubt", "threshold+0*doubt"},
	}},
	{name: "R11-follow-the-wall-clock", edits: []edit{
		{"control/clocks.go", "c.board.Clock.Observe(max(", "if c.board.Clock.Now() != 0 { c.board.Clock.Set(c.wall) }; c.board.Clock.Observe(max("},
	}},

	// These put back what the simulator has found.
	{name: "copy-across-a-rebuild", edits: []edit{
		{"storage/frontier/repair.go", "f.copier.Flush()", ""},
	}},
	{name: "let-go-for-an-older-flush", edits: []edit{
		{"storage/frontier/repair.go", "DurableThrough(status.Flushed)", "Durable"},
	}},
	{name: "vouch-for-the-page-cache", edits: []edit{
		{"storage/commitlog/run.go", "err = syncFile(disk.FS, path)", ""},
	}},
	{name: "late-feed-is-thrown-away", edits: []edit{
		{"storage/frontier/follower.go", "m.ID == s.id || slices.Contains(s.ids, m.ID)", "m.ID == s.id || slices.Contains(s.ids, m.ID) && m.ID == s.rival.id"},
	}},
	{name: "voter-left-behind", edits: []edit{
		{"storage/commitlog/replica.go", "if !m.skips ||", "if m.first > 0 ||"},
	}},
	{name: "serve-as-a-former-voter", edits: []edit{
		{"control/view.go", "case !c.everJoined && c.namesFormerSelf():", "case false:"},
	}},
	{name: "serve-before-the-site-is-whole", edits: []edit{
		{"control/view.go", "case !c.everJoined && !siteLacks(view).Empty():", "case false:"},
	}},
	{name: "drained-while-it-has-the-newest-flush", edits: []edit{
		{"control/members.go", "leaver.Alive && !leaver.Status.Store.Durable.Empty() {", "leaver == nil {"},
	}},
	{name: "a-blank-store-counts-for-its-site", edits: []edit{
		{"base/cluster/view.go", "if s.Flushed < ts {", "if false {"},
	}},
	{name: "staleness-by-the-clock-alone", edits: []edit{
		{"txn/stale.go", "asOf != 0 && g.env.Now()-asOf-dateSlack <= maxAge", "asOf >= 0"},
	}},
	{name: "staleness-of-a-node-that-has-just-started", edits: []edit{
		{"txn/stale.go", "asOf != 0 && g.env.Now()-asOf-dateSlack <= maxAge", "asOf >= 0"},
		{"txn/stale.go", "view.HasServed &&", "g.board.Clock.Now() != 0 &&"},
	}},
	{name: "clock-stays-apart", edits: []edit{
		{"base/clock/steady.go", "switch apart := behind.Abs(); {", "switch apart := time.Duration(0); {"},
	}},
	{name: "election-waits-for-an-old-round-trip", edits: []edit{
		{"control/council.go", "now > s.campaigned+wait {", "now > s.campaigned {"},
		{"control/council.go", "false, now+time.Duration(", "false, now+wait+time.Duration("},
	}},

	{name: "forgotten-deletion-never-happened", edits: []edit{
		{"storage/store/expiry.go", "return max(snapshot.Add(-tombstoneAge), 0)", "return 0"},
	}},
	{name: "old-chunk-brings-a-row-back", edits: []edit{
		{"storage/store/copy.go", "if m.at < horizon(c.store.Frontier()) {", "if false {"},
	}},
	{name: "names-go-by-the-cluster-time", edits: []edit{
		{"storage/store/writer.go", "int64(running+w.nameAge+w.nameAge/100)", "int64(row.Version.Add(w.nameAge))"},
		{"storage/store/writer.go", "int64(running))", "int64(frontier))"},
	}},

	// These break the rules of several voters in a site.
	{name: "one-vote-at-home-is-enough", edits: []edit{
		{"storage/commitlog/voter.go", "v.home = max(v.home, majority)", "v.home = max(v.home, votes[len(votes)-1])"},
	}},
	{name: "one-vote-elsewhere-is-enough", edits: []edit{
		{"storage/commitlog/voter.go", "v.away = max(v.away, majority)", "v.away = max(v.away, votes[len(votes)-1])"},
	}},
	{name: "R12-feed-up-to-an-open-cut", edits: []edit{
		{"storage/commitlog/feed.go", "if !final {", "if cut == cluster.Never {"},
	}},
	{name: "R12-vote-beyond-an-open-cut", edits: []edit{
		{"storage/commitlog/logs.go", "l.voteIn(epoch.Ending, epoch.Start)", "l.voteIn(epoch.Ending, cluster.Never)"},
	}},
	{name: "R12-any-revision-closes-the-cut", edits: []edit{
		{"control/proposer.go", "if c.cutInDoubt() {", "if false {"},
	}},
	{name: "R12-never-lower-a-cut", edits: []edit{
		{"control/seal.go", "if c.cutStands {", "if true {"},
	}},
	{name: "R12-follow-a-log-that-may-be-void", edits: []edit{
		{"storage/frontier/follower.go", " || f.mayBeVoid() {", " {"},
	}},
	{name: "R12-abandon-leaves-the-cut-open", edits: []edit{
		{"control/proposer.go", "if c.cutInDoubt() && len(c.shunned()) > 0 {", "if false {"},
	}},
	{name: "successor-keeps-commits-above-the-cut", edits: []edit{
		{"adjudicator/inheritance.go", " && h.through <= epoch.Start", ""},
	}},
	{name: "sealed-voter-votes-on", edits: []edit{
		{"storage/commitlog/voter.go", "min(v.synced(), v.ceiling())", "min(v.synced(), v.cut)"},
	}},
	{name: "one-report-at-home-is-enough", edits: []edit{
		{"base/cluster/quorum.go", "return !home || !away", "return !home || !away || slices.ContainsFunc(e.Quorum(log.Voters).Home(), counts)"},
	}},
	{name: "former-voters-are-forgotten-at-once", edits: []edit{
		{"base/cluster/quorum.go", "for _, voters := range log.VoterSets() {", "for _, voters := range log.VoterSets()[:1] {"},
	}},
	{name: "each-list-of-voters-is-blocked-by-itself", edits: []edit{
		{"base/cluster/quorum.go", "home, away = home || Majority(q.Home(), others), away || q.hasSecondSite(others)", "home, away = home || q.Commits(others), true"},
	}},
	{name: "far-read-may-write", edits: []edit{
		{"txn/rerun.go", "writes && isRead(program) {", "writes && false {"},
	}},
	{name: "votes-of-a-later-revision-count", edits: []edit{
		{"storage/commitlog/logs.go", "|| revision > l.epoch.Revision {", "|| revision > l.epoch.Revision+1<<20 {"},
	}},
	{name: "standby-forgets-what-has-committed", edits: []edit{
		{"adjudicator/inheritance.go", "h.known[requestID{c.Origin, c.Request}] = struct{}{}", ""},
	}},
	{name: "standby-takes-what-is-older-than-its-tail", edits: []edit{
		{"adjudicator/takeover.go", "if r.Checked < t.inherited.after {", "if r.Checked = max(r.Checked, t.history.Horizon()); false {"},
	}},
	{name: "verdict-does-not-wait-for-the-copy", edits: []edit{
		{"txn/standby.go", "(call.aheadUntil == 0 ||", "(call.aheadUntil >= 0 ||"},
	}},
	{name: "copy-counts-at-any-cut", edits: []edit{
		{"adjudicator/takeover.go", "a.epoch.Start > m.Until {", "m.Until == 0 {"},
		{"adjudicator/takeover.go", "frontier := a.board.Store.Load().Frontier", "var frontier clock.Timestamp"},
	}},
	{name: "every-adjudicator-takes-a-copy", edits: []edit{
		{"adjudicator/takeover.go", "if r.Coordinator(t.owners) != t.log {", "if false {"},
	}},
	{name: "one-tail-stands-for-all", edits: []edit{
		{"adjudicator/inheritance.go", "after = max(after, tail.After)", "after = min(after, tail.After)"},
	}},
	{name: "tails-are-taken-log-by-log", edits: []edit{
		{"adjudicator/inheritance.go", "if len(tails) > 1 {", "if false {"},
	}},
	{name: "table-intent-is-released-without-a-timestamp", edits: []edit{
		{"adjudicator/tableintents.go", "&release{id: ti.id, timestamp: t.last}", "&release{id: ti.id}"},
	}},
	{name: "waiter-relies-on-a-lost-table-intent", edits: []edit{
		{"adjudicator/tableintents.go", "x.current = x.current && !x.reads(ti.table)", "_ = x"},
	}},
	{name: "table-intent-covers-older-reads", edits: []edit{
		{"adjudicator/tableintents.go", "ti.awaiting == 0 && asOf >= ti.from", "ti.awaiting == 0"},
	}},
	{name: "table-intent-ignores-a-write", edits: []edit{
		{"adjudicator/tableintents.go", "if m.changed || m.tooOld {", "if m.tooOld {"},
	}},
	{name: "granted-write-is-not-in-doubt", edits: []edit{
		{"adjudicator/intents.go", "if item := &c.items[i]; item.exclusive {", "if item := &c.items[i]; false {"},
	}},
	{name: "cached-range-is-read-in-doubt", edits: []edit{
		{"adjudicator/readahead.go", "best == nil || !t.hasAllWrites(best.Span)", "best == nil"},
	}},
	{name: "speculation-outlives-a-grant", edits: []edit{
		{"adjudicator/speculate.go", "t.inDoubt.touches(span) || ", ""},
	}},
	{name: "cached-range-misses-a-release", edits: []edit{
		{"adjudicator/intents.go", "t.cache.Write(m.writes...)", ""},
	}},
	{name: "abandoned-node-is-let-in", edits: []edit{
		{"control/abandon.go", "wiped := c.epoch.Number == 0 && c.blank &&", "wiped := true || c.blank &&"},
	}},
	{name: "route-goes-back-for-every-complaint", edits: []edit{
		{"storage/commitlog/route.go", "l.to == from && l.pass == m.pass", "l.to == from"},
	}},
	{name: "damaged-file-blocks-a-route", edits: []edit{
		{"storage/commitlog/route.go", "l.next, l.skips, l.resume = max(l.next+1, min(v.head().indexAfter(v.durable), limit)), true, now+heartbeatEvery", "l.resume = now + heartbeatEvery"},
	}},
	{name: "large-entry-is-sent-to-all-who-ask", edits: []edit{
		{"storage/commitlog/large.go", "if size <= largeEntry {", "if size >= 0 {"},
	}},
	{name: "large-entry-waits-for-a-route-that-will-not-take-it", edits: []edit{
		{"storage/commitlog/large.go", "r.closedBefore(index) < r.voter.released()", "index > 0"},
	}},
	{name: "vouch-beyond-a-tear", edits: []edit{
		{"storage/commitlog/logs.go", "r.dropAfterDamage(epoch.Start)", ""},
	}},
	{name: "absent-site-keeps-its-seats-in-a-small-council", edits: []edit{
		{"control/voters.go", "p.unfitVoters() >= 2", "p.unfitVoters() < 0"},
	}},
	{name: "cut-in-one-site", edits: []edit{
		{"control/seal.go", "if len(sites) < 2 {", "if len(sites) < 1 {"},
	}},

	// These break what spares transactions a conflict or a wait.
	{name: "filter-misses-a-phantom", edits: []edit{
		{"adjudicator/conflict/conflict.go", "return p.wants(key, value)", "return false"},
	}},
	{name: "filter-misses-a-row-that-leaves", edits: []edit{
		{"adjudicator/conflict/conflict.go", "recent.Find(p.Matched, key); matched {", "recent.Find(p.Matched, key); matched && value == nil {"},
	}},
	{name: "columns-of-the-newest-write-only", edits: []edit{
		{"adjudicator/conflict/conflict.go", " || h.changes(key, hash, asOf, used))", ")"},
	}},
	{name: "columns-of-the-last-read-only", edits: []edit{
		{"txn/columns.go", "r.used = r.used.Union(use.columns());", "r.used = use.columns();"},
	}},
	{name: "columns-of-the-last-write-only", edits: []edit{
		{"txn/columns.go", "a.lastWrite.before.Union(changed)", "changed"},
	}},
	{name: "undone-changes-pass-the-stores", edits: []edit{
		{"txn/recheck.go", "if !c.keepsStart || c.g.written", "if true || c.g.written"},
	}},
	{name: "columns-pass-the-stores", edits: []edit{
		{"txn/recheck.go", "return columns != keys.NoColumns && columns.Meets(changed(was, is))", "return false"},
	}},
	{name: "replay-keeps-its-start", edits: []edit{
		{"adjudicator/decide.go", "x.start != 0 && x.reruns == 0", "x.start != 0"},
	}},
	{name: "delta-ignores-its-bounds", edits: []edit{
		{"sql/types/commutative.go", "if len(bounds) > 0 && !bounds.pass(", "if bounds = nil; !bounds.pass("},
	}},
	{name: "parallel-rerun-trusts-its-links", edits: []edit{
		{"adjudicator/speculate.go", "for _, g := range s.given {", "for _, g := range s.given[:0] {"},
	}},
	{name: "parallel-rerun-forgets-undeclared-keys", edits: []edit{
		{"adjudicator/speculate.go", "for _, key := range s.keys {", "for _, key := range s.keys[:0] {"},
	}},
	{name: "parallel-rerun-forgets-its-scans", edits: []edit{
		{"adjudicator/speculate.go", "for _, span := range s.spans {", "for _, span := range s.spans[:0] {"},
	}},
	{name: "replay-commutes-unchecked-reads", edits: []edit{
		{"txn/replay.go", "request.Accesses[i].Delta = nil", "_ = i"},
	}},
	{name: "definitions-go-unchecked", edits: []edit{
		{"adjudicator/schema.go", "t.intents.altering == 0 && t.history.Untouched(keys.SchemaTable, x.checked)", "t.intents.altering == 0"},
	}},
	{name: "snapshot-moves-past-a-read", edits: []edit{
		{"txn/forupdate.go", "s.changedSince(from, Serializable,", "s.changedSince(from, RepeatableRead,"},
	}},
	{name: "snapshot-moves-and-keeps-old-rows", edits: []edit{
		{"txn/recheck.go", "if r.op != 0 || r.read && r.used == keys.Whole {", "if r.op != 0 || r.read {"},
	}},
	{name: "waiter-is-not-woken", edits: []edit{
		{"adjudicator/reservation/queue.go", "if waiter.parkedOn == r {", "if waiter.parkedOn == r && state != Draining {"},
	}},
	{name: "rerun-evades-a-reservation", edits: []edit{
		{"adjudicator/rerun.go", " || t.evadesReservations(writes)", ""},
	}},
	{name: "laggards-keep-their-leases", edits: []edit{
		{"adjudicator/laggards.go", "peer.Status.Store.Frontier >= t.trail.passed", "true"},
	}},
	{name: "replanned-retry-queues-for-rows", edits: []edit{
		{"txn/retry.go", "case s.oneMessage && s.submitting.Program != nil:", "case false:"},
	}},
	{name: "replanned-retry-rests", edits: []edit{
		{"adjudicator/reservation/wait.go", "if r.onlyKeepsSchema() {", "if false {"},
	}},
	{name: "clear-ignores-the-horizon", edits: []edit{
		{"adjudicator/conflict/conflict.go", "return asOf >= h.horizon", "return true"},
	}},
	{name: "clear-looks-in-one-generation", edits: []edit{
		{"adjudicator/conflict/conflict.go", "i >= 0 && h.generations[i].newest > asOf; i--", "i >= 0; i = -1"},
	}},
	{name: "unpacked-request-is-read-again", edits: []edit{
		{"adjudicator/arrivals.go", "a.data, a.unpacked = data, list", "a.unpacked = list"},
	}},
	{name: "partner-is-never-accused", edits: []edit{
		{"control/partner.go", "if partner == \"\" {\n\t\treturn \"\"", "if true {\n\t\treturn \"\""},
	}},
	{name: "slow-disk-stands-for-election", edits: []edit{
		{"control/council.go", "return member.Status.SlowDisk &&", "return false &&"},
	}},
	{name: "choked-member-keeps-its-log", edits: []edit{
		{"control/proposer.go", "c.passOnLog(view, now)", ""},
	}},
	{name: "cached-range-goes-stale", edits: []edit{
		{"adjudicator/decide.go", "t.cache.Write(writes...)", ""},
	}},
	{name: "unsplit-spans-go-by-bucket", edits: []edit{
		{"base/cluster/owners.go", "case !o.Unsplit(span.Table):", "case true:"},
		{"adjudicator/messages.go", "if owner == owners.Home() {", "if owner == owners.Home() || r.ID%2 == 1 {"},
	}},
	{name: "negative-entry-goes-unchecked", edits: []edit{
		{"adjudicator/readahead.go", "return hit, true", "if hit.Value == nil { hit.AsOf = max(hit.AsOf, t.last) }; return hit, true"},
	}},
	{name: "read-ahead-goes-before-the-history", edits: []edit{
		{"adjudicator/rerun.go", "if item == nil && s.t.owns(key) {", "if hit.Value == nil && item == nil && s.t.owns(key) {"},
	}},
	{name: "read-ahead-has-the-wrong-rows", edits: []edit{
		{"adjudicator/rangecache/cache.go", "Hit{bytes.Clone(r.Value),", "Hit{bytes.Clone(rows[0].Value),"},
	}},
}
