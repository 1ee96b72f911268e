package fused

import (
	"encoding/binary"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
)

// key is how a key is made from registers.
type key struct {
	table   keys.Table
	columns []keyColumn
}

type keyColumn struct {
	from  register
	order types.Order
}

// append reports whether any column is NULL.
func (k *key) append(dst []byte, r *registers) (_ []byte, hasNull bool) {
	start := len(dst)
	dst = binary.BigEndian.AppendUint32(append(dst, 0), uint32(k.table))
	for i := range k.columns {
		if c := &k.columns[i]; r.kind[c.from] == types.KindInt && !c.order.Descending {
			dst = types.AppendIntKey(dst, r.n[c.from])
		} else {
			dst, hasNull = c.order.AppendKey(dst, r.get(c.from)), hasNull || r.kind[c.from] == types.KindNull
		}
		if i == 0 {
			dst[start] = byte(keys.BucketOf(dst[start+keys.HeaderLen:]))
		}
	}
	return dst, hasNull
}

// maxDrafted is how many integers fit in a keys.Draft.
const maxDrafted = 6

// draft is append for a key that has only a few integers, in rising order. It returns the size, which is 0 for any other.
func (k *key) draft(d *keys.Draft, r *registers) (size int) {
	for i := range k.columns {
		switch c := &k.columns[i]; {
		case r.kind[c.from] != types.KindInt || c.order.Descending || i == maxDrafted:
			return 0
		case i == 0:
			size = draftFirst(d, k.table, r.n[c.from])
		default:
			size = draftNext(d, size, r.n[c.from])
		}
	}
	return size
}

// draftFirst begins a key with an integer, and returns its size so far.
func draftFirst(d *keys.Draft, table keys.Table, n int64) (size int) {
	binary.BigEndian.PutUint32(d[1:], uint32(table))
	if uint64(n) > types.MaxShortIntKey {
		column := types.AppendIntKey(d[keys.HeaderLen:keys.HeaderLen], n)
		d[0] = byte(keys.BucketOf(column))
		return keys.HeaderLen + len(column)
	}
	word, size := types.ShortIntKey(uint64(n))
	binary.LittleEndian.PutUint64(d[keys.HeaderLen:], word)
	d[0] = byte(keys.BucketOfShort(word, size))
	return keys.HeaderLen + size
}

func draftNext(d *keys.Draft, at int, n int64) (size int) {
	if uint64(n) > types.MaxShortIntKey {
		return len(types.AppendIntKey(d[:at], n))
	}
	word, size := types.ShortIntKey(uint64(n))
	binary.LittleEndian.PutUint64(d[at&63:], word)
	return at + size
}
