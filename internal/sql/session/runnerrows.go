package session

import (
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/types"
)

// Row implements engine.Sink.
func (r *runner) Row(values []types.Value) error {
	if r.op.command != moveCommand {
		if err := r.appendRow(values); err != nil {
			return err
		}
	}
	if r.rows++; r.rows != r.op.limit || r.suspend != nil && r.suspend() {
		return nil
	}
	return engine.ErrEnough
}

func (r *runner) appendRow(values []types.Value) error {
	if r.x.Env().ISOIntervals() && !r.op.holdsWhole {
		values = r.restyled(values)
	}
	size := 0
	for _, v := range values {
		size += v.Size()
	}
	if size > largeRow {
		r.largeRow(values, size)
		return r.drain()
	}
	r.x.Spend(valueWork*len(values) + resultWork*size)
	if r.copy != nil {
		out, start := openRecord(r.out, recordCopyData)
		r.out = closeSized(r.copy.AppendRow(out, values, r.x.Env().Zone()), start, 0)
		r.meter().Add(monitor.Counts{Rows: 1, Bytes: len(r.out) - start})
		return r.drain()
	}
	out, start := openRecord(r.out, recordRow)
	for i, v := range values {
		out = append(out, 0)
		if v.IsNull() {
			continue
		}
		out = closeSized(r.appendValue(out, i, v), len(out), 1)
	}
	r.out = closeSized(out, start, 0)
	return r.drain()
}

func (r *runner) appendValue(dst []byte, column int, v types.Value) []byte {
	if r.op.holdsWhole && isHeldWhole(r.columns[column].Type) {
		return appendHeld(dst, v)
	}
	if r.formats.Binary(column) && (!r.op.holdsWhole || !r.columns[column].Type.HasEnum()) { // Labels are kept as text.
		return types.AppendBinary(dst, r.columns[column].Type, v)
	}
	text := types.AppendText(dst, r.columns[column].Type, v, r.x.Env().Zone())
	if encoding := r.op.identity.charset; encoding != nil { // The connection converts it, when it is too late to fail.
		fail.If(encoding.Check(text[len(dst):]))
	}
	return text
}

// restyled returns a row with the intervals that are sent as text in the session's style.
func (r *runner) restyled(values []types.Value) []types.Value {
	values = slices.Clone(values)
	for i, column := range r.columns {
		isBinary := r.formats.Binary(i) || r.copy != nil && r.copy.Binary
		if !isBinary && column.Type.MayHoldInterval() {
			values[i] = types.InISO8601(values[i])
		}
	}
	return values
}

// drain keeps the records that the runner holds within bounds.
func (r *runner) drain() error {
	switch {
	case r.spill != nil && len(r.out) >= r.guesses.from+spillAt && !r.guesses.made:
		records := r.out
		r.out, r.guesses.from, r.guesses.allowed = r.out[:0], 0, false
		if cap(records) > 2*largeRow {
			r.out = nil
		}
		return r.spill(records)
	case len(r.out) > maxAnswer:
		return errAnswerTooLarge
	}
	return nil
}

var errAnswerTooLarge = pgerr.New(pgerr.LimitExceeded,
	"a transaction may hold back %d MiB of results until it is decided; read large results apart from writes, or after BEGIN", maxAnswer>>20)
