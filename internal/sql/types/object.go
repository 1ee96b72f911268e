package types

import (
	"slices"
	"time"
)

// ObjectOf returns a row as a jsonb object. A json that jsonb cannot hold appears as a string.
func ObjectOf(names []string, types []Type, values []Value, zone *time.Location) Value {
	fields := make(map[string]*Document, len(names))
	for i, name := range names {
		fields[name] = fieldDocument(types[i], values[i], zone)
	}
	return NewJSON(ObjectDocument(fields))
}

var nullDocument = scalarDocument(Null)

func fieldDocument(t Type, v Value, zone *time.Location) *Document {
	if v.IsNull() {
		return nullDocument
	}
	d, err := ToDocument(t, v, zone)
	if err != nil {
		return textDocument(t, v, zone)
	}
	return d
}

func textDocument(t Type, v Value, zone *time.Location) *Document {
	return scalarDocument(NewText(Format(t, v, zone)))
}

// ObjectBuilder makes many objects with the same keys, in UTC. Unlike ObjectOf it is for rows of any size.
//
// A document can take a hundred times the memory of its text, so a row that was stored need not fit in
// memory as one. Once an object has reached the limit of a jsonb, its further fields that have parts
// appear as their text.
type ObjectBuilder struct {
	keys []string
	// places says where in keys each of the names is.
	places   []int
	keyBytes int

	elems []*Document
	bytes int
}

// NewObjectBuilder returns a builder for objects with these keys, which must all differ.
func NewObjectBuilder(names []string) *ObjectBuilder {
	b := &ObjectBuilder{keys: slices.SortedFunc(slices.Values(names), compareKeys), elems: make([]*Document, len(names))}
	for _, name := range names {
		place, _ := slices.BinarySearchFunc(b.keys, name, compareKeys)
		b.places, b.keyBytes = append(b.places, place), b.keyBytes+len(name)
	}
	return b
}

// Set gives the field of the i'th name its value.
func (b *ObjectBuilder) Set(i int, t Type, v Value) {
	var d *Document
	if b.bytes > 4*MaxLen && hasParts(t, v) {
		d = textDocument(t, v, nil)
	} else {
		d = fieldDocument(t, v, nil)
	}
	b.elems[b.places[i]], b.bytes = d, b.bytes+d.size()
}

func hasParts(t Type, v Value) bool {
	return v.kind == KindJSON || v.kind == KindArray || t == JSON && !v.IsNull()
}

// Finish returns the object, all of whose fields must have been set, and begins the next.
func (b *ObjectBuilder) Finish() Value {
	d := ArrayDocument(b.elems)
	d.Shape, d.Keys, d.bytes = JSONObject, b.keys, d.bytes+b.keyBytes
	b.elems, b.bytes = make([]*Document, len(b.keys)), 0
	return NewJSON(d)
}
