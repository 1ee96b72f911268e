package sim

import (
	"bytes"
	"errors"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// A value has two columns: its number, and the id of its writer. Every write changes
// the second, and only some the first.
var (
	numberColumn, writerColumn = keys.Column(0), keys.Column(1)
	useNumber                  = &txn.Use{Columns: numberColumn, Changed: changedColumns}
)

func changedColumns(was, is []byte) keys.ColumnMask {
	switch {
	case len(was) != valueLen || len(is) != valueLen:
		return keys.Whole
	case was[valueLen-1] != is[valueLen-1]:
		return writerColumn.Union(numberColumn)
	}
	return writerColumn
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

func (x *execution) readColumns(key keys.Key, mode txn.ReadMode, use *txn.Use) {
	var value []byte
	if x.err == nil {
		value, x.err = x.tx.GetColumns(key, mode, use, txn.Present)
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
