package fused

import (
	"bytes"
	"encoding/binary"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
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
	for i, c := range k.columns {
		if r.kind[c.from] == types.KindInt && !c.order.Descending {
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

// access is what an instruction does with a row, beside coding its fields.
type access struct {
	// A site stands for a key. All instructions that make theirs from the same values have the same.
	site uint8
	// mode is Plain unless a read locks.
	mode txn.ReadMode
	// delta is that of an exec.Writer.
	delta []byte
	// owner is the table to whose rows an index's entries lead.
	owner keys.Table
	// unique and nullsEqual are those of an index.
	unique, nullsEqual bool
}

type keyField struct {
	typ types.Type
	to  register
}

// outcome is that of an instruction for a row.
type outcome uint8

const (
	done outcome = iota
	absent
	unusual
)

func (p *Program) touchRow(t *Tx, in *instruction) outcome {
	o := in.operands
	number := p.rowAt[o.site%maxSites]
	if number == 0 {
		start, hasNull := len(t.bytes), false
		if t.bytes, hasNull = o.key.append(t.bytes, &p.registers); hasNull && in.op != opInsert {
			return absent
		}
		if number = t.rowOf(t.since(start)); number == 0 || hasNull {
			return unusual
		}
		p.rowAt[o.site%maxSites] = number
	}
	switch in.op {
	case opRead:
		return p.read(t, o, number)
	case opReadEntry:
		return p.readEntry(t, o, number, in.detail)
	case opUpdate:
		return p.update(t, o, number)
	case opInsert:
		return p.insert(t, o, number)
	}
	return p.moveEntry(t, o, t.row(number).key)
}

func (p *Program) read(t *Tx, o *operands, number uint8) outcome {
	value := t.get(number)
	if o.mode != txn.Plain {
		t.lock(number, o.mode)
	}
	switch {
	case value == nil:
		return absent
	case !p.decode(o, value, &t.slab), len(o.inKey) > 0 && !p.decodeKey(o.inKey, t.row(number).key.Columns()):
		return unusual
	}
	return done
}

// readEntry gives another site the row to which the entry of a unique index leads.
func (p *Program) readEntry(t *Tx, o *operands, number, rowSite uint8) outcome {
	rowKey := keys.Key(t.get(number))
	if rowKey == nil {
		return absent
	}
	if len(rowKey) < keys.HeaderLen || rowKey.Table() != o.owner {
		return unusual
	}
	start := len(t.bytes)
	t.bytes = append(t.bytes, rowKey...)
	if p.rowAt[rowSite%maxSites] = t.rowOf(t.since(start)); p.rowAt[rowSite%maxSites] == 0 {
		return unusual
	}
	return done
}

func (p *Program) update(t *Tx, o *operands, number uint8) outcome {
	value, changed := p.encode(t, o, t.row(number).value)
	if value == nil {
		return unusual
	}
	t.write(number, keys.Update, value, changed).update = &o.access
	return done
}

func (p *Program) insert(t *Tx, o *operands, number uint8) outcome {
	value, _ := p.encode(t, o, nil)
	if t.get(number) != nil || value == nil {
		return unusual
	}
	t.write(number, keys.Insert, value, keys.Whole)
	return done
}

// moveEntry is what an exec.IndexWriter does for the row that has a key.
func (p *Program) moveEntry(t *Tx, o *operands, rowKey keys.Key) outcome {
	old, _ := p.entry(t, o, &o.old, rowKey)
	made, exclusive := p.entry(t, o, &o.entry, rowKey)
	if bytes.Equal(old, made) {
		return done
	}
	if old != nil {
		number := t.rowOf(old)
		if number == 0 {
			return unusual
		}
		t.write(number, keys.Delete, nil, keys.Whole)
	}
	number := t.rowOf(made)
	if number == 0 || exclusive && t.get(number) != nil {
		return unusual
	}
	t.write(number, keys.Insert, rowKey, keys.Whole)
	return done
}

// entry returns an index's entry, and reports whether no other row may have the same.
func (p *Program) entry(t *Tx, o *operands, k *key, rowKey keys.Key) (_ keys.Key, exclusive bool) {
	if k.columns == nil {
		return nil, false
	}
	start, hasNull := len(t.bytes), false
	t.bytes, hasNull = k.append(t.bytes, &p.registers)
	if exclusive = o.unique && (o.nullsEqual || !hasNull); !exclusive {
		t.bytes = append(t.bytes, rowKey.Columns()...)
	}
	return t.since(start), exclusive
}
