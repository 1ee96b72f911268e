package advisory

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// ErrLost ends the connection of a holder whose locks may have been given to others.
var ErrLost = &pgerr.Error{
	Code:    pgerr.CannotServe,
	Message: "terminating connection because its node was cut off for so long that its locks may have been given to others",
	Detail:  "Nothing of this connection's commits once another has one of its locks.",
}

// Token is a fencing token: it is what lets a holder's transactions commit. The zero value is that of a connection with no locks.
//
// Its rows are absent until it is revoked, so it can be checked in a snapshot that is older than the lock.
type Token struct {
	holder holderID
	// serial counts from 1. It moves on when a transaction's outcome is unknown, so that that one can
	// be shut out, and not those after it.
	serial serial
}

type serial uint64

func (s *serial) Fields(c *wire.Codec) { wire.Int(c, s) }

// Fields implements wire.Value.
func (f *Token) Fields(c *wire.Codec) {
	f.holder.Fields(c)
	f.serial.Fields(c)
}

// leaseToken returns the token that all the holders of a lease share.
func leaseToken(lease uint64) Token { return Token{holderID{lease: lease}, 1} }

// key is of the row that has the highest serial that is shut out.
func (f Token) key() keys.Key {
	return keys.Append(nil, keys.RevokedTable, wire.Append(nil, &f.holder))
}

// Valid reports whether a transaction may commit, and makes it conflict with whatever changes that.
func (f Token) Valid(tx txn.Tx) (bool, error) {
	for _, f := range [...]Token{leaseToken(f.holder.lease), f} {
		var closed serial
		if _, err := load(tx, f.key(), &closed); err != nil || closed >= f.serial {
			return false, err
		}
	}
	return true, nil
}

func (f Token) revoke(tx txn.Tx) error {
	var closed serial
	if _, err := load(tx, f.key(), &closed); err != nil || closed >= f.serial {
		return err
	}
	return save(tx, f.key(), wire.Append(nil, &f.serial))
}
