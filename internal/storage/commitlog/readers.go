package commitlog

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// pieceFloor follows where the pieces begin of the large commits that readers have yet to pass. Those may lie far before any reader.
type pieceFloor struct {
	// after is below the pieces of all those commits. next takes its place once all readers have passed nextFrom.
	after, next, nextFrom clock.Timestamp
}

// advance returns after. staged is below the pieces of the stages that are open at the frontier.
func (f *pieceFloor) advance(lastReader, frontier, staged clock.Timestamp) clock.Timestamp {
	if lastReader >= f.nextFrom {
		f.after, f.next, f.nextFrom = f.next, frontier, frontier
	}
	// A stage may be posted only some time after it has begun.
	f.after, f.next = min(f.after, staged), min(f.next, staged)
	return f.after
}

// keptForReaders returns the timestamp after which slots and the archive need the logs. That this node has trimmed
// past a reader does not end its claim: another site may have what lies between.
func (l *Logs) keptForReaders(staged clock.Timestamp) clock.Timestamp {
	last := l.board.AwaitedAfter()
	if last == 0 {
		return 0
	}
	if pieces := l.pieceFloor.advance(last, l.board.Store.Load().Frontier, staged); last != cluster.Never {
		return min(last, pieces)
	}
	return cluster.Never
}
