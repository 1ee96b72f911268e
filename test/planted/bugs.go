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
		{"base/actor/durable.go", "return w.File.SyncData()", "if len(w.Pieces) > 1 { return nil }; return w.File.SyncData()"},
		// With a syncer, this is how the lab's disk learns of a sync. TestDirectWrite shows that the kernel is asked for one.
		{"server/node/direct.go", "end(err == nil)", "end(err == nil && len(w.Pieces) == 1)"},
	}, "--faults power-loss"},
	{"serve-from-beyond-the-cut", []edit{
		{"storage/frontier/follower.go", "known && epoch.Number > number ||", "known && epoch.Number > number && false ||"},
	}, ""},
	{"adopt-a-cut-below-the-checkpoint", []edit{
		{"control/control.go", "&& cutsBelowCheckpoint(next, c.epoch)", "&& false"},
	}, ""},
	{"cut-at-the-greatest", []edit{
		{"control/seal/seal.go", "min(v.Cut, end)", "max(v.Cut%cluster.Never, end)"},
		{"control/seal/seal.go", "copies := f.copies(v.Reports[id], v.Cut)", "own, _ := f.end(id, v.Reports[id]); copies := f.copies(v.Reports[id], own)"},
		{"storage/commitlog/feed.go", "m.Missing = m.Through == s.After", "if r != nil && known && cut != cluster.Never && m.Through >= r.synced() { m.Through = cut }; m.Missing = m.Through == s.After"},
	}, "--placement spread --faults kill-node,cut-site"},
	{"decline-from-a-stale-snapshot", []edit{
		{"txn/isolation.go", "case !f.writes && f.fresh:", "case !f.writes:"},
	}, "--faults none"},
	{name: "call-is-carried-over-as-new", edits: []edit{
		{"txn/standby.go", "&stream.Out, true)", "&stream.Out, false)"},
	}},
	{name: "route-is-shared-across-roles", edits: []edit{
		{"sql/session/basis.go", "= sha256.Sum256(data), s.settings", "= sha256.Sum256(data[:0]), s.settings"},
	}},
	{name: "route-is-shared-by-its-names-alone", edits: []edit{
		{"server/pgwire/routes.go", "ok && basis == *r.basis", "ok || basis == *r.basis"},
	}},
	{name: "session-repeats-the-call-of-a-shortcut", edits: []edit{
		{"sql/session/shortcut.go", "l.resumes = started", "l.resumes = false"},
		{"sql/session/shortcut.go", "if !ok || !isPlainAnswer(answer) {", "if !ok || len(answer)%4 == 0 || !isPlainAnswer(answer) {"},
	}},
	{name: "read-that-was-given-up-is-stale", edits: []edit{
		{"txn/reads.go", "= call.commit != nil, nil, nil", "= true, nil, nil"},
		{"txn/reads.go", "(call.cancelled(now) || view.Trouble != \"\")", "call.ID%2 == 0"},
		{"txn/submissions.go", "hopeless || stalled ||", "true || stalled ||"},
	}},
	{name: "read-is-shown-before-the-frontier", edits: []edit{
		{"txn/reads.go", "held.Closed > frontier", "held.Closed > frontier && false"},
	}},
	{name: "read-is-shown-from-beyond-the-cut", edits: []edit{
		{"txn/reads.go", "if g.isWithin(held.epoch, held.Closed) {", "if true {"},
	}},
	{"hold-times-out", []edit{
		{"adjudicator/intenttable.go", "type intent struct {", "type intent struct { sweeps int;"},
		{"adjudicator/adjudicator.go", "t.sweepWaiting(now)", "t.sweepWaiting(now); for _, c := range t.foreignIntents { if c.state == granted { if c.sweeps++; c.sweeps > 10 { t.dropIntent(c.coordinator, c.id) } } }"},
	}, "--placement spread --faults slow-link,cut-link"},
	{"old-disk-votes", []edit{
		{"control/council.go", "if members[place] == c.board.Self {", "if members[place] != c.board.Self && c.epoch.Number > 0 { found.term = max(found.term, 2); s.start(found) } else if members[place] == c.board.Self {"},
		{"control/seal/end.go", "return remembers(epoch, reports, voter, old)", "return remembers(epoch, reports, voter, old[:0])"},
	}, "--faults old-disk-alone"},
	{"parent-unchecked-at-snapshot-isolation", []edit{
		{"sql/exec/run.go", "r.GetColumns(key, txn.Guard, txn.Existence)", "r.GetColumns(key, txn.Plain, txn.Existence)"},
	}, "--faults none --duration 3m"},
	{name: "replay-keeps-a-functions-setting", edits: []edit{
		{"sql/session/override.go", "s.dropTranscript()", ""},
	}},
	{"blocks-overlap", []edit{
		{"sql/sequence/claim.go", "	taken.Generation = ", "	if q.Want > scarce && q.Need == 0 { c.firstLap.value.Last -= 5 }; taken.Generation = "},
	}, "--faults none --duration 90s"},
	{"unused-values-undo-later-draws", []edit{
		{"sql/sequence/counter.go", "if err == nil && lap.value == t.end {", "if err == nil {"},
		{"sql/session/habits.go", "len(list) < maxNeeds && s.isStillNext(run) &&", "len(list) < maxNeeds &&"},
	}, "--faults none"},
	{"failure-takes-its-values-back", []edit{
		{"txn/attempt.go", "if !a.counted || !a.rows[i].Key.Table().Counts() {", "if true {"},
	}, "--faults none"},
	{name: "claimed-values-outlive-their-snapshot", edits: []edit{
		{"sql/session/nextval.go", "case !keeps && run.asOf <", "case !keeps && false && run.asOf <"},
	}},
	{name: "rerun-reads-a-clock-above-its-commit", edits: []edit{
		{"adjudicator/clock.go", "lead > 0 {", "lead > 0 && false {"},
	}},
	{name: "amendment-keeps-ids-and-times", edits: []edit{
		{"txn/order.go", "return !s.drew()", "return true"},
	}},
	{name: "last-holders-are-forgotten", edits: []edit{
		{"adjudicator/decide.go", "t.noteHolder(x, c.Timestamp, c.Wrote)", ""},
		{"adjudicator/decide.go", "t.noteUnwrittenLocks(locked, c)", ""},
	}},
	{name: "holder-keeps-its-old-snapshot", edits: []edit{
		{"txn/forupdate.go", "follows := call.reply.LastHolder > s.at &&", "follows := false &&"},
	}},
	{name: "commit-waits-away-from-home", edits: []edit{
		{"adjudicator/locks.go", "if obstacle.IsLock() && !t.isHome() {", "if false {"},
	}},
	{name: "revoked-holder-commits-its-ids", edits: []edit{
		{"adjudicator/decide.go", "x.drewUnderLocks && t.hasLostLocks(x)", "false"},
	}},
	{name: "lock-is-reasserted-after-another-holder", edits: []edit{
		{"adjudicator/lockholders.go", " || t.lastHolders.lastRival(l) != 0", ""},
	}},
	{name: "late-pings-set-the-time-of-day", edits: []edit{
		{"control/clocks.go", "longestTrip > slowTrip &&", "longestTrip > slowTrip && false &&"},
		{"control/clocks.go", "trip/2 <= threshold", "trip/2 <= 1000*threshold"},
	}},
	{name: "spread-draws-before-its-locks", edits: []edit{
		{"txn/order.go", "return len(tried)+len(locked) > 0", "return len(tried)+len(locked) < 0"},
	}},
	{"two-hold-a-lock", []edit{
		{"sql/advisory/lock.go", "if slices.ContainsFunc(q.held, e.excludes) {", "if len(q.held) > 1 {"},
	}, "--faults none"},

	{name: "format-rises-without-a-member", edits: []edit{
		{"control/upgrade.go", "!peer.Alive || !peer.Status.Formats.Has(format)", "peer.Alive && !peer.Status.Formats.Has(format)"},
	}},
	{name: "epoch-of-a-later-format-is-entered", edits: []edit{
		{"control/upgrade.go", "return err == nil", "return true"},
		{"transport/message.go", "if !board.Formats.Has(e.Format) {", "if false {"},
	}},

	// These take out the rest of the design's rules.
	{name: "R1-check-from-the-new-start", edits: []edit{
		{"adjudicator/rerun.go", "true, row.Value, at, at", "true, row.Value, t.last, t.last"},
	}},
	{name: "R3-answer-with-the-frontier", edits: []edit{
		{"adjudicator/fresh.go", "m.Round, t.last}", "m.Round, max(a.board.Store.Load().Frontier, 1)}"},
	}},
	{name: "R3-answer-a-read-with-the-frontier", edits: []edit{
		{"adjudicator/fresh.go", "answer.Fields(&t.entry)", "a.env.Send(from.Node, actor.Gateway, &Floor{from.Boot, m.Epoch, m.Round, max(a.board.Store.Load().Frontier, 1)})"},
	}},
	{name: "R3-believe-a-replaced-adjudicator", edits: []edit{
		{"txn/fresh.go", "return known && at <= cut", "return known && cut >= 0"},
	}},
	{name: "R4-trust-the-memory", edits: []edit{
		{"adjudicator/conflict/history.go", "return asOf >= h.horizon ||", "return asOf >= 0 ||"},
	}},
	{name: "R5-resume-the-epoch", edits: []edit{
		{"base/cluster/view.go", "b := &Board{Self: self,", "b := &Board{Self: Process{self.Node, Boot(len(self.Node)) | Boot(self.Node[0])<<8 | Boot(self.Node[len(self.Node)-1])<<16},"},
	}},
	{name: "R6-take-duplicates", edits: []edit{
		{"transport/stream.go", "if p.Seq != s.expected {", "if p.Seq+1 == s.expected { return p.Data } else if p.Seq != s.expected {"},
	}},
	{name: "R6-submit-again-before-the-cut", edits: []edit{
		{"txn/submissions.go", "call.coordinator.epoch < g.following", "call.coordinator.epoch < g.following || call.sent && call.coordinator.epoch < g.epoch.Number"},
		{"txn/submissions.go", "g.following == g.epoch.Number && len(g.streams) > 0", "len(g.streams) > 0"},
	}},
	{name: "R7-stamp-by-the-clock-alone", edits: []edit{
		{"adjudicator/adjudicator.go", "last: epoch.Start,", ""},
		{"adjudicator/adjudicator.go", "t.stampAfter(c, max(t.last, floor),", "t.stampAfter(c, t.last,"},
		{"base/clock/steady.go", "if offset == 0 || offset >= least ||", "if offset != 1 || offset >= least ||"},
	}},
	{name: "R9-one-owner-of-the-schema", edits: []edit{
		{"adjudicator/intents.go", "return written // [R9]", "return false"},
	}},
	{name: "R10-never-borrow", edits: []edit{
		{"storage/store/client.go", "	if peer == nil {\n		c.stall(p)", "	if peer == nil || peer.Site != view.Self().Site {\n		c.stall(p)"},
		{"storage/store/client.go", "&p); peer != nil {", "&p); peer != nil && peer.Site == view.Self().Site {"},
	}},
	{name: "R11-take-a-slow-link-for-a-bad-clock", edits: []edit{
		{"control/clocks.go", "threshold+doubt", "threshold+0*doubt"},
	}},
	{name: "R11-follow-the-wall-clock", edits: []edit{
		{"control/clocks.go", "k.board.Clock.Observe(max(", "if k.board.Clock.Now() != 0 { k.board.Clock.Set(k.wall) }; k.board.Clock.Observe(max("},
	}},

	// These put back what the simulator has found.
	{name: "copy-across-a-rebuild", edits: []edit{
		{"storage/frontier/repair.go", "f.copier.Flush()", ""},
	}},
	{name: "vouch-for-the-page-cache", edits: []edit{
		{"storage/commitlog/segment.go", "err := syncFile(fs, path); err != nil", "err := error(nil); err != nil"},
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
	{name: "staleness-by-the-clock-alone", edits: []edit{
		{"txn/stale.go", "&& age <= maxAge", "&& age >= 0"},
	}},
	{name: "staleness-of-a-node-that-has-just-started", edits: []edit{
		{"txn/stale.go", "&& age <= maxAge", "&& age >= 0"},
		{"txn/stale.go", "at, view.HasServed &&", "at, g.board.Clock.Now() != 0 &&"},
	}},
	{name: "clock-stays-apart", edits: []edit{
		{"base/clock/steady.go", "switch apart := behind.Abs(); {", "switch apart := time.Duration(0); {"},
	}},
	{name: "election-waits-for-an-old-round-trip", edits: []edit{
		{"control/council.go", "now <= s.campaigned+wait {", "now <= s.campaigned {"},
		{"control/council.go", "false, now+time.Duration(", "false, now+wait+time.Duration("},
	}},

	{name: "forgotten-deletion-never-happened", edits: []edit{
		{"storage/store/expiry.go", "return max(snapshot.Add(-tombstoneAge), 0)", "return 0"},
	}},
	{name: "logs-forget-an-absent-store", edits: []edit{
		{"storage/commitlog/trim.go", "known && through > keptAfter &&", "false && through > keptAfter &&"},
	}},
	{name: "epochs-forget-an-absent-store", edits: []edit{
		{"control/history.go", "cut > replayed &&", "cut > replayed && false &&"},
	}},
	{name: "epochs-forget-a-reader", edits: []edit{
		{"base/cluster/readers.go", " && after < b.AwaitedAfter()", ""},
	}},
	{name: "copy-is-a-witness-for-its-source", edits: []edit{
		{"storage/store/unproven.go", "s.unproven.Add(bucket)", ""},
	}},
	{name: "copy-as-of-a-link-has-its-pieces", edits: []edit{
		{"storage/store/store.go", " && old.link == nil", ""},
	}},
	{name: "two-lost-sites-outvote-the-third", edits: []edit{
		{"control/control.go", " && c.isOutrun()", ""},
	}},
	{name: "absent-site-gets-no-history", edits: []edit{
		{"control/history.go", "len(own) == 0 || ", ""},
	}},
	{name: "absent-holder-has-trimmed", edits: []edit{
		{"txn/changes.go", `call.trimmed && call.away != ""`, `false && call.away != ""`},
	}},
	{name: "kept-logs-fill-the-disk", edits: []edit{
		{"base/cluster/room.go", "min(part, logs+r.Free-part)", "part"},
	}},
	{name: "second-copies-fill-the-disk", edits: []edit{
		{"control/secondcopies.go", "grows && room < needs:", "grows && false:"},
	}},
	{name: "site-without-rows-waits-for-repair-after", edits: []edit{
		{"control/shares.go", "p.coverAbsentRows(holders, seconds)", ""},
	}},
	{name: "merge-forgets-a-deletion", edits: []edit{
		{"storage/lsm/merge.go", "more = t.settle(!m.final) {", "more = t.settle(false) {"},
	}},
	{name: "older-run-wins", edits: []edit{
		{"storage/lsm/iterator.go", "c.age < next.age", "c.age > next.age"},
	}},
	{name: "store-skips-the-sync", edits: []edit{
		{"storage/lsm/files.go", "err = file.Sync()", "_ = file"},
	}},
	{name: "old-chunk-brings-a-row-back", edits: []edit{
		{"storage/store/copy.go", "if m.at < horizon(c.store.Frontier()) {", "if false {"},
	}},
	{name: "names-go-by-the-cluster-time", edits: []edit{
		{"storage/store/writer.go", "int64(running), key", "int64(parseRow(key, value).Version), key"},
		{"storage/store/writer.go", "int64(running-life))", "int64(frontier.Add(-life)))"},
	}},
	{name: "history-goes-by-the-own-file", edits: []edit{
		{"storage/commitlog/trim.go", "max(l.retention.Age, agreed.HistoryAge)", "l.retention.Age"},
	}},
	{name: "settings-of-an-absent-node-are-forgotten", edits: []edit{
		{"base/cluster/settings.go", "settings := v.Epoch.Agreement.Safest()", "var settings Settings"},
	}},

	// These break the rules of several voters in a site.
	{name: "one-vote-at-home-is-enough", edits: []edit{
		{"storage/commitlog/voter.go", "v.home = max(v.home, majority)", "v.home = max(v.home, votes[len(votes)-1])"},
	}},
	{name: "one-vote-elsewhere-is-enough", edits: []edit{
		{"storage/commitlog/voter.go", "v.away = max(v.away, majority)", "v.away = max(v.away, votes[len(votes)-1])"},
	}},
	{name: "sealed-voter-votes-on", edits: []edit{
		{"storage/commitlog/voter.go", "if v.seal == nil {", "if true {"},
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
	{name: "votes-of-a-later-revision-count", edits: []edit{
		{"storage/commitlog/logs.go", "|| revision > l.epoch.Revision {", "|| revision > l.epoch.Revision+1<<20 {"},
	}},
	{name: "standby-forgets-what-has-committed", edits: []edit{
		{"adjudicator/takeover.go", "known.add(c.Origin, c.Request)", ""},
	}},
	{name: "standby-inherits-the-tail-of-any-cut", edits: []edit{
		{"adjudicator/takeover.go", "l.Epoch == number && l.Cut == cut", "l.Epoch == number"},
	}},
	{name: "standby-takes-what-is-older-than-its-tail", edits: []edit{
		{"adjudicator/takeover.go", "if above < t.inherited.after {", "if false {"},
		{"adjudicator/takeover.go", "if t.carries(gateway, r.ID, r.Checked) {", "if r.Checked = max(r.Checked, t.history.Horizon()); t.carries(gateway, r.ID, r.Checked) {"},
	}},
	{name: "verdict-does-not-wait-for-the-copy", edits: []edit{
		{"txn/standby.go", "(call.aheadUntil == 0 ||", "(call.aheadUntil >= 0 ||"},
	}},
	{name: "copy-counts-at-any-cut", edits: []edit{
		{"adjudicator/takeover.go", "t.epoch.Start > m.Until {", "m.Until == 0 {"},
		{"adjudicator/takeover.go", "frontier := a.board.Store.Load().Frontier", "var frontier clock.Timestamp"},
	}},
	{name: "abandoned-node-is-let-in", edits: []edit{
		{"control/identity.go", "self != nil && self.Generation <= id.earliest &&", "self != nil &&"},
		{"control/view.go", "Generation: c.identity.generation(),", "Generation: c.identity.latest,"},
	}},
	{name: "lane-goes-back-for-every-complaint", edits: []edit{
		{"storage/commitlog/lane.go", "l.to == from && l.pass == m.pass", "l.to == from"},
	}},
	{name: "damaged-file-blocks-a-lane", edits: []edit{
		{"storage/commitlog/lane.go", "l.next, l.skips, l.resume = max(l.next+1, min(v.head().indexAfter(v.durable), limit)), true, now+heartbeatEvery", "l.resume = now + heartbeatEvery"},
	}},
	{name: "large-entry-is-sent-to-all-who-ask", edits: []edit{
		{"storage/commitlog/large.go", "if size <= largeEntry {", "if size >= 0 {"},
	}},
	{name: "large-entry-waits-for-a-lane-that-will-not-take-it", edits: []edit{
		{"storage/commitlog/large.go", "r.closedBefore(index+1) <= r.voter.released()", "index > 0"},
	}},
	{name: "cut-below-a-fragment", edits: []edit{
		{"storage/commitlog/seal.go", "Beyond: r.beyond(), ", ""},
	}},
	{name: "trimming-waits-for-room", edits: []edit{
		{"storage/commitlog/secured.go", "disk.impatient()", "disk.FS"},
	}},
	{name: "restart-forgets-why-logs-were-trimmed", edits: []edit{
		{"storage/frontier/repair.go", "view.EverSecured()", "view.Secured()"},
	}},
	{name: "start-replays-no-redo-file", edits: []edit{
		{"storage/commitlog/redo.go", "if len(s.data) > 0 {", "if false {"},
	}},
	{name: "replay-believes-that-the-segment-was-synced", edits: []edit{
		{"storage/commitlog/redo.go", "if len(s.data) > 0 {", "if len(s.data) > 0 && s.before.offset >= newestOf(sectors).settled {"},
	}},
	{name: "cut-redo-file-passes-for-whole", edits: []edit{
		{"storage/commitlog/redo.go", "if err == nil && lost {", "if err == nil && lost && false {"},
	}},
	{name: "write-overwrites-the-image-that-guards-it", edits: []edit{
		{"storage/commitlog/writer.go", "w.writes++", "w.writes += imageSlots"},
	}},
	{name: "first-page-has-no-image", edits: []edit{
		{"storage/commitlog/writer.go", "if w.tail.Offset > markSize {", "if false {"},
	}},
	{name: "start-writes-pages-without-an-image", edits: []edit{
		{"storage/commitlog/stored.go", "for _, p := range pages {", "for _, p := range pages[:0] {"},
	}},
	{name: "log-goes-on-after-a-failed-write", edits: []edit{
		{"storage/commitlog/failure.go", "failed.Store(true)", "failed.Store(false)"},
	}},
	{name: "torn-watermark-bounds-no-vote", edits: []edit{
		{"storage/commitlog/watermarkfile.go", "whole >= slotsWritten", "whole >= slots"},
	}},
	{name: "watermark-has-one-slot", edits: []edit{
		{"storage/commitlog/watermarkfile.go", "w.sequence++", "w.sequence += 2"},
	}},
	{name: "older-slot-bounds-every-vote", edits: []edit{
		{"storage/commitlog/load.go", "watermark.bound()", "watermark.synced"},
	}},
	{name: "discard-while-the-logs-are-away", edits: []edit{
		{"storage/frontier/source.go", "&& !superseded(view)", "&& false"},
	}},
	{name: "give-up-a-damaged-store", lab: "--faults corrupt-stores", edits: []edit{
		{"storage/store/damage.go", "= damaged, s.complete, keys.Set{}", "= damaged, keys.Set{}, keys.Set{}"},
	}},
	{name: "vouch-beyond-a-tear", edits: []edit{
		{"storage/commitlog/logs.go", "r.detachAfterDamage(l.epoch.Start)", ""},
	}},
	{name: "absent-site-keeps-its-seats-in-a-small-council", edits: []edit{
		{"control/voters.go", "p.unfitVoters() >= 2", "p.unfitVoters() < 0"},
	}},
	{name: "R7-offer-binds-nobody", edits: []edit{
		{"control/offer.go", "for _, entry := range s.state.entries {", "for _, entry := range s.state.entries[:0] {"},
	}},
	{name: "R7-offer-need-not-be-durable", edits: []edit{
		{"control/seal/offer.go", "r.Durable >= v.Cut", "r.Durable >= 0"},
	}},
	{name: "R7-offer-need-not-be-agreed", edits: []edit{
		{"control/proposer.go", "seal.Certain && s.offerAgreed:", "seal.Certain:"},
	}},
	{name: "cut-in-one-site", edits: []edit{
		{"control/seal/seal.go", "if len(sites) >= 2 {", "if len(sites) >= 1 {"},
	}},
	{name: "log-ends-below-a-proof", edits: []edit{
		{"control/seal/seal.go", "if obstacle := f.disproof(id, end); obstacle.Reason != None {", "if obstacle := f.successor(); obstacle.Reason != None {"},
	}},
	{name: "empty-disks-deny-damage", edits: []edit{
		{"control/seal/end.go", "old := provenOld(", "if blockWhicheverSiteIsOld(epoch, log, deniers) && epoch.Blocks(log, func(v cluster.Process) bool { return answered(known(reports), v) }) { return end, Obstacle{} }; old := provenOld("},
	}},
	{name: "bad-disks-deny-a-commit", edits: []edit{
		{"control/seal/end.go", "if !epoch.Blocks(log, denies) ||", "if denies == nil ||"},
	}},

	// These break what spares transactions a conflict or a wait.
	{name: "filter-misses-a-phantom", edits: []edit{
		{"adjudicator/conflict/conflict.go", "return value != nil && p.Match(key, value)", "return false"},
	}},
	{name: "filter-misses-a-row-that-leaves", edits: []edit{
		{"adjudicator/conflict/conflict.go", "recent.Find(p.Matched, key); matched {", "recent.Find(p.Matched, key); matched && value == nil {"},
	}},
	{name: "parts-of-the-newest-write-only", edits: []edit{
		{"adjudicator/conflict/conflict.go", " || h.changes(key, hash, asOf, used))", ")"},
	}},
	{name: "parts-of-the-last-read-only", edits: []edit{
		{"txn/columns.go", "r.used = r.used.Union(use.columns());", "r.used = use.columns();"},
	}},
	{name: "parts-of-the-last-write-only", edits: []edit{
		{"txn/buffer.go", "b.lastWrite.before.Union(changed)", "changed"},
	}},
	{name: "parts-pass-the-stores", edits: []edit{
		{"txn/recheck.go", "return columns != keys.NoColumns && columns.Meets(changed(was, is))", "return false"},
	}},
	{name: "replay-keeps-its-start", edits: []edit{
		{"adjudicator/decide.go", "c.Start, c.Reruns = x.rerunStart, 1", "c.Start, c.Reruns = x.start, 1"},
	}},
	{name: "replay-amends-unchecked-reads", edits: []edit{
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
		{"adjudicator/reservation/queue.go", "waiter.parkedOn = nil", "if waiter.parkedOn = nil; state == Draining { continue }"},
	}},
	{name: "holder-trusts-an-old-lease", edits: []edit{
		{"txn/locklease.go", "l.until.Store(int64(at + adjudicator.LockLease))", "l.until.Store(int64(at + time.Minute))"},
	}},
	{name: "lock-is-reasserted-late", edits: []edit{
		{"adjudicator/lockholders.go", "return !t.locksKnown && !slices", "return !slices"},
		{"txn/locklease.go", "return l.promisedIn+1 == next && cut <= l.promise.Through", "return true"},
	}},
	{name: "window-goes-stale", edits: []edit{
		{"adjudicator/decide.go", "t.rangeCache.apply(*w)", ""},
	}},
	{name: "failed-scan-counts-as-read", edits: []edit{
		{"txn/scan.go", "var found foundRows", "var found foundRows; read.kept = keptRows"},
	}},
	{name: "window-believes-a-request", edits: []edit{
		{"adjudicator/rangecache.go", "if hot.fetched && hot.doubts == t.doubts {", "if hot.fetched, hot.doubts = true, t.doubts; hot.fetched {"},
	}},
	{name: "change-is-undone-unnoticed", edits: []edit{
		{"txn/recheck.go", "if c.why == forNewStart ||", "if c.why != forNewStart ||"},
	}},
	{name: "gathered-spans-go-by-bucket", edits: []edit{
		{"base/cluster/owners.go", "case !o.Gathered(span.Table):", "case true:"},
		{"txn/submissions.go", "len(g.streams) == 1 ||", "len(g.streams) == 1 || call.ID%2 == 0 && ("},
		{"txn/submissions.go", "g.owners.Gathered(s.Span.Table) }) {", "g.owners.Gathered(s.Span.Table) })) {"},
	}},
	{name: "gap-goes-unchecked", edits: []edit{
		{"adjudicator/negativecache.go", "return g.at, true", "return t.last, true"},
	}},
	{name: "stock-goes-before-memory", edits: []edit{
		{"adjudicator/resident.go", "t.history.Newer(row.Key, hashes[i], at); written {", "t.history.Newer(row.Key, hashes[i], at); written && false {"},
	}},
	{name: "stock-has-the-wrong-rows", edits: []edit{
		{"adjudicator/readahead.go", "t.keepFetched(read.Rows, at)", "for i := range read.Rows { read.Rows[i].Value = read.Rows[0].Value }; t.keepFetched(read.Rows, at)"},
	}},

	// These take out fixes of bugs that the check had missed until it had its aimed clients and faults.
	{"scan-that-broke-off-misleads-others", []edit{
		{"txn/scan.go", "var found foundRows", "var found foundRows; read.kept = keptRows"},
		{"adjudicator/rangecache.go", "if hot.fetched && hot.doubts == t.doubts {", "if hot.fetched, hot.doubts = true, t.doubts; hot.fetched {"},
	}, "--aimed --nodes-per-site 3 --faults late-node,kill-node"},
	{"sorted-rows-go-unchecked", []edit{
		{"txn/skip.go", "read.ofSorted = true", "if read.ofSorted = true; len(rows) > 0 { return }"},
	}, "--aimed --faults none"},
	{"query-stops-inside-a-function", []edit{
		{"sql/session/env.go", "if r.drain() == nil {", "if r.suspend != nil && len(r.out) > 4096 { r.suspend() }; if r.drain() == nil {"},
	}, "--aimed --faults none"},
	{"query-sees-later-writes", []edit{
		{"sql/exec/snapshot.go", "opts.AsOf = f.snapshot.command", "if f.Origin == nil { opts.AsOf = f.snapshot.command }"},
		{"sql/exec/snapshot.go", "value, err := f.Tx.GetColumns(key, mode, use, f.snapshot.command)", "asOf := f.snapshot.command; if f.Origin != nil { asOf = txn.Present }; value, err := f.Tx.GetColumns(key, mode, use, asOf)"},
	}, "--aimed --faults none"},
	{"closed-query-goes-unchecked", []edit{
		{"sql/session/query.go", "if q.stop != nil {", "if q.stop != nil { return } else if false {"},
	}, "--aimed --faults none"},
	{"name-misses-a-prepared-transaction", []edit{
		{"sql/session/name.go", "if !s.executed && s.nextName", "if !s.started && s.nextName"},
	}, "--aimed --faults none"},
	{"outer-schema-change-overwrites-the-inner", []edit{
		{"sql/ddl/store.go", "	work()\n	c.begin()", "	stale := catalog.Clone(c.Catalog); work(); c.begin(); c.Catalog = stale"},
		{"sql/ddl/store.go", "	c.requireSound()\n", ""},
	}, "--aimed --faults none"},
	{"survey-goes-unchecked-at-the-end", []edit{
		{"txn/survey.go", "s.spans = append(s.spans, s.readsOf(watches)...)", ""},
		{"txn/survey.go", "if s.commitSize() > 1 && !slices", "if s.commitSize() > 0 || !slices"},
	}, ""},
	{"survey-misses-a-deleted-parent", []edit{
		{"sql/plan/validate.go", "= former.Rows, nil", "= nil, nil"},
	}, ""},
	{"used-index-follows-its-table", []edit{
		{"txn/survey.go", "v.follow(s.withoutUsedFills(watches))", "v.follow(watches)"},
	}, ""},
	{"half-a-large-commit-shows", []edit{
		{"storage/store/store.go", "withLinks(snapshot, p.staging,", "withLinks(snapshot, nil,"},
	}, ""},
	{"bad-piece-gets-no-patch", []edit{
		{"storage/store/overlay.go", "ps, l.complete}", "ps, keys.Set{}}"},
	}, ""},
	{"read-passes-an-unwritten-link", []edit{
		{"storage/store/links.go", "l != nil && l.Writes(first, last)", "l != nil && false"},
	}, ""},
	{"moved-piece-overwrites-a-later-row", []edit{
		{"storage/store/links.go", "m.rows.Value()).Version < m.at", "m.rows.Value()).Version != m.at"},
	}, ""},
	{"load-misses-a-deleted-parent", []edit{
		{"adjudicator/conflict/conflict.go", " && *h.deleted.of(p.Span.Table) <= asOf", ""},
	}, ""},
	{"write-spoils-no-stage", []edit{
		{"adjudicator/stages.go", "s.spoiled || s.Has(writes[i].Key)", "s.spoiled && true"},
	}, ""},
	{"link-spoils-no-rival", []edit{
		{"adjudicator/stages.go", "other.spoiled || slices.Contains(s.rivals, other.id)", "other.spoiled && true"},
	}, ""},
	{"history-misses-a-link", []edit{
		{"adjudicator/stages.go", "t.history.Link(link, &s.Keys, c.Timestamp)", ""},
	}, ""},
	{"table-of-rows-misses-a-link", []edit{
		{"adjudicator/stages.go", "t.rows.link(link, s)", ""},
	}, awayInALab},
	{"used-copy-goes-unchecked", []edit{
		{"txn/copies.go", "r.op != 0 && matters(r.Key.Table()) }", "false }"},
	}, ""},
	{"copy-beside-a-new-trigger-goes-unchecked", []edit{
		{"sql/exec/copies.go", " || !present.OnlyAdds(committed, refreshed)", ""},
	}, ""},
	{name: "two-refreshes-mix-their-rows", edits: []edit{
		{"sql/exec/refresh.go", "Mode: txn.Guard", "Mode: txn.Plain"},
		{"sql/exec/refresh.go", "if r.Catalog.Format < wire.Format10 {", "if r.Catalog.Format <= wire.Format10 {"},
	}},
	{name: "summary-misses-the-last-writes", edits: []edit{
		{"storage/store/walk.go", "recent.Newest(newer)", "newer[:0]"},
	}},
	{name: "summary-misses-its-own-writes", edits: []edit{
		{"txn/scan.go", "opts.Summarizer != nil && len(own) == 0", "opts.Summarizer != nil"},
	}},
	{"bad-byte-ends-the-log", []edit{
		{"storage/commitlog/load.go", "findFragments(s, places, data)}", "nil}"},
	}, "--faults corrupt-logs"},
	{"candidate-never-waits-for-slow-votes", []edit{
		{"control/council.go", "raft.StateCandidate && len(s.voteRequests) > 0", "raft.StateCandidate && false"},
		{"control/council.go", "wait = s.backOff(wait)", ""},
	}, "--faults slow-disks-stay"},
	{"site-loses-its-votes-beside-a-full-one", []edit{
		{"control/voters.go", "return p.now < due || p.needsBack(site, due)", "return p.now < due"},
	}, "--faults full-disks-stay"},
}
