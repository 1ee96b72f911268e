package catalog

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"reflect"
	"sync/atomic"
)

// Image is one version of the catalog, with what it takes to make or read the next at the cost of the difference.
//
// Its text has a line for each object, such as a table or a role: the name of its list in Catalog, a space, and its
// JSON. The first line is the JSON of all the rest. Versions share each object whose line they have in common. Without
// that, every change would cost every node the decoding of all objects, while all its transactions wait.
type Image struct {
	Catalog *Catalog
	Digests Digests

	first []byte
	// objects are in the order of their lines.
	objects []*object
	// draft, if not nil, is a copy of Catalog that shares nothing with any Image.
	draft atomic.Pointer[Catalog]
}

// object never changes.
type object struct {
	// value is an element of the list, and so a pointer.
	value reflect.Value
	list  reflect.StructField
	line  string
	sum   [sha256.Size]byte
}

// lists are the fields of Catalog that are slices of pointers.
var lists = func() (found []reflect.StructField) {
	for _, f := range reflect.VisibleFields(reflect.TypeFor[Catalog]()) {
		if f.Type.Kind() == reflect.Slice && f.Type.Elem().Kind() == reflect.Pointer {
			found = append(found, f)
		}
	}
	return found
}()

// NewImage returns the image of a catalog, of which it keeps nothing.
func NewImage(c *Catalog) *Image {
	draft := Clone(c)
	draft.upgrade() // A text is never upgraded when it is read, since its objects are shared.
	return new(Image).Next(draft)
}

// Draft returns a copy of the catalog to edit, and to give to Next. As a rule that is the last change's draft.
func (m *Image) Draft() *Catalog {
	if draft := m.draft.Swap(nil); draft != nil {
		return draft
	}
	return Clone(m.Catalog)
}

// Reuse takes over the draft of an image that has turned out the same as this one.
func (m *Image) Reuse(same *Image) { m.draft.Store(same.draft.Swap(nil)) }

// Next returns the image of an edited draft, which the caller must not use again.
func (m *Image) Next(draft *Catalog) *Image {
	next, rest, known := &Image{objects: make([]*object, 0, len(m.objects)+1)}, *draft, m.finder()
	for _, list := range lists {
		elements := reflect.ValueOf(draft).Elem().FieldByIndex(list.Index)
		for i := range elements.Len() {
			element := elements.Index(i)
			o := known.expected(func(o *object) bool { return o.list.Name == list.Name && same(o.value, element) })
			if o == nil {
				o = mustDecode(known.byLine(fmt.Appendf(nil, "%s %s", list.Name, marshal(element.Interface()))))
				element.Set(copyOf(o.value)) // The edit may have had it point into another version.
			}
			next.objects = append(next.objects, o)
		}
		reflect.ValueOf(&rest).Elem().FieldByIndex(list.Index).SetZero()
	}
	next.first = marshal(&rest)
	next.draft.Store(draft)
	return mustDecode(next, next.assemble())
}

func mustDecode[T any](v T, err error) T {
	if err != nil {
		panic(err) // It has just been encoded.
	}
	return v
}

// parse returns the image of a text, which shares what it can with m.
func (m *Image) parse(text []byte) (*Image, error) {
	first, lines, _ := bytes.Cut(text, []byte("\n"))
	next, known := &Image{first: bytes.Clone(first)}, m.finder()
	for line := range bytes.Lines(lines) {
		line = bytes.TrimSuffix(line, []byte("\n"))
		o := known.expected(func(o *object) bool { return o.line == string(line) })
		if o == nil {
			var err error
			if o, err = known.byLine(line); err != nil {
				return nil, err
			}
		}
		next.objects = append(next.objects, o)
	}
	return next, next.assemble()
}

func (m *Image) assemble() error {
	m.Catalog = new(Catalog)
	if err := json.Unmarshal(m.first, m.Catalog); err != nil {
		return err
	}
	sums := make(map[any][]byte, len(m.objects))
	for _, o := range m.objects {
		list := reflect.ValueOf(m.Catalog).Elem().FieldByIndex(o.list.Index)
		list.Grow(1)
		list.SetLen(list.Len() + 1)
		list.Index(list.Len() - 1).Set(o.value)
		sums[o.value.Interface()] = o.sum[:]
	}
	m.Digests = m.Catalog.digests(sums)
	return nil
}

// Size returns the length of the text.
func (m *Image) Size() int {
	size := len(m.first) + 1
	for _, o := range m.objects {
		size += len(o.line) + 1
	}
	return size
}

func (m *Image) text() []byte {
	text := append(append(make([]byte, 0, m.Size()), m.first...), '\n')
	for _, o := range m.objects {
		text = append(append(text, o.line...), '\n')
	}
	return text
}

// finder looks for the objects of a later version among those of an earlier. Most come in the same order.
type finder struct {
	objects []*object
	// next is the place after that of the last one found.
	next int
	// places has each line's. It is made when an object is not where it was expected.
	places map[string]int
}

func (m *Image) finder() *finder { return &finder{objects: m.objects} }

// expected tries the next object, and the one after in case that has been dropped or changed.
func (f *finder) expected(matches func(*object) bool) *object {
	for i := f.next; i < min(f.next+2, len(f.objects)); i++ {
		if matches(f.objects[i]) {
			f.next = i + 1
			return f.objects[i]
		}
	}
	return nil
}

// byLine returns the object that has a line, or else decodes a new one.
func (f *finder) byLine(line []byte) (*object, error) {
	if f.places == nil {
		f.places = make(map[string]int, len(f.objects))
		for i, o := range f.objects {
			f.places[o.line] = i
		}
	}
	if i, found := f.places[string(line)]; found {
		f.next = i + 1
		return f.objects[i], nil
	}
	name, encoded, _ := bytes.Cut(line, []byte(" "))
	for _, list := range lists {
		if list.Name == string(name) {
			o := &object{value: reflect.New(list.Type.Elem().Elem()), list: list, line: string(line), sum: sha256.Sum256(line)}
			return o, json.Unmarshal(encoded, o.value.Interface())
		}
	}
	return nil, fmt.Errorf("this release knows no objects of the kind %.40q", name)
}
