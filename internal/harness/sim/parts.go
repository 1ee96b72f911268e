package sim

import (
	"bytes"
	"errors"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// A value has two parts, as a row has columns: its number, and the id of its writer. Every write changes
// the second, and only some the first.
var (
	numberPart, writerPart = keys.Part(0), keys.Part(1)
	useNumber              = &txn.Use{Parts: numberPart, Changed: changedParts}
)

func changedParts(was, is []byte) keys.Parts {
	switch {
	case len(was) != valueLen || len(is) != valueLen:
		return keys.Whole
	case was[valueLen-1] != is[valueLen-1]:
		return writerPart.Union(numberPart)
	}
	return writerPart
}

// visible returns as much of a value as a read may look at.
func visible(use *txn.Use, value []byte) []byte {
	switch {
	case use == nil || value == nil:
		return value
	case use == txn.Existence:
		return []byte{1}
	}
	return value[len(value)-1:]
}

func (x *execution) readParts(key keys.Key, mode txn.ReadMode, use *txn.Use) {
	var value []byte
	if x.err == nil {
		value, x.err = x.tx.GetParts(key, mode, use, txn.Present)
	}
	if x.err == nil {
		x.see(key, visible(use, value))
	}
}

// errOtherAnswer is how a replay beside an adjudicator says that it may not commit.
var errOtherAnswer = errors.New("the answer is not the one that was shown")

// replay makes another attempt at an interactive transaction, which may commit only with the answer shown.
func (p *program) replay(tx rows, shown []byte) (same bool, err error) {
	answer, commit, err := p.run(tx, nil, func() {})
	return err == nil && commit && bytes.Equal(answer, shown), err
}
