package sim

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"

	"tidewater/internal/base/budget"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/outline"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/store"
)

// engine is a store.Engine for a few hundred rows. Each batch makes a new copy of them all.
type engine struct {
	// versions begin with the last that was flushed, and end with the newest.
	versions []table
	// corrupt makes every read fail, until the engine is renewed.
	corrupt, renewed bool
	// bad are the keys that cannot be read. scrubbed says that the engine has found that out by itself.
	bad      map[string]bool
	scrubbed bool
	// replacement is nil unless one has been begun.
	replacement *engine
	// remnant is what the last store that was set aside tells.
	remnant cluster.Remnant
}

// table is rows in the order of their keys. It is never changed once its batch is committed.
type table []pair

type pair struct{ key, value []byte }

func (e *engine) newest() table            { return e.versions[len(e.versions)-1] }
func (e *engine) NewBatch() store.Batch    { return &batch{e, slices.Clone(e.newest())} }
func (e *engine) Snapshot() store.Snapshot { return snapshot{e.newest(), e} }
func (e *engine) Close() error             { return nil }

func (e *engine) Damage() error {
	if e.scrubbed {
		return errCorrupt
	}
	return nil
}

// renew goes on with other rows, which are on disk.
func (e *engine) renew(rows table) {
	*e = engine{versions: []table{rows}, renewed: true, remnant: e.remnant}
}

// setAside goes on empty. The checkpoint of what was there stays legible.
func (e *engine) setAside() {
	e.remnant = store.FindRemnant(func(key []byte) []byte {
		value, _ := snapshot{e.newest(), new(engine)}.Get(key)
		return value
	})
	e.renew(nil)
}

func (e *engine) SetBudget(*budget.Budget) {}

func (e *engine) SetShortOfRoom(bool) {}

func (e *engine) SetFormat(wire.Format) {}

func (e *engine) Reclaiming() bool { return false }

func (e *engine) BeginReplacement() (store.Engine, error) {
	e.replacement = &engine{versions: []table{nil}}
	return e.replacement, nil
}

func (e *engine) Replace() error {
	e.renew(e.replacement.newest())
	return nil
}

// rot makes a key unreadable.
func (e *engine) rot(key []byte) {
	if e.bad == nil {
		e.bad = map[string]bool{}
	}
	e.bad[string(key)] = true
}

func (e *engine) Flush() error {
	e.versions = []table{e.newest()}
	return nil
}

// crash loses some of the batches since the last flush. There is no write-ahead log to save them.
func (e *engine) crash(random *rand.Rand) {
	e.versions, e.replacement = []table{oneOf(random, e.versions[0], oneOf(random, e.versions...))}, nil
}

func (t table) search(key []byte) (int, bool) {
	return slices.BinarySearchFunc(t, key, func(p pair, key []byte) int { return bytes.Compare(p.key, key) })
}

func (t table) bounds(start, end []byte) (int, int) {
	i, _ := t.search(start)
	j := i
	for j < len(t) && bytes.Compare(t[j].key, end) < 0 {
		j++
	}
	return i, j
}

type snapshot struct {
	rows   table
	engine *engine
}

var errCorrupt = errors.New("a block fails its checksum")

func (s snapshot) Close() error { return nil }

func (s snapshot) Get(key []byte) ([]byte, error) {
	if s.engine.corrupt || s.engine.bad[string(key)] {
		return nil, errCorrupt
	}
	if i, found := s.rows.search(key); found {
		return bytes.Clone(s.rows[i].value), nil
	}
	return nil, nil
}

func (s snapshot) Iterate(start, end []byte) (store.Iterator, error) {
	if s.engine.corrupt {
		return nil, errCorrupt
	}
	it := &iterator{all: s.rows, bad: s.engine.bad}
	it.SetBounds(start, end)
	return it, nil
}

// Census has few ranges, so that it covers keys that have no row too.
func (s snapshot) Census(of keys.Table, _ int) (census outline.Census, whole bool, err error) {
	const ranges = 8
	if s.engine.corrupt {
		return census, false, errCorrupt
	}
	for _, row := range s.rows {
		if keys.Key(row.key).Table() == of {
			census.Keys++
			census.Add(row.key, ranges)
		}
	}
	return census, true, nil
}

type iterator struct {
	all, rows table
	at        int
	bad       map[string]bool
	err       error
}

func (it *iterator) SetBounds(start, end []byte) {
	i, j := it.all.bounds(start, end)
	it.rows = it.all[i:j]
}

func (it *iterator) seek(at int) bool {
	if it.at = at; at < 0 || at >= len(it.rows) {
		return false
	}
	if it.bad[string(it.Key())] {
		it.err = errCorrupt
	}
	return it.err == nil
}

func (it *iterator) First() bool   { return it.seek(0) }
func (it *iterator) Last() bool    { return it.seek(len(it.rows) - 1) }
func (it *iterator) Next() bool    { return it.seek(it.at + 1) }
func (it *iterator) Prev() bool    { return it.seek(it.at - 1) }
func (it *iterator) Key() []byte   { return it.rows[it.at].key }
func (it *iterator) Value() []byte { return it.rows[it.at].value }
func (it *iterator) Error() error  { return it.err }
func (it *iterator) Close() error  { return it.err }

// batch changes its own copy, which is right because a store has one writer.
type batch struct {
	engine *engine
	rows   table
}

func (b *batch) Set(key, value []byte) {
	i, found := b.rows.search(key)
	if !found {
		b.rows = slices.Insert(b.rows, i, pair{key: bytes.Clone(key)})
	}
	b.rows[i].value = bytes.Clone(value)
}

func (b *batch) Delete(key []byte) { b.DeleteRange(key, append(slices.Clip(key), 0)) }

func (b *batch) DeleteRange(start, end []byte) {
	i, j := b.rows.bounds(start, end)
	b.rows = slices.Delete(b.rows, i, j)
}

func (b *batch) Commit() error {
	b.engine.versions = append(b.engine.versions, b.rows)
	return nil
}
