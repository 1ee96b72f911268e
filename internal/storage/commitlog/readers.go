package commitlog

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// The logs wait for a slot or an archive for readerAges times the retention's age, which by default is a long weekend.
// So one that has been forgotten does not take its room for ever. See journal/replication.md.
const readerAges = 12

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

// keptForReaders returns the timestamp after which slots and the archive need the logs. One that is behind trimmed is past helping.
func (l *Logs) keptForReaders(staged clock.Timestamp) clock.Timestamp {
	readers, last := l.board.Readers.Load(), cluster.Never
	if readers.Unknown {
		return 0
	}
	for _, passed := range readers.Passed {
		if passed >= l.restoring.trimmed && l.age(passed)/readerAges <= l.retained().Age {
			last = min(last, passed)
		}
	}
	if pieces := l.pieceFloor.advance(last, l.board.Store.Load().Frontier, staged); last != cluster.Never {
		return min(last, pieces)
	}
	return cluster.Never
}
