package exec

import (
	"bytes"
	"crypto/sha256"

	"tidewater/internal/keys"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// Sieve is a condition that a scan's Tx may test itself. The rows that fail it then need not travel
// with the request, so a transaction that picks a few rows out of many can still be run again beside
// the adjudicator.
type Sieve struct {
	// Passes depends only on the row, on the slots in Inputs, and on what all attempts at a
	// transaction share: its time and its zone.
	Passes Step
	Inputs []int
	// Digest identifies Passes and the table's definition, alike on every node.
	Digest func() [sha256.Size]byte
}

// filter returns what identifies the condition with its present inputs.
func (s *Sieve) filter(f *Frame) []byte {
	// All filters that are compared are one request's, so 128 bits are plenty.
	const size = 16
	digest := s.Digest()
	if len(s.Inputs) > 0 {
		all := append(make([]byte, 0, 128), digest[:]...)
		for _, slot := range s.Inputs {
			all = types.AppendValue(all, f.Slots[slot])
		}
		f.Handle(len(all))
		digest = sha256.Sum256(all)
	}
	return digest[:size]
}

// passes tests the row that is in the access's slots.
func (a *Access) passes(f *Frame) bool { return a.Sieve == nil || a.Sieve.Passes(f) }

// sift scans the table for the rows that pass the sieve.
//
// Not every row that is visited has passed Match: a view adds rows of its own, and a row on which the
// condition fails with an error is let through, to raise it in its turn.
func (a *Access) sift(f *Frame, span keys.Span, opts txn.ScanOptions, next Step) bool {
	// passed is the row that is in the slots, if it has passed.
	var passed storedRow
	test := func(key keys.Key, value []byte) (matches bool, err error) {
		defer fail.Catch(&err)
		a.Table.Decode(f.Slots[a.Row:], a.Want, key, value)
		return a.Sieve.Passes(f), nil
	}
	opts.Filter = a.Sieve.filter(f)
	opts.Match = func(key keys.Key, value []byte) (bool, error) {
		matches, err := test(key, value)
		if passed = (storedRow{}); err != nil {
			return true, f.TxErr
		} else if matches {
			passed = storedRow{key, value}
		}
		return matches, nil
	}
	return f.readSpan(span, opts, func(key keys.Key, value []byte) bool {
		known := bytes.Equal(key, passed.key) && bytes.Equal(value, passed.value)
		if passed = (storedRow{}); known {
			f.Handle(len(value))
			return next(f)
		}
		a.Table.decode(f, a.Row, a.Want, key, value)
		return !a.Sieve.Passes(f) || next(f)
	})
}
