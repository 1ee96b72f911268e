package sim

import (
	"context"
	"log/slog"
	"strings"

	"tidewater/internal/transport"
)

// A clean run says little unless it went where the bugs are. So runs count the rare paths that they
// reach, from what a node shows anyway: its log, its counters and its messages.

var pathsByLog = []struct{ prefix, path string }{
	{"a new epoch has begun", ""},
	{"the epoch is revised", "an epoch was revised, and kept its logs"},
	{"ending the epoch", "an epoch was sealed"},
	{"the next epoch is offered", "a cut was offered before it was in two sites"},
	{"the offer is agreed", "an epoch began on an agreed offer"},
	{"the logs are sealed below", "an offer turned out to be void"},
	{"rebuilding the store", "a store was rebuilt because the logs were trimmed"},
	{"the store is damaged", "a damaged store was rebuilt in place"},
	{"the damaged store has been replaced", "a damaged store was replaced"},
	{"this node takes no commits", "a node was fenced for its clock"},
	{"this node's disk is slow", "a node gave up its logs for a slow disk"},
	{"removing a log segment", "a segment without a whole entry was removed"},
	{"a damaged log lacks nothing", "a damaged log was mended"},
	{"ignoring a damaged file", "control's file was damaged"},
}

var pathsByMessage = map[string]string{
	"suspicion":     "a voter was asked whether it hears the adjudicator",
	"Ahead":         "requests were sent ahead to the standby",
	"gap":           "a lane had to go back",
	"pastEntries":   "a gap in a log's history was filled",
	"recoveryReply": "a member of a council asked what it may have forgotten",
	"copyReply":     "a bucket was copied between stores",
}

var pathsByReason = []struct{ part, path string }{
	{"loses its vote", "a lost site was demoted"},
	{"take over the rows", "a site repaired the loss of a node"},
	{"only its absent nodes have", "a site copied the rows that it lacked"},
	{"commits are faster", "the adjudicators moved to a better site"},
	{"one adjudicator is faster", "a busy cluster retreated to one adjudicator"},
	{"is contended", "a contended table was gathered"},
	{"was added", "a node was added"},
	{"was removed", "a node was removed"},
	{"have taken over", "new voters took over a running log"},
	{"sealed in vain", "a seal was lifted"},
	{"could not be sealed", "a seal was given up"},
	{"stalled", "an epoch ended because commits had stalled"},
}

func (w *world) reach(path string) { w.reached[path]++ }

func (p *process) noteSent(e *transport.Envelope) {
	if transport.ClassOf(e.Message) == transport.Probe {
		return
	}
	name := nameOf(e.Message)
	if path, rare := pathsByMessage[name]; rare {
		p.reach(path)
	}
	if name == "Sealed" && p.chance(0.1) || name == "recoveryReply" || name == "councilMessage" && p.chance(0.1) {
		p.ambush(p.machine)
	}
}

// count adds up the counters of a process that is ending.
func (p *process) count() {
	p.countWays()
	a, g := &p.cores.Adjudicator.Counters, &p.cores.Gateway.Counters
	p.reached["a rerun fetched rows from a store"] += int(a.Fetches.Load())
	p.reached["a rerun knew from the negative cache that a key was free"] += int(a.KnownAbsent.Load())
	p.reached["rows were read ahead for reruns"] += int(a.RowsReadAhead.Load())
	p.reached["a call was sent back"] += int(a.CallsSentBack.Load())
	p.reached["the table of rows knew a key"] += int(a.Rows.Hits.Load())
	p.reached["the table of rows evicted one"] += int(a.Rows.Evicted.Load())
	p.reached["a row was scanned for the table of rows"] += int(a.Rows.Scanned.Load())
	p.reached["a filter was given the stores' outline"] += int(a.Rows.Outlined.Load())
	p.reached["a table had a filter for absent keys"] += int(a.Rows.Filters.Load())
	p.reached["the copies of a row were compared"] += int(p.cores.Verifier.Counters.Rows.Load())
	if p.board.Comparison.Load().Whole != 0 {
		p.reach("a node knew of a comparison that reached every copy")
	}
	p.reached["a spot check could not be judged"] += int(g.SpotsSkipped.Load())
	p.reached["reruns shared a cached range"] += int(a.CachedRanges.Load())
	p.reached["keys were reserved for a client"] += int(a.Reservations.Load())
	p.reached["a commit waited for a reservation"] += int(a.Delayed.Load())
	p.reached["two clients waited for each other"] += int(a.Deadlocks.Load())
	p.reached["a packet waited for a later turn of the adjudicator"] += int(a.Backlogged.Load())
	p.reached["a transaction let go for an older one"] += int(a.Wounds.Load())
	p.reached["a transaction was sent as a call"] += int(g.Calls.Load())
}

// countEpochs adds up why epochs ended.
func (w *world) countEpochs() {
	for _, e := range w.record.revisions {
		for _, r := range pathsByReason {
			if strings.Contains(e.Reason, r.part) {
				w.reach(r.path)
			}
		}
	}
}

// logTap is the slog.Handler of a process.
type logTap struct{ *process }

func (t logTap) Enabled(context.Context, slog.Level) bool { return true }
func (t logTap) WithAttrs([]slog.Attr) slog.Handler       { return t }
func (t logTap) WithGroup(string) slog.Handler            { return t }

func (t logTap) Handle(_ context.Context, r slog.Record) error {
	for _, l := range pathsByLog {
		if strings.HasPrefix(r.Message, l.prefix) {
			t.ambush(t.machine)
			if l.path != "" {
				t.reach(l.path)
			}
		}
	}
	if strings.HasPrefix(r.Message, "copies of a row differ") && !t.tampered {
		t.fail("copies", "%s has found copies to differ, though nobody has changed one", t.id)
	}
	if strings.HasPrefix(r.Message, "a commit differs") && !t.tampered {
		t.fail("spot checks", "%s has run a commit again, and found it to differ", t.id)
	}
	if r.Message == "the next epoch is offered" {
		t.ambushOffer(t.machine)
	}
	if t.trace != nil {
		line := r.Message
		r.Attrs(func(a slog.Attr) bool { line += " " + a.String(); return true })
		t.tracef("%s: %s", t.id, line)
	}
	return nil
}
