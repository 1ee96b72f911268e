package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	locks "tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// templateBytes returns how much of an encoded program is its template, which is the number of cards.
func templateBytes(encoded []byte) int {
	_, n := binary.Uvarint(encoded)
	return n
}

// routine runs the clients' programs as a typed program does: straight on the adjudicator's rows, and with
// the schema's version read only when that may have changed. It implements adjudicator.Routine, and rows.
type routine struct {
	template []byte
	prepared bool
	// version is the value of keys.SchemaVersion while the adjudicator's number for the schema is this one.
	schema  uint64
	version []byte

	source adjudicator.Source
	// log has the writes of the running call in the order made.
	log    []keys.Write
	locked []locks.Lock
	// uses counts the reads and writes of each key, and deltas are as in Commutative.
	uses   map[string]int
	deltas map[string][]byte
}

// workPerStep makes all but the shortest programs costly, so that two of them use up a turn.
const workPerStep = 100 * time.Microsecond

func openRoutine(template []byte) adjudicator.Routine { return &routine{template: template} }

func (r *routine) Program(dst, arguments []byte) []byte {
	return append(append(dst, r.template...), arguments...)
}

func (r *routine) decode(arguments []byte) (p program, ok bool) {
	err := wire.Decode(r.Program(nil, arguments), &p)
	return p, err == nil && !slices.ContainsFunc(p.steps, func(s step) bool { return s.kind == grab || s.kind == lockAs || s.kind == migrate })
}

func (r *routine) Keys(arguments []byte, l *keys.List) {
	p, _ := r.decode(arguments)
	for _, s := range p.steps {
		l.Add(rowKey(cardTable, s.row), nil)
	}
}

func (r *routine) Run(source adjudicator.Source, schema uint64, arguments []byte, allowed time.Duration) *adjudicator.Result {
	p, ok := r.decode(arguments)
	work := time.Duration(len(p.steps)*len(p.steps)) * workPerStep
	switch {
	case !ok:
		return nil
	case work > allowed && allowed < adjudicator.MaxWork:
		return &adjudicator.Result{Ending: adjudicator.OutOfWork, Work: allowed}
	case !r.prepared:
		return &adjudicator.Result{Ending: adjudicator.Unprepared, Prepare: func() { r.prepared = true }}
	case schema != r.schema:
		if r.schema, r.version = 0, bytes.Clone(source.Get(keys.SchemaVersion)); !source.Missed() {
			r.schema = schema
		}
	}
	r.source, r.log, r.locked, r.uses, r.deltas = source, nil, nil, map[string]int{}, map[string][]byte{}
	answer, commit, err := p.run(r, nil, func() {})
	if err != nil || !commit {
		return nil
	}
	result := &adjudicator.Result{Answer: answer, Locked: r.locked, Work: work}
	for i, w := range r.log {
		if delta := r.deltas[string(w.Key)]; delta != nil && r.uses[string(w.Key)] == 2 {
			w.Op, result.Deltas = keys.Update, append(result.Deltas, adjudicator.Delta{Write: len(result.Writes), Code: delta})
			result.Writes = append(result.Writes, w)
			continue
		}
		existed := source.Get(w.Key) != nil
		switch {
		case slices.ContainsFunc(r.log[i+1:], func(later keys.Write) bool { return bytes.Equal(later.Key, w.Key) }), w.Value == nil && !existed:
			continue
		case w.Value != nil && existed:
			w.Op = keys.Update
		case w.Value != nil:
			w.Op = keys.Insert
		}
		result.Writes = append(result.Writes, w)
	}
	return result
}

func (r *routine) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	if r.uses[string(key)]++; mode == txn.ForUpdate {
		r.locked = append(r.locked, locks.Lock{Mode: locks.Exclusive, Key: key})
	}
	for _, w := range slices.Backward(r.log) {
		if bytes.Equal(w.Key, key) {
			return w.Value, nil
		}
	}
	if bytes.Equal(key, keys.SchemaVersion) {
		return r.version, nil
	}
	return r.source.Get(key), nil
}

func (r *routine) GetColumns(key keys.Key, mode txn.ReadMode, _ *txn.Use, _ txn.Command) ([]byte, error) {
	return r.Get(key, mode)
}

// Scan goes through a real call's Tx, which is given the writes so far.
func (r *routine) Scan(span keys.Span, options txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	var tx txn.CallTx
	if err := tx.Begin(r.source, r.schema, nil, adjudicator.MaxWork); err != nil {
		return err
	}
	for _, w := range r.log {
		tx.Put(max(w.Op, keys.Update), w.Key, w.Value)
	}
	return tx.Scan(span, options, func(key keys.Key, value []byte) (bool, error) {
		if options.Mode == txn.ForUpdate {
			r.locked = append(r.locked, locks.Lock{Mode: locks.Exclusive, Key: key})
		}
		return visit(key, value)
	})
}

func (r *routine) Write(op keys.Op, key keys.Key, value []byte) error {
	r.uses[string(key)]++
	r.log = append(r.log, keys.Write{Op: op, Key: key, Value: value})
	return nil
}

func (r *routine) Rely([]keys.Definition)                 {}
func (r *routine) Updated(keys.ColumnMask)                {}
func (r *routine) Commutative(key keys.Key, delta []byte) { r.deltas[string(key)] = delta }
func (r *routine) Savepoint() txn.Savepoint               { return txn.Savepoint(len(r.log)) }
func (r *routine) RollbackTo(point txn.Savepoint)         { r.log = r.log[:point] }
