package advisory

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// ErrLost ends the connection of a holder whose locks may have been given to others.
var ErrLost = &pgerr.Error{
	Code:    "57P01",
	Message: "terminating connection because its locks could not be renewed, and may have been given to others",
	Detail:  "Nothing of this connection's commits once another has one of its locks.",
}

// Fence is what lets a holder's transactions commit. The zero value is that of a connection with no locks.
//
// Its rows are absent until it is closed, so it can be checked in a snapshot that is older than the lock.
type Fence struct {
	holder holderID
	// serial counts from 1. It moves on when a transaction's outcome is unknown, so that that one can
	// be shut out, and not those after it.
	serial serial
}

type serial uint64

func (s *serial) Fields(c *wire.Codec) { wire.Int(c, s) }

// Fields implements wire.Value.
func (f *Fence) Fields(c *wire.Codec) {
	f.holder.Fields(c)
	f.serial.Fields(c)
}

// leaseFence returns the fence that all the holders of a lease are behind.
func leaseFence(lease uint64) Fence { return Fence{holderID{lease: lease}, 1} }

// key is of the row that has the highest serial that is shut out.
func (f Fence) key() keys.Key { return keys.Append(nil, keys.FenceTable, wire.Append(nil, &f.holder)) }

// Open reports whether a transaction may commit, and makes it conflict with whatever changes that.
func (f Fence) Open(tx txn.Tx) (bool, error) {
	for _, f := range [...]Fence{leaseFence(f.holder.lease), f} {
		var closed serial
		if _, err := load(tx, f.key(), &closed); err != nil || closed >= f.serial {
			return false, err
		}
	}
	return true, nil
}

func (f Fence) close(tx txn.Tx) error {
	var closed serial
	if _, err := load(tx, f.key(), &closed); err != nil || closed >= f.serial {
		return err
	}
	return save(tx, f.key(), wire.Append(nil, &f.serial))
}
