package cluster

import "tidewater/internal/base/clock"

// The logs wait for a slot or an archive for readerAges times history_age, which by default is a long weekend.
// So one that has been forgotten does not take its room for ever. See journal/replication.md.
const readerAges = 12

// Readers are those outside the cluster for whom logs are kept, as for a store that is behind: replication slots, and the archive.
type Readers struct {
	// Passed has, for each, the timestamp up to which it needs no commit.
	Passed []clock.Timestamp
	// Unknown says that the node has yet to read the rows that tell.
	Unknown bool
}

// AwaitedAfter returns the timestamp after which the readers that are still waited for need the logs, or Never.
// It goes by rows and settings that all nodes share, and not by what this node has kept or has room for.
func (b *Board) AwaitedAfter() clock.Timestamp {
	readers, frontier := b.Readers.Load(), b.Store.Load().Frontier
	if readers.Unknown {
		return 0
	}
	view, after := b.View.Load(), Never // A view that is loaded after the frontier has its epoch.
	for _, passed := range readers.Passed {
		if passed < after && view.Epoch.Age(passed, frontier)/readerAges <= view.Settings().HistoryAge {
			after = passed
		}
	}
	return after
}

// Expired reports whether the commits just after a timestamp are promised to nobody: they are older than history_age, and no reader
// that is still waited for needs them. Until then some disk may have them, whatever the others have had to trim.
func (b *Board) Expired(after clock.Timestamp) bool {
	frontier, view := b.Store.Load().Frontier, b.View.Load()
	return view.Epoch.Age(after, frontier) > view.Settings().HistoryAge && after < b.AwaitedAfter()
}
