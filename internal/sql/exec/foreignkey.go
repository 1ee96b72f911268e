package exec

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// A foreign key takes no locks. A child's writer reads that the parent exists, a parent's writer reads
// that no child does, and both reads are checked at both levels of isolation. So of two that overlap,
// at whatever sites, the later to commit finds its read overtaken by the other's write.

// Parent finds the row to which a foreign key leads, by a primary key or a unique index.
type Parent struct {
	ID     keys.Table
	Router *Router
	Orders []types.Order
	// Columns has, for each column of that key or index, its place among the foreign key's values.
	Columns []int
}

// AppendKey appends the key that a parent with these values has. It returns nil if no partition would have that.
func (p *Parent) AppendKey(r *Run, dst []byte, values []types.Value) keys.Key {
	var few [4]types.Value
	ordered := few[:0]
	for _, i := range p.Columns {
		ordered = append(ordered, values[i])
	}
	return p.Router.appendKey(r, dst, p.ID, p.Orders, ordered)
}

// Exists reports whether there is a parent with these values.
func (p *Parent) Exists(f *Frame, values []types.Value) bool {
	f.key = p.AppendKey(f.Run, f.key[:0], values)
	f.Handle(len(f.key))
	return f.key != nil && f.Exists(f.key)
}

// Guarding runs a step with all its reads checked at both levels of isolation.
func Guarding(f *Frame, step Step) bool {
	plain := f.Tx
	if _, already := plain.(guardingTx); !already {
		f.Tx = guardingTx{plain}
		defer func() { f.Tx = plain }()
	}
	return step(f)
}

type guardingTx struct{ txn.Tx }

func guarded(mode txn.ReadMode) txn.ReadMode {
	if mode == txn.Plain {
		return txn.Guard
	}
	return mode
}

// Get implements txn.Tx.
func (t guardingTx) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	return t.Tx.Get(key, guarded(mode))
}

// GetColumns implements txn.Tx.
func (t guardingTx) GetColumns(key keys.Key, mode txn.ReadMode, use *txn.Use, asOf txn.Command) ([]byte, error) {
	return t.Tx.GetColumns(key, guarded(mode), use, asOf)
}

// Scan implements txn.Tx.
func (t guardingTx) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	opts.Mode = guarded(opts.Mode)
	return t.Tx.Scan(span, opts, visit)
}
