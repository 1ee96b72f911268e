package fused

import (
	"bytes"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// access is what an instruction does with a row, beside coding its fields.
type access struct {
	// mode is Plain unless a read locks.
	mode txn.ReadMode
	// again says that an earlier read has decoded the row.
	again bool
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

// comeTo gives an instruction's site its row.
func (p *Program) comeTo(t *Tx, in *instruction) outcome {
	s := &p.sites[in.site]
	number := p.takeListed(t, s)
	if number == 0 {
		start, hasNull := len(t.bytes), false
		switch t.bytes, hasNull = s.append(t.bytes, &p.registers); {
		case !hasNull:
			number = t.rowOf(t.since(start))
		case in.op != opInsert:
			return absent
		}
	}
	if p.rowAt[in.site%maxSites] = number; number == 0 {
		return unusual
	}
	return done
}

func (p *Program) touchRow(t *Tx, in *instruction) outcome {
	if p.rowAt[in.site%maxSites] == 0 {
		if outcome := p.comeTo(t, in); outcome != done {
			return outcome
		}
	}
	o, number := in.operands, p.rowAt[in.site%maxSites]
	switch in.op {
	case opRead:
		if o.mode != txn.Plain {
			t.lock(number, o.mode)
		}
		switch value := t.get(number); {
		case value == nil:
			return absent
		case !o.again && !p.decode(o, value, &t.slab), len(o.inKey) > 0 && !p.decodeKey(o.inKey, t.key(number).Columns()):
			return unusual
		}
		return done
	case opReadEntry:
		return p.readEntry(t, o, number, in.detail)
	case opUpdate:
		return p.update(t, o, number)
	case opInsert:
		return p.insert(t, o, number)
	}
	return p.moveEntry(t, o, t.key(number))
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
	at := t.ledTo(number, 0)
	if number = 0; at != notListed && bytes.Equal(t.list.Keys[at], rowKey) {
		number = t.addListed(at)
	}
	if number == 0 {
		start := len(t.bytes)
		t.bytes = append(t.bytes, rowKey...)
		number = t.rowOf(t.since(start))
	}
	if p.rowAt[rowSite%maxSites] = number; number == 0 {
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
