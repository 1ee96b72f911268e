package exec

import (
	"bytes"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// Frozen is the view of a query that is run in parts, between other statements of its transaction. Its owner must
// call Keep before every write of the transaction, whoever makes it.
type Frozen struct {
	view view
	// order has the keys of view.was as they were added.
	order []string
	bytes int
}

// frozenCharge is about the memory of an entry, beside its key and its value.
const frozenCharge = 128

// NewFrozen returns a view of the tables as they are now.
func NewFrozen(present *catalog.Catalog) *Frozen {
	return &Frozen{view: view{frozen: true, catalog: present, was: btreemap.New[string, keys.Write](8, strings.Compare)}}
}

// MayLock comes before any write, if the view's query may lock rows.
func (z *Frozen) MayLock() { z.view.rewrites = &rewrites{id: new(byte), place: map[string]int{}} }

// Keep saves what a write is about to replace.
func (z *Frozen) Keep(tx txn.Tx, op keys.Op, key keys.Key) (err error) {
	if key.Table() < keys.FirstUserTable {
		return nil
	}
	name := unbucketed(key)
	if w := z.view.rewrites; w != nil && w.add(tx, name) {
		z.bytes += 2*frozenCharge + len(name)
	}
	if z.view.was.Has(name) {
		return nil
	}
	old := keys.Write{Key: bytes.Clone(key)}
	if op != keys.Insert {
		if old.Value, err = tx.Get(key, txn.Plain); err != nil {
			return err
		}
	}
	z.view.was.ReplaceOrInsert(name, old)
	z.order, z.bytes = append(z.order, name), z.bytes+frozenCharge+2*len(key)+len(old.Value)
	return nil
}

// Bytes returns the memory that the view keeps.
func (z *Frozen) Bytes() int { return z.bytes }

// Mark returns a function that forgets what is kept from now on. It is for writes that are taken back together
// with their reads, after which the snapshot may move.
func (z *Frozen) Mark() (back func()) {
	count, bytes := len(z.order), z.bytes
	return func() {
		for _, name := range z.order[count:] {
			z.view.was.Delete(name)
		}
		z.order, z.bytes = z.order[:count], bytes
	}
}

// LookThrough makes the frame's statement read through a view, unless that is nil.
func (f *Frame) LookThrough(z *Frozen) {
	if z != nil {
		f.view = &z.view
	}
}
