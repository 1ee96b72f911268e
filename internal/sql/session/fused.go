package session

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/fused"
	"tidewater/internal/sql/types"
	stores "tidewater/internal/storage/store"
)

// A template all of whose flat programs have been fused needs the runner only to compute a value that is not an integer,
// or to read or send one whose type may depend on the session's settings. So the runner is not even begun until then.

// maxFusedOps bounds the programs that are made for one template while all commits wait. More would seldom fit in a fused.Tx.
const maxFusedOps = 32

// fusedTemplate is a flatTemplate's fused programs.
type fusedTemplate struct {
	// ops is nil unless all can be run this way.
	ops []fusedOp
	// only is the opExecute if there is just one.
	only *fusedOp
	// preamble is the length of what comes before the first op's arguments.
	preamble int
	wariness
	fusedCall
	row []types.Value
	// tx is large, so it is made only for a template that has been fused.
	tx *fused.Tx
}

// fusedOp is an opExecute, or else the answer of an opDescribe.
type fusedOp struct {
	flatOp
	fused *fused.Program
	// params are the plan's, and nil unless they are all plain.
	params []types.Type
	// plainRows says that its rows have only plain types, and are sent as usual.
	plainRows bool
	// columns are the plan's, and tags has the records that end its answer with no row, and with one.
	columns []engine.Column
	tags    [2][]byte
}

// fusedCall is the running one.
type fusedCall struct {
	source    rowlessSource
	arguments []byte
	allowed   time.Duration
	// op is the number of the running one.
	op int
	// frame is nil until the runner has been begun.
	frame *exec.Frame
}

// errNotFused ends a fused program's call, which its flat programs can still run.
var errNotFused = errors.New("the call needs more than a fused program can do")

// rowlessSource is for the ordinary code that a fused program calls. That must read no row, since it would not see the program's writes.
type rowlessSource struct{ adjudicator.Source }

func (*rowlessSource) Find(keys.Key, uint64) []byte {
	fail.Raise(errNotFused)
	return nil
}

func (*rowlessSource) Scan(*stores.Scan, []byte) stores.Page {
	fail.Raise(errNotFused)
	return stores.Page{}
}

// fuse follows flatten.
func (t *routine) fuse() {
	f, p := &t.fused, &t.decoder.program
	if f.ops, f.only, f.preamble = nil, nil, timeBytes; p.hasSeed {
		f.preamble += len(p.seed)
	}
	if t.flat.ops == nil || len(t.flat.ops) > maxFusedOps {
		return
	}
	var ops []fusedOp
	for i, flat := range t.flat.ops {
		o, made := &p.ops[i], fusedOp{flatOp: flat}
		if flat.program != nil {
			made.fused, made.params = flat.program.Fused(), plainParams(flat.program.Plan)
			made.plainRows = o.command == "" && !slices.ContainsFunc(flat.program.Columns, func(c engine.Column) bool { return !isPlainType(c.Type) })
			made.columns, made.tags = flat.program.Columns, [2][]byte{appendTag(nil, flat.program.Tag(0)), appendTag(nil, flat.program.Tag(1))}
			if o.limit == 1 {
				made.tags[1] = appendRecord(nil, recordSuspended, "")
			}
		}
		if o.shown != nil || flat.program != nil && made.fused == nil {
			return
		}
		ops = append(ops, made)
	}
	if f.tx == nil {
		f.tx = &fused.Tx{Frame: t.fusedFrame}
	}
	executes := func(o fusedOp) bool { return o.fused != nil }
	first := slices.IndexFunc(ops, executes)
	if f.ops = ops; first >= 0 && !slices.ContainsFunc(ops[first+1:], executes) {
		f.only = &ops[first]
	}
}

// isPlainType reports whether values are read and shown in little time, and in the same way under any settings.
func isPlainType(t types.Type) bool {
	return t.IsInteger() || t == types.Bool || t == types.Text || t == types.UUID || t == types.Void
}

func plainParams(plan *engine.Plan) []types.Type {
	if plan.HasLiterals() || slices.ContainsFunc(plan.Params, func(t types.Type) bool { return !isPlainType(t) }) {
		return nil
	}
	return append([]types.Type{}, plan.Params...)
}

// runFused is runFlat. It returns nil if that is to have the call.
func (t *routine) runFused(source adjudicator.Source, arguments []byte, allowed time.Duration) *adjudicator.Result {
	f := &t.fused
	f.source.Source, f.arguments, f.allowed, f.frame = source, arguments, allowed, nil
	f.tx.Begin(source)
	err := t.runFusedOps()
	var work time.Duration
	if f.frame != nil {
		work, err = t.endRunner(err)
	}
	if f.note(err != nil && !source.Missed(), giveUpWeight, maxGiveUps, restAfterGiveUps); err != nil {
		return nil
	}
	result := f.tx.Result(t.answer)
	if result.Work += work; f.frame != nil {
		t.noteTime(result, allowed, nil)
	}
	return result
}

func (t *routine) runFusedOps() (err error) {
	defer fail.Catch(&err)
	f := &t.fused
	out, rest := poison.Reuse(t.answer), f.arguments[min(f.preamble, len(f.arguments)):]
	for f.op = 0; f.op < len(f.ops); f.op++ {
		o := &f.ops[f.op]
		if o.fused == nil {
			out = append(out, o.shape...)
			continue
		}
		var formats, params []byte
		if formats, params, rest = cutArguments(rest); rest == nil {
			return errNotFused
		}
		if len(formats) > 1 && len(formats) != len(o.program.Columns) || !o.bindPlain(params, &t.runner.slab) {
			t.bindFused(o)
		}
		count, finished := o.fused.Run(f.tx)
		if !finished {
			return errNotFused
		}
		out = t.answerFused(out, o, formats, count)
	}
	if t.answer = out; len(rest) > 0 {
		return errNotFused
	}
	return nil
}

// cutArguments splits an op's from the front of a call's. rest is nil if they are malformed.
func cutArguments(all []byte) (formats, params, rest []byte) {
	if len(all) >= 2 && all[1] < all[0] && all[0] < 0x80 && int(all[0]) < len(all) {
		middle, end := 2+int(all[1]), 1+int(all[0])
		return all[2:middle], all[middle:end], all[end:]
	}
	r := reader{data: all}
	formats, in := arguments(r.bytes()).split()
	if r.short || in.short {
		return nil, nil, nil
	}
	return formats, in.data, r.data
}

// bindPlain sets the parameters, and reports false unless they are all plain, short and well formed.
func (o *fusedOp) bindPlain(in []byte, slab *types.Slab) bool {
	o.fused.Begin()
	for i := 0; ; i++ {
		if in, i = o.bindInts(in, i); i == len(o.params) {
			return o.params != nil && len(in) == 0
		}
		r := reader{data: in}
		v, ok := readShortParam(&r, o.params[i], slab)
		if in = r.data; !ok || !o.fused.Set(i, v) {
			return false
		}
	}
}

// bindInts sets the parameters from one on, as long as they are the usual integers in binary, and returns the number of the next.
func (o *fusedOp) bindInts(in []byte, i int) (rest []byte, next int) {
	const binaryInt8, binaryInt4 = (8+1)<<1 | 1, (4+1)<<1 | 1
	params, program, at := o.params, o.fused, 0
	for ; uint(i) < uint(len(params)) && at+4 < len(in); i++ {
		if header := in[at]; header == binaryInt8 && params[i] == types.Int8 && at+8 < len(in) {
			program.SetInt(i, int64(binary.BigEndian.Uint64(in[at+1:at+1+8])))
			at += 1 + 8
		} else if header == binaryInt4 && params[i] == types.Int4 {
			program.SetInt(i, int64(int32(binary.BigEndian.Uint32(in[at+1:at+1+4]))))
			at += 1 + 4
		} else {
			break
		}
	}
	return in[at:], i
}

func readShortParam(in *reader, t types.Type, slab *types.Slab) (_ types.Value, ok bool) {
	header := in.uvarint()
	if header == 0 {
		return types.Null, !in.short
	}
	data := in.take(header>>1 - 1)
	if in.short || len(data) > maxKeyArgument {
		return types.Null, false
	}
	v, err := slab.Parse(t, data, header&1 != 0, nil)
	return v, err == nil
}

// bindFused sets the parameters as the runner reads them.
func (t *routine) bindFused(o *fusedOp) {
	t.fusedFrame()
	fail.If(t.runner.bindParams(o.program.Plan))
	o.fused.Begin()
	for i, v := range t.runner.params {
		if !o.fused.Set(i, v) {
			fail.Raise(errNotFused)
		}
	}
}

// answerFused appends the records of an op that has finished.
func (t *routine) answerFused(out []byte, o *fusedOp, formats Formats, count int64) []byte {
	row, sent := o.fused.Sent(t.fused.row[:0])
	if t.fused.row = row; o.plainRows && count < int64(len(o.tags)) {
		if sent {
			out = appendPlainRow(out, row, o.columns, formats)
		}
		return append(out, o.tags[count]...)
	}
	t.fusedFrame()
	r := t.runner
	if len(r.out) > 0 { // Those are notices.
		fail.Raise(errNotFused)
	}
	if r.out, r.formats, r.columns, r.rows = out, formats, o.program.Columns, 0; sent {
		if err := r.Row(row); err != engine.ErrEnough {
			fail.If(err)
		}
	}
	r.endResult(o.program.Tag(count))
	out, r.out = r.out, nil
	return out
}

// appendPlainRow is runner.appendRow for plain types.
func appendPlainRow(out []byte, row []types.Value, columns []engine.Column, formats Formats) []byte {
	out, start := openRecord(out, recordRow)
	for i, v := range row {
		switch out = append(out, 0); {
		case v.IsNull():
		case formats.Binary(i):
			out = closeSized(types.AppendBinary(out, columns[i].Type, v), len(out), 1)
		default:
			out = closeSized(types.AppendText(out, columns[i].Type, v, nil), len(out), 1)
		}
	}
	return closeSized(out, start, 0)
}

// fusedFrame makes the runner ready for the running op, and returns a frame of its executor.
func (t *routine) fusedFrame() *exec.Frame {
	f, r, p := &t.fused, t.runner, &t.decoder.program
	if f.frame == nil {
		fail.If(t.load(f.arguments))
		t.flat.tx.Begin(&f.source, f.arguments, f.allowed)
		fail.If(r.begin(&t.flat.tx, p, nil))
		p.draws.beginAttempt(finalAtCommit, true)
		f.frame = r.x.BeginFused()
	}
	r.op = &p.ops[f.op]
	return f.frame
}

// endRunner follows a call that has begun it, and returns its work. It makes sure that the runner has done nothing but compute.
func (t *routine) endRunner(err error) (time.Duration, error) {
	r, tx := t.runner, &t.flat.tx
	r.x.EndFlat(t.flat.last, err != nil)
	result, said := tx.Result(nil, err), r.out
	if r.out = nil; len(r.x.TakeOverrides()) > 0 || result == nil || len(result.Writes)+len(said) > 0 || tx.Pending() != nil || r.needsGateway {
		return 0, errNotFused
	}
	return result.Work, err
}

// listFused is Keys. It reports false, with nothing listed, unless the template has one statement, whose parameters are plain.
func (t *routine) listFused(arguments []byte, l *keys.List) bool {
	f := &t.fused
	if f.only == nil || f.resting > 0 || len(arguments) < f.preamble {
		return false
	}
	if _, params, rest := cutArguments(arguments[f.preamble:]); rest == nil || !f.only.bindPlain(params, &t.runner.slab) {
		return false
	}
	f.only.fused.List(l)
	return true
}
