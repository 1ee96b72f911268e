package commitlog

import (
	"fmt"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// CheckOrder returns an error unless the commits' timestamps rise, from above the last entry's closed timestamp to at most this one's.
// Stores apply whatever comes, so an entry that breaks this would change snapshots that have been read already.
func (e Entry) CheckOrder(lastClosed clock.Timestamp) error {
	var (
		commit Commit
		write  keys.Write
		count  uint64
	)
	last, c := lastClosed, wire.Decoder(e.Commits())
	for c.More() {
		outer := commit.header(&c)
		for wire.Int(&c, &count); count > 0 && c.Err() == nil; count-- {
			write.Fields(&c)
		}
		if c.Use(outer); c.Err() == nil && commit.Timestamp <= last {
			return fmt.Errorf("a commit at %d follows the timestamp %d", commit.Timestamp, last)
		}
		last = commit.Timestamp
	}
	if c.Err() == nil && e.Closed() < last {
		return fmt.Errorf("an entry is closed at %d, below the timestamp %d", e.Closed(), last)
	}
	return c.Err()
}
