package types

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidewater/internal/base/keys"
)

// Place says where one column lies in a stored row or index entry, to a node that has no catalog.
type Place struct {
	part part
	// kinds are those of the part's columns, up to and with this one. A key's may have descends set.
	kinds []byte
	// missing is the value of a field in rows that are older than it.
	missing Value
}

type part byte

const (
	inFields part = iota
	inKey
	// inRowKey is the value of an index entry.
	inRowKey
)

const descends = 0x80

// Place returns the place of a column in the table's rows.
func (c *RowCodec) Place(ordinal int) (p Place, ok bool) {
	for _, f := range c.fields {
		p.kinds = append(p.kinds, byte(f.kind))
		if f.ordinal == ordinal {
			p.missing = f.Missing
			return p, true
		}
	}
	p, ok = c.PlaceInEntry(ordinal)
	p.part = inKey
	return p, ok
}

// PlaceInEntry returns the place that a column of the primary key has in any index's entries.
func (c *RowCodec) PlaceInEntry(ordinal int) (p Place, ok bool) {
	var columns []Type
	for _, f := range c.key {
		columns = append(columns, f.Type)
		if f.ordinal == ordinal {
			p, ok = PlaceInKey(columns, make([]Order, len(columns)))
			break
		}
	}
	p.part = inRowKey
	return p, ok
}

// PlaceInKey returns the place of the last of these leading columns of a key. An array has none, nor
// has what follows one, since a kind is not enough to pass it.
func PlaceInKey(columns []Type, orders []Order) (p Place, ok bool) {
	p.part = inKey
	for i, t := range columns {
		p.kinds = append(p.kinds, byte(t.Kind()))
		if orders[i].Descending {
			p.kinds[i] |= descends
		}
	}
	return p, !slices.ContainsFunc(columns, Type.IsArray)
}

// Work estimates Read's in about nanoseconds, by the most of the row that the column could be.
func (p *Place) Work(key keys.Key, value []byte) int {
	const perColumn = 4
	switch last := Kind(p.kinds[len(p.kinds)-1]); {
	case p.part == inKey:
		return len(p.kinds) * (perColumn + len(key))
	case p.part == inRowKey:
		return len(p.kinds) * (perColumn + len(value))
	case last == KindJSON || last == KindArray:
		return len(p.kinds)*perColumn + 8*len(value) + p.padding(value)
	case last == KindNumeric || last == KindText || last == KindPadded || last == KindBytes:
		return len(p.kinds)*perColumn + len(value)/16 + p.padding(value)
	}
	return len(p.kinds) * perColumn
}

// padding returns the spaces that Read makes of a column among the fields, each of which a comparison goes through.
func (p *Place) padding(value []byte) int {
	last := len(p.kinds) - 1
	if !Kind(p.kinds[last]).MayBePadded() {
		return 0
	}
	count, nulls, src := splitRow(value)
	if last >= count {
		return p.missing.Size()
	}
	for i := 0; i < last && src != nil; i++ {
		if nulls[i/8]&(1<<(i%8)) == 0 {
			_, src = readField(src, Kind(p.kinds[i]), false)
		}
	}
	if src == nil || nulls[last/8]&(1<<(last%8)) != 0 {
		return 0
	}
	return fieldPadding(src, Kind(p.kinds[last]))
}

// MaxFilterPadding bounds the padding of each value in a filter, which is decoded where nothing is metered.
const MaxFilterPadding = 1 << 10

// Read returns a value that equals the column's, unless the row does not fit the place.
func (p *Place) Read(key keys.Key, value []byte) (v Value, ok bool) {
	switch p.part {
	case inFields:
		return p.readFields(value)
	case inRowKey:
		key = value
	}
	if len(key) < keys.HeaderLen {
		return Null, false
	}
	src := key.Columns()
	for _, kind := range p.kinds {
		from := src
		if kind&descends != 0 {
			from = bytes.Clone(src)
			invert(from)
		}
		var rest []byte
		if v, rest = readKey(from, Type{}, Kind(kind&^descends)); rest == nil {
			return Null, false
		}
		src = src[len(src)-len(rest):]
	}
	return v, true
}

func (p *Place) readFields(value []byte) (v Value, ok bool) {
	count, nulls, src := splitRow(value)
	if src != nil && len(p.kinds) > count {
		return p.missing, true
	}
	for i := 0; i < len(p.kinds) && src != nil; i++ {
		v = Null
		if nulls[i/8]&(1<<(i%8)) == 0 {
			v, src = readField(src, Kind(p.kinds[i]), i == len(p.kinds)-1)
		}
	}
	return v, src != nil
}

// Append appends the place's encoding.
func (p *Place) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, byte(p.part)), uint64(len(p.kinds)))
	return AppendValue(append(dst, p.kinds...), p.missing)
}

// DecodePlace reads what Append wrote from the front of src, which it keeps.
func DecodePlace(src []byte) (p Place, rest []byte, err error) {
	if len(src) == 0 || part(src[0]) > inRowKey {
		return p, nil, corrupt("place")
	}
	p.part, src = part(src[0]), src[1:]
	count, n := binary.Uvarint(src)
	if n <= 0 || count == 0 || count > uint64(len(src)-n) {
		return p, nil, corrupt("place")
	}
	p.kinds = src[n:][:count]
	for _, kind := range p.kinds {
		if p.part != inFields {
			kind &^= descends
		}
		if Kind(kind) == KindNull || Kind(kind) > KindArray {
			return p, nil, corrupt("place")
		}
	}
	if Padding(src[n:][count:]) > MaxFilterPadding {
		return p, nil, corrupt("place")
	}
	p.missing, rest, err = DecodeValue(src[n:][count:])
	return p, rest, err
}
