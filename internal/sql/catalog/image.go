package catalog

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"

	"tidewater/internal/sql/fail"
)

// Image is one version of the catalog, with what it takes to make or read the next one cheaply. It never changes.
//
// Its text has a line for each object, such as a table or a role: the name of its list in Catalog, a space, and its
// JSON. The first line is the JSON of all the rest. Versions share each object whose line they have in common, so a
// change encodes, decodes and hashes only the objects that it touches. See journal/catalog-size.md.
type Image struct {
	Catalog *Catalog
	Digests *Digests

	first []byte
	// objects are in the order of their lines.
	objects []*object
}

// object is an element of one of the lists.
type object struct {
	list *list
	// value is a pointer. It has been decoded from the line, so it is the same at every node.
	value reflect.Value
	line  string
	parts []part
}

// list is a field of Catalog that is a slice of pointers.
type list struct {
	reflect.StructField
	element *shape
}

var lists = func() (found []*list) {
	for _, f := range reflect.VisibleFields(reflect.TypeFor[Catalog]()) {
		if f.Type.Kind() == reflect.Slice && f.Type.Elem().Kind() == reflect.Pointer {
			found = append(found, &list{f, shapeOf(f.Type.Elem())})
		}
	}
	return found
}()

func (l *list) in(c *Catalog) reflect.Value { return reflect.ValueOf(c).Elem().FieldByIndex(l.Index) }

// NewImage returns the image of a catalog, of which it keeps nothing.
func NewImage(c *Catalog) *Image { return new(Image).Next(c) }

// Next returns the image of an edited Clone of m's catalog, of which it keeps nothing.
func (m *Image) Next(edited *Catalog) *Image {
	next, rest, known := &Image{objects: make([]*object, 0, len(m.objects)+1)}, *edited, finder{objects: m.objects}
	for _, l := range lists {
		elements := l.in(edited)
		for i := range elements.Len() {
			element := elements.Index(i)
			o := known.expected(func(o *object) bool { return o.list == l && l.element.untouched(o.value, element) })
			if o == nil {
				o = fail.Must(known.byLine(fmt.Appendf(nil, "%s %s", l.Name, marshal(element.Interface()))))
			}
			next.objects = append(next.objects, o)
		}
		l.in(&rest).SetZero()
	}
	next.first = marshal(&rest)
	return fail.Must(next, next.assemble(m))
}

// parse returns the image of a text, which shares what it can with m.
func (m *Image) parse(text []byte) (*Image, error) {
	first, lines, _ := bytes.Cut(text, []byte("\n"))
	next, known := &Image{first: bytes.Clone(first)}, finder{objects: m.objects}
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
	return next, next.assemble(m)
}

// assemble makes the catalog and the digests, given the version whose objects it shares.
func (m *Image) assemble(earlier *Image) error {
	m.Catalog = new(Catalog)
	if err := json.Unmarshal(m.first, m.Catalog); err != nil {
		return err
	}
	for _, o := range m.objects {
		elements := o.list.in(m.Catalog)
		elements.Grow(1)
		elements.SetLen(elements.Len() + 1)
		elements.Index(elements.Len() - 1).Set(o.value)
	}
	from, old := earlier.Digests, earlier.objects
	if from == nil || !maps.Equal(from.schemas, m.Catalog.schemaDigests()) {
		from, old = new(Digests), nil
	}
	m.Digests = from.next(m.Catalog, partsBeyond(old, m.objects), partsBeyond(m.objects, old), byConnection)
	return nil
}

// partsBeyond returns the parts of those objects that are not among some others.
func partsBeyond(objects, others []*object) (parts []part) {
	shared := make(map[*object]bool, len(others))
	for _, o := range others {
		shared[o] = true
	}
	for _, o := range objects {
		if !shared[o] {
			parts = append(parts, o.parts...)
		}
	}
	return parts
}

// Size returns about the length of the catalog's JSON.
func (m *Image) Size() int {
	size := len(m.first)
	for _, o := range m.objects {
		size += len(o.line) - len(o.list.Name)
	}
	return size
}

func (m *Image) appendText(text []byte) []byte {
	text = append(append(text, m.first...), '\n')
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
}

// expected tries the next object, and the one after in case that has been dropped or changed.
func (f *finder) expected(matches func(*object) bool) *object {
	return f.search(min(f.next+2, len(f.objects)), matches)
}

func (f *finder) search(end int, matches func(*object) bool) *object {
	for i := f.next; i < end; i++ {
		if matches(f.objects[i]) {
			f.next = i + 1
			return f.objects[i]
		}
	}
	return nil
}

// byLine returns a later object that has a line, or else decodes a new one.
func (f *finder) byLine(line []byte) (*object, error) {
	if o := f.search(len(f.objects), func(o *object) bool { return o.line == string(line) }); o != nil {
		return o, nil
	}
	name, encoded, _ := bytes.Cut(line, []byte(" "))
	for _, l := range lists {
		if l.Name == string(name) {
			o := &object{list: l, value: reflect.New(l.Type.Elem().Elem()), line: string(line)}
			if err := json.Unmarshal(encoded, o.value.Interface()); err != nil {
				return nil, err
			}
			o.parts = partsOf(o.value.Interface(), encoded)
			return o, nil
		}
	}
	return nil, fmt.Errorf("this release knows no objects of the kind %.40q", name)
}
