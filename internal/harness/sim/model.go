package sim

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// model is the database as the one order makes it: every version of every row, on one machine.
type model struct {
	// order is the commits that exist, by timestamp.
	order []accepted
	// versions has each key's, oldest first, and keys each table's in the order of their columns.
	versions map[string][]version
	keys     map[keys.Table][]keys.Key
}

type version struct {
	at    clock.Timestamp
	value []byte
}

func newModel(r *record) *model {
	m := &model{versions: map[string][]version{}, keys: map[keys.Table][]keys.Key{}}
	for _, c := range r.accepted {
		if c.Timestamp <= r.cut(c.epoch) {
			m.order = append(m.order, c)
		}
	}
	slices.SortStableFunc(m.order, func(a, b accepted) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	for _, c := range m.order {
		for _, w := range c.Writes {
			if m.versions[string(w.Key)] == nil {
				m.keys[w.Key.Table()] = append(m.keys[w.Key.Table()], w.Key)
			}
			m.versions[string(w.Key)] = append(m.versions[string(w.Key)], version{c.Timestamp, w.Value})
		}
	}
	for _, list := range m.keys {
		slices.SortFunc(list, compareColumns)
	}
	return m
}

func compareColumns(a, b keys.Key) int { return bytes.Compare(a.Columns(), b.Columns()) }

func (m *model) get(key keys.Key, at clock.Timestamp) version {
	versions := m.versions[string(key)]
	if i := sort.Search(len(versions), func(i int) bool { return versions[i].at > at }); i > 0 {
		return versions[i-1]
	}
	return version{}
}

// versionsBetween returns a key's versions that lie strictly between two timestamps.
func (m *model) versionsBetween(key keys.Key, after, before clock.Timestamp) []version {
	versions := m.versions[string(key)]
	versions = versions[sort.Search(len(versions), func(i int) bool { return versions[i].at > after }):]
	return versions[:sort.Search(len(versions), func(i int) bool { return versions[i].at >= before })]
}

// upTo returns the commits at or below a timestamp.
func (m *model) upTo(at clock.Timestamp) []accepted {
	return m.order[:sort.Search(len(m.order), func(i int) bool { return m.order[i].Timestamp > at })]
}

// replay is a program's run on the model, alone, at one timestamp.
type replay struct {
	*model
	at clock.Timestamp
	// log has its writes in the order made.
	log []keys.Write
	// read are the rows that it read, or that ever lay in a span that it read, and guarded those of
	// them that are checked at every level.
	read, guarded []used
	// passed are the rows that a filter left out, which must not have come to match it.
	passed []passed

	answer []byte
	commit bool
}

// used is a read of a row, or of some columns of it.
type used struct {
	key keys.Key
	use *txn.Use
}

type passed struct {
	key     keys.Key
	match   txn.Match
	guarded bool
}

func (m *model) replay(p *program, at clock.Timestamp) *replay {
	r := &replay{model: m, at: at}
	r.answer, r.commit, _ = p.run(r, nil, func() {})
	return r
}

func (r *replay) value(key keys.Key) []byte {
	for _, w := range slices.Backward(r.log) {
		if bytes.Equal(w.Key, key) {
			return w.Value
		}
	}
	return r.get(key, r.at).value
}

// writes returns the net effect on each key that has one.
func (r *replay) writes() map[string][]byte {
	net := map[string][]byte{}
	for _, w := range r.log {
		net[string(w.Key)] = w.Value
		if !r.commit || w.Value == nil && r.get(w.Key, r.at).value == nil {
			delete(net, string(w.Key))
		}
	}
	return net
}

func (r *replay) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	return r.GetColumns(key, mode, nil, txn.Present)
}

func (r *replay) GetColumns(key keys.Key, mode txn.ReadMode, use *txn.Use, _ txn.Command) ([]byte, error) {
	if mode == txn.ForUpdate {
		use = nil
	}
	if r.read = append(r.read, used{key, use}); mode == txn.ForKeyShare {
		use = txn.Existence
	}
	if mode != txn.Plain {
		r.guarded = append(r.guarded, used{key, use})
	}
	return r.value(key), nil
}

func (r *replay) Scan(span keys.Span, options txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	all := slices.Clone(r.keys[span.Table])
	for _, w := range r.log {
		all = append(all, w.Key)
	}
	all = slices.DeleteFunc(all, func(key keys.Key) bool { return !span.Contains(key) })
	slices.SortFunc(all, compareColumns)
	all = slices.CompactFunc(all, slices.Equal)
	if options.Reverse {
		slices.Reverse(all)
	}
	for _, key := range all {
		mode := options.Mode
		if value := r.value(key); options.Match != nil && (value == nil || !options.Match(key, value)) {
			if old := r.get(key, r.at).value; old == nil || !options.Match(key, old) {
				r.passed = append(r.passed, passed{key, options.Match, mode == txn.Guard})
			}
			continue
		}
		if mode == txn.ForUpdate && r.value(key) == nil {
			mode = txn.Plain
		}
		if value, _ := r.GetColumns(key, mode, options.Use, txn.Present); value != nil {
			if more, err := visit(key, value); !more {
				return err
			}
		}
	}
	return nil
}

func (r *replay) Write(op keys.Op, key keys.Key, value []byte) error {
	r.log = append(r.log, keys.Write{Op: op, Key: key, Value: value})
	return nil
}

// Rely does nothing: a replay counts its Unchecked reads as guarded, which comes to the same.
func (r *replay) Rely([]keys.Definition) {}

// The model's programs use no sequences, and no clock.
func (r *replay) MayCount() bool                               { return false }
func (r *replay) WriteCounter(keys.Op, keys.Key, []byte) error { return nil }
func (r *replay) Snapshot() clock.Timestamp                    { return r.at }
func (r *replay) UsedClaim(clock.Timestamp)                    {}
func (r *replay) Clock(int64) int64                            { return 0 }

func (r *replay) Updated(keys.ColumnMask)        {}
func (r *replay) Padded(int) error               { return nil }
func (r *replay) Commutative(keys.Key, []byte)   {}
func (r *replay) Savepoint() txn.Savepoint       { return txn.Savepoint(len(r.log)) }
func (r *replay) RollbackTo(point txn.Savepoint) { r.log = r.log[:point] }
