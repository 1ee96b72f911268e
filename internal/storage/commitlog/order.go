package commitlog

import (
	"fmt"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
)

// Order checks what an adjudicator puts in its log. Stores apply whatever comes, so a commit that is out of order would change
// snapshots that have been read already.
type Order struct {
	// Last is the timestamp of the last commit, or the closed one of the last entry if that came later.
	Last clock.Timestamp
}

// Add returns an error unless a commit lies above all before it, and can be read back.
func (o *Order) Add(c *Commit) error {
	if c.Timestamp <= o.Last {
		return fmt.Errorf("a commit at %d follows the timestamp %d", c.Timestamp, o.Last)
	}
	for i := range c.Writes {
		if !c.Writes[i].IsWellFormed() {
			return wire.ErrMalformed
		}
	}
	o.Last = c.Timestamp
	return nil
}

// Close returns an error unless an entry can be closed at a timestamp.
func (o *Order) Close(closed clock.Timestamp) error {
	if closed < o.Last {
		return fmt.Errorf("an entry is closed at %d, below the timestamp %d", closed, o.Last)
	}
	o.Last = closed
	return nil
}
