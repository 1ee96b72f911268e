package catalog

import (
	"bytes"
	"reflect"
	"slices"
	"sync"
	"unsafe"
)

// Clone returns a copy that shares nothing with v. Every schema change begins with one of the whole catalog.
func Clone[T Catalog | Table](v *T) *T {
	clone := *v
	shapeOf(reflect.TypeFor[T]()).unshare(reflect.ValueOf(&clone).Elem())
	return &clone
}

// shape says where the values of a type have pointers, slices and maps, so that the rest can be copied and compared
// as bytes. The definitions are plain data, with no cycles.
type shape struct {
	kind reflect.Kind
	// elem is that of a pointer, a slice or a map.
	elem *shape
	// deep are the fields of a struct that are not flat, and runs the stretches of bytes between them.
	deep []deepField
	runs []byteRun
}

type deepField struct {
	index int
	*shape
}

type byteRun struct{ start, end uintptr }

var shapes struct {
	sync.Mutex
	of map[reflect.Type]*shape
}

func shapeOf(t reflect.Type) *shape {
	shapes.Lock()
	defer shapes.Unlock()
	if shapes.of == nil {
		shapes.of = map[reflect.Type]*shape{}
	}
	return learnShape(t)
}

func learnShape(t reflect.Type) *shape {
	if s := shapes.of[t]; s != nil {
		return s
	}
	s := &shape{kind: t.Kind()}
	shapes.of[t] = s
	if s.refers() {
		s.elem = learnShape(t.Elem())
		return s
	}
	start := uintptr(0)
	for i := 0; s.kind == reflect.Struct && i < t.NumField(); i++ {
		f := t.Field(i)
		if field := learnShape(f.Type); !field.flat() {
			s.deep, s.runs = append(s.deep, deepField{i, field}), append(s.runs, byteRun{start, f.Offset})
			start = f.Offset + f.Type.Size()
		}
	}
	s.runs = append(s.runs, byteRun{start, t.Size()})
	return s
}

func (s *shape) refers() bool {
	return s.kind == reflect.Pointer || s.kind == reflect.Slice || s.kind == reflect.Map
}

// flat reports whether an assignment makes a copy that shares nothing that can change.
func (s *shape) flat() bool { return !s.refers() && len(s.deep) == 0 }

// unshare replaces all that v points to by copies.
func (s *shape) unshare(v reflect.Value) {
	if s.refers() && v.IsNil() {
		return
	}
	switch s.kind {
	case reflect.Struct:
		for _, f := range s.deep {
			f.unshare(v.Field(f.index))
		}
	case reflect.Pointer:
		v.Set(s.elem.copyOf(v.Elem()).Addr())
	case reflect.Slice:
		v.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, v.Len()), v))
		for i := 0; !s.elem.flat() && i < v.Len(); i++ {
			s.elem.unshare(v.Index(i))
		}
	case reflect.Map:
		copied := reflect.MakeMapWithSize(v.Type(), v.Len())
		for key, elem := range v.Seq2() {
			copied.SetMapIndex(key, s.elem.copyOf(elem))
		}
		v.Set(copied)
	}
}

func (s *shape) copyOf(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	s.unshare(copied)
	return copied
}

// untouched reports whether a clone is still as it was made. It compares strings by their addresses, so it may
// say no to values that are equal, but never yes to ones that differ. Both must be addressable.
func (s *shape) untouched(original, clone reflect.Value) bool {
	if s.refers() && (original.IsNil() || clone.IsNil()) {
		return original.IsNil() == clone.IsNil()
	}
	switch s.kind {
	case reflect.Pointer:
		return s.elem.untouched(original.Elem(), clone.Elem())
	case reflect.Map:
		return reflect.DeepEqual(original.Interface(), clone.Interface())
	case reflect.Slice:
		same := original.Len() == clone.Len()
		for i := 0; same && i < clone.Len(); i++ {
			same = s.elem.untouched(original.Index(i), clone.Index(i))
		}
		return same
	}
	size := s.runs[len(s.runs)-1].end
	a, b := unsafe.Slice((*byte)(unsafe.Pointer(original.UnsafeAddr())), size), unsafe.Slice((*byte)(unsafe.Pointer(clone.UnsafeAddr())), size)
	for _, run := range s.runs {
		if !bytes.Equal(a[run.start:run.end], b[run.start:run.end]) {
			return false
		}
	}
	for _, f := range s.deep {
		if !f.untouched(original.Field(f.index), clone.Field(f.index)) {
			return false
		}
	}
	return true
}

// HasRowsOf reports whether a table is a Clone of another, and surely still has its columns and its key.
func (t *Table) HasRowsOf(original *Table) bool {
	return slices.Equal(t.Key, original.Key) && columnsShape.untouched(reflect.ValueOf(&original.Columns).Elem(), reflect.ValueOf(&t.Columns).Elem())
}

var columnsShape = shapeOf(reflect.TypeFor[[]Column]())
