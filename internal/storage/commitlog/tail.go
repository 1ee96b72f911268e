package commitlog

import (
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

const (
	// tailAge reaches back to the snapshots of the requests that were on their way when a log stopped.
	tailAge   = 400 * time.Millisecond
	tailBytes = 32 << 20
)

// Tail is posted to a lone adjudicator as its epoch begins, or is proposed. It has every commit of the last epoch from above
// After up to Cut, among others.
type Tail struct {
	Epoch      cluster.EpochNumber
	After, Cut clock.Timestamp
	Entries    []Entry
}

// Proposed is posted by control as it puts the next epoch to the council.
type Proposed struct{ Epoch *cluster.Epoch }

// postTail gives this node's adjudicator as much of the last log's end as is here, if it awaits that.
func (l *Logs) postTail(epoch *cluster.Epoch) {
	if epoch.Succeeds(l.board.Self) {
		l.env.Post(actor.Adjudicator, l.tailBefore(epoch))
	}
	l.proposedTail = nil
}

// takeProposed posts the tail early, unless the log's end has yet to get here.
func (l *Logs) takeProposed(m *Proposed) {
	if m.Epoch.Number != l.epoch.Number+1 || !m.Epoch.Succeeds(l.board.Self) {
		return
	}
	if tail := l.tailBefore(m.Epoch); len(tail.Entries) > 0 {
		l.proposedTail = tail
		l.env.Post(actor.Adjudicator, tail)
	}
}

func (l *Logs) tailBefore(epoch *cluster.Epoch) *Tail {
	if read := l.proposedTail; read != nil && read.Epoch == epoch.Number && read.Cut == epoch.Start {
		return read
	}
	tail := &Tail{Epoch: epoch.Number, After: epoch.Start, Cut: epoch.Start}
	if r := l.replica(Name{Epoch: epoch.Number - 1}); r != nil && r.head().after < epoch.Start && epoch.Start <= r.synced() {
		tail.fill(r.head(), epoch.Start)
	}
	return tail
}

func (t *Tail) fill(from *run, cut clock.Timestamp) {
	first, end := from.indexAfter(cut.Add(-tailAge)), from.indexAfter(cut-1)+1
	if from.exceeds(first, end, tailBytes) {
		return
	}
	var entries []Entry
	for next := first; next < end; next = first + uint64(len(entries)) {
		more := from.read(next, end, tailBytes)
		if len(more) == 0 {
			return
		}
		entries = append(entries, more...)
	}
	t.After, t.Entries = from.closedBefore(first), entries
}
