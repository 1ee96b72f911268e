package exec

import (
	"strings"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
)

// Batches makes rows ahead of the steps that take them.
type Batches struct {
	// Unseen reports whether nothing in the statement can tell. Unless it does, each row is passed on at once.
	Unseen func() bool
	// Slots must hold all that is read of a row later.
	Slots []int
	// Keys appends those that a row is going to need, which are fetched for a batch together. Without it or Lookups, all rows are one batch, which may spill.
	Keys func(*Frame, []keys.Key) []keys.Key
	// Lookups take the place of Keys. They are Forecastable, and may or may not run for a row.
	Lookups []*Access
}

type batch struct {
	// With no order to go by, a sorter keeps that of its rows.
	sorter
	keys []keys.Key
	size int
	// forecaster is set if there are Lookups.
	forecaster *forecaster
	// passing is set while its rows are being passed on.
	passing bool
}

// Apply passes on the rows of input. A batch's last row is the input's current one, so the input finds its slots as it left them.
func (s Batches) Apply(layout *Layout, input Source) Source {
	state := layout.NewState()
	return func(next Step) Step {
		fill := input(func(f *Frame) bool {
			b, ahead := f.State[state].(*batch)
			if !ahead {
				return next(f)
			}
			switch {
			case s.Lookups != nil && b.size == 1:
				return b.passOne(f, next)
			case s.Lookups != nil:
				b.buffer.add(f)
				b.forecaster.add(f)
			case s.Keys == nil:
				b.add(f)
				return true
			case !f.Tx.Prefetches():
				b.buffer.add(f)
			default:
				b.buffer.add(f)
				// An error in a key is left for the step that needs the key, which may never be reached.
				_ = f.early(func() { b.keys = s.Keys(f, b.keys) })
			}
			return b.rows < b.size && b.buffer.bytes < f.Shortcuts.BatchBytes || b.pass(f, next)
		})
		return func(f *Frame) bool {
			if f.Flat && s.Keys != nil || s.Lookups != nil && f.Tx.Resources() == nil || !s.Unseen() {
				return fill(f)
			}
			b, more := &batch{sorter: *newSorter(s.Slots, nil), size: f.Shortcuts.FirstBatch}, true
			defer b.close(f)
			if f.State[state] = b; s.Lookups != nil {
				b.size, b.forecaster = 1, newForecaster(f, s.Lookups) // The first row shows which of them run.
				defer b.forecaster.drop(f)
			}
			err := f.early(func() { more = fill(f) })
			if b.passing {
				fail.Raise(err)
			}
			// A row's error counts only once the rows before it have gone their way, and more are wanted.
			if more = more && b.pass(f, next); more {
				fail.If(err)
			}
			return more
		}
	}
}

func (b *batch) pass(f *Frame, next Step) bool {
	b.passing = true
	if f.Prefetch(b.keys); b.forecaster != nil {
		b.forecaster.fetch(f)
	}
	rows := b.rows
	more := b.replay(f, next)
	b.reset(f)
	b.keys, b.size, b.passing = b.keys[:0], min(4*b.size, f.Shortcuts.MaxBatch), false
	if b.forecaster != nil {
		b.size = b.forecaster.review(f, rows)
	}
	return more
}

// passOne is pass for the current row, which need not be kept.
func (b *batch) passOne(f *Frame, next Step) bool {
	b.passing = true
	more := next(f)
	b.size, b.passing = b.forecaster.review(f, 1), false
	return more
}

// early returns the error of work that is done ahead of its turn. It raises any that is not the fault of a row's values.
func (f *Frame) early(work func()) error {
	depth := f.depth
	err := fail.Try(work)
	if err == nil {
		return nil
	}
	// These classes are of the transaction, of resources and limits, of the operator, and of bugs.
	if code := string(pgerr.From(err).Code); f.TxErr != nil || strings.Contains("40 53 54 57 58 XX", code[:2]) {
		fail.Raise(err)
	}
	for f.depth > depth {
		f.Pop()
	}
	return err
}

// complete runs the step that fills a state for the rest of the statement. If that fails the state is dropped, since the statement
// may go on after an early error.
func (f *Frame) complete(state int, fill Step) {
	filled := false
	defer func() {
		if !filled {
			f.State[state] = nil
		}
	}()
	fill(f)
	filled = true
}

// FailedRow is the row of a COPY's input that has caused its error.
type FailedRow struct {
	Number int
	// written says that it failed as it was written. It then comes before any that failed as it was read ahead.
	written bool
}

// Blaming notes the number of a row, which a slot has, if the steps after input fail on it.
func Blaming(input Source, slot int, writes bool) Source {
	return func(next Step) Step {
		return input(func(f *Frame) bool {
			row := FailedRow{int(f.Slots[slot].Int()), writes}
			defer func() {
				if row.Number > 0 && !f.FailedRow.written {
					f.FailedRow = row
				}
			}()
			more := next(f)
			row.Number = 0
			return more
		})
	}
}
