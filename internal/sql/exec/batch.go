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
	// Keys appends those that a row is going to need, which are fetched for a batch together. Without it, all rows are one batch, which may spill.
	Keys func(*Frame, []keys.Key) []keys.Key
}

type batch struct {
	// With no order to go by, a sorter keeps that of its rows.
	sorter
	keys []keys.Key
	size int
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
			if s.Keys == nil {
				b.add(f)
				return true
			}
			b.buffer.add(f)
			// An error in a key is left for the step that needs the key, which may never be reached.
			if f.Tx.Prefetches() {
				_ = f.early(func() { b.keys = s.Keys(f, b.keys) })
			}
			return b.rows < b.size && b.buffer.bytes < f.Shortcuts.BatchBytes || b.pass(f, next)
		})
		return func(f *Frame) bool {
			if f.Flat && s.Keys != nil || !s.Unseen() {
				return fill(f)
			}
			b, more := &batch{sorter: *newSorter(s.Slots, nil), size: f.Shortcuts.FirstBatch}, true
			defer b.close(f)
			f.State[state] = b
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
	f.Prefetch(b.keys)
	more := b.replay(f, next)
	b.reset(f)
	b.keys, b.size, b.passing = b.keys[:0], min(4*b.size, f.Shortcuts.MaxBatch), false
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
