package txntest

import (
	"bytes"
	"math"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
	"tidewater/internal/txn"
)

// Source is a transaction's snapshot as the adjudicator.Source of calls. It misses no row, and no row is locked.
type Source struct{ Tx txn.Tx }

// Get implements adjudicator.Source.
func (s Source) Get(key keys.Key) []byte {
	value, err := s.Tx.Get(key, txn.Plain)
	if err != nil {
		panic(err)
	}
	return value
}

// These implement adjudicator.Source.
func (s Source) Peek(key keys.Key) []byte           { return s.Get(key) }
func (s Source) Find(key keys.Key, _ uint64) []byte { return s.Get(key) }
func (s Source) Clock(began int64) int64            { return s.Tx.Clock(began) }
func (Source) Missed() bool                         { return false }
func (Source) Taken(lock.Lock) bool                 { return false }
func (Source) Rely(keys.Definition)                 {}

// Scan implements adjudicator.Source.
func (s Source) Scan(q *store.Scan, _ []byte) (page store.Page) {
	err := s.Tx.Scan(q.Span, txn.ScanOptions{Reverse: q.Reverse}, func(key keys.Key, value []byte) (bool, error) {
		if page.More = len(page.Rows) == q.Limit; page.More {
			page.Edge = q.EdgeAfter(page.Rows[q.Limit-1].Key)
		} else {
			page.Rows = append(page.Rows, recent.Row{Key: key, Value: value})
		}
		return !page.More, nil
	})
	if err != nil {
		panic(err)
	}
	return page
}

// FlatRuns counts the programs that Options.Routines has decided.
func (db *Database) FlatRuns() int64 { return db.flatRuns.Load() }

// runFlat makes the writes of a call's flat program, and reports whether it had one that finished. A routine needs one plain run before that.
func (db *Database) runFlat(tx txn.Tx, program []byte) (answer []byte, ok bool) {
	if db.opts.Routines == nil {
		return nil, false
	}
	routine, arguments := db.opts.Routines(program)
	if routine == nil {
		return nil, false
	}
	var result *adjudicator.Result
	for runs := 0; runs < 2; {
		switch result = routine.Run(Source{tx}, 1, arguments, math.MaxInt32); {
		case result != nil && result.Ending == adjudicator.Unprepared:
			result.Prepare()
		case result == nil || result.Ending != adjudicator.Finished:
			return nil, false
		default:
			runs++
		}
	}
	if !result.Flat {
		return nil, false
	}
	for _, w := range result.Writes {
		write := tx.Write
		if w.Key.Table().Counts() {
			write = tx.WriteCounter
		}
		if err := write(w.Op, w.Key, w.Value); err != nil {
			panic(err)
		}
	}
	db.flatRuns.Add(1)
	return bytes.Clone(result.Answer), true
}
