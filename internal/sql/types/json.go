package types

import (
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/pgerr"
)

// Shape is what a JSON value is. The shapes are in jsonb's sort order.
type Shape uint8

// The shapes.
const (
	JSONNull Shape = iota
	JSONString
	JSONNumber
	JSONBoolean
	JSONArray
	JSONObject
)

// String returns the name that jsonb_typeof gives.
func (s Shape) String() string {
	return [...]string{"null", "string", "number", "boolean", "array", "object"}[s]
}

// maxDepth bounds the recursion of everything that walks a Document.
const maxDepth = 1000

// Document is an immutable jsonb, or a part of one. Documents share their parts.
type Document struct {
	Shape Shape
	// Scalar is the text, numeric or boolean of a scalar.
	Scalar Value
	// Keys are an object's, shortest first and then by their bytes, as PostgreSQL keeps them.
	Keys []string
	// Elems are an array's elements, or the values of Keys.
	Elems []*Document

	// depth and bytes describe the parts, as if none were shared.
	depth, bytes int
}

// scalarDocument returns the document of NULL, a text, a finite numeric or a boolean.
func scalarDocument(v Value) *Document { return &Document{Shape: shapeOf(v), Scalar: v} }

func shapeOf(scalar Value) Shape {
	switch scalar.kind {
	case KindText:
		return JSONString
	case KindNumeric:
		return JSONNumber
	case KindBool:
		return JSONBoolean
	}
	return JSONNull
}

// ArrayDocument returns an array, which keeps elems.
func ArrayDocument(elems []*Document) *Document {
	d := &Document{Shape: JSONArray, Elems: elems}
	for _, elem := range elems {
		d.depth, d.bytes = max(d.depth, elem.depth+1), d.bytes+elem.size()
	}
	return d
}

// ObjectDocument returns an object.
func ObjectDocument(fields map[string]*Document) *Document {
	keys := make([]string, 0, len(fields))
	for key := range fields {
		keys = append(keys, key)
	}
	slices.SortFunc(keys, compareKeys)
	elems := make([]*Document, len(keys))
	for i, key := range keys {
		elems[i] = fields[key]
	}
	return sortedObject(keys, elems)
}

func sortedObject(keys []string, elems []*Document) *Document {
	d := ArrayDocument(elems)
	d.Shape, d.Keys = JSONObject, keys
	for _, key := range keys {
		d.bytes += len(key)
	}
	return d
}

func compareKeys(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b)) }

// Fields returns a new map of an object's fields.
func (d *Document) Fields() map[string]*Document {
	fields := make(map[string]*Document, len(d.Keys))
	for i, key := range d.Keys {
		fields[key] = d.Elems[i]
	}
	return fields
}

// Field returns an object's field, or nil.
func (d *Document) Field(key string) *Document {
	if i, ok := slices.BinarySearchFunc(d.Keys, key, compareKeys); ok {
		return d.Elems[i]
	}
	return nil
}

// With returns an object that differs in one field, or lacks it if that is nil.
func (d *Document) With(key string, field *Document) *Document {
	i, found := slices.BinarySearchFunc(d.Keys, key, compareKeys)
	switch {
	case found && field != nil:
		elems := slices.Clone(d.Elems)
		elems[i] = field
		return sortedObject(d.Keys, elems)
	case found:
		return sortedObject(slices.Concat(d.Keys[:i], d.Keys[i+1:]), slices.Concat(d.Elems[:i], d.Elems[i+1:]))
	case field != nil:
		return sortedObject(slices.Concat(d.Keys[:i], []string{key}, d.Keys[i:]), slices.Concat(d.Elems[:i], []*Document{field}, d.Elems[i:]))
	}
	return d
}

// Merged returns an object with the fields of two. Where both have a key, over's field wins.
func (d *Document) Merged(over *Document) *Document {
	count := len(d.Keys) + len(over.Keys)
	keys, elems, next := make([]string, 0, count), make([]*Document, 0, count), 0
	for i, key := range over.Keys {
		before, found := slices.BinarySearchFunc(d.Keys[next:], key, compareKeys)
		keys, elems = append(append(keys, d.Keys[next:][:before]...), key), append(append(elems, d.Elems[next:][:before]...), over.Elems[i])
		if next += before; found {
			next++
		}
	}
	return sortedObject(append(keys, d.Keys[next:]...), append(elems, d.Elems[next:]...))
}

func (d *Document) identical(other *Document) bool {
	return d == other || d.Shape == other.Shape && Identical(d.Scalar, other.Scalar) &&
		slices.Equal(d.Keys, other.Keys) && slices.EqualFunc(d.Elems, other.Elems, (*Document).identical)
}

func (d *Document) size() int { return int(unsafe.Sizeof(*d)) + d.Scalar.Size() + d.bytes }

// CheckLimits refuses a document that is too deep or too large to be a value.
func (d *Document) CheckLimits() error {
	switch {
	case d.depth > maxDepth:
		return pgerr.New(pgerr.LimitExceeded, "jsonb is nested %d deep, and the limit is %d", d.depth, maxDepth)
	case d.size() > 4*MaxLen:
		return pgerr.New(pgerr.LimitExceeded, "jsonb takes %d bytes of memory, and the limit is %d", d.size(), 4*MaxLen)
	}
	return nil
}

func badJSON(detail string) error {
	err := pgerr.New(codeBadText, "invalid input syntax for type json")
	err.Detail = detail
	return err
}

// unreadJSON tells a text that is too deep for encoding/json from one that is not JSON.
func unreadJSON(err error) error {
	if strings.Contains(err.Error(), "exceeded max depth") {
		return pgerr.New(pgerr.LimitExceeded, "the JSON is nested too deeply; the limit for jsonb is %d", maxDepth)
	}
	return badJSON(err.Error())
}

func checkJSON(s string) error {
	if err := json.Unmarshal([]byte(s), new(json.RawMessage)); err != nil {
		return unreadJSON(err)
	}
	return nil
}

// jsonEscape matches each escape, with a group for those that encoding/json allows and jsonb does not.
var jsonEscape = regexp.MustCompile(`(?i)\\(?:ud[89ab]..\\ud[c-f]..|(u0000)|(ud[89a-f]..)|.)`)

// parseDocument reads a jsonb.
func parseDocument(s string) (*Document, error) {
	if d := readPlainDocument(s); d != nil {
		return d, nil
	}
	if countParts(s)*new(Document).size() > MaxSize {
		return nil, ErrTooLarge
	}
	decoder := json.NewDecoder(strings.NewReader(s))
	decoder.UseNumber()
	var tree any
	if err := decoder.Decode(&tree); err != nil {
		return nil, unreadJSON(err)
	}
	if strings.Trim(s[decoder.InputOffset():], " \t\r\n") != "" {
		return nil, badJSON("Expected end of input.")
	}
	if err := checkEscapes(s); err != nil {
		return nil, err
	}
	d, err := fromTree(tree, new(tally), new(expansion))
	if err != nil {
		return nil, err
	}
	return d, d.CheckLimits()
}

// countParts returns about how many values a text has, before memory is spent on them.
func countParts(s string) (parts int) {
	for i := 0; i < len(s); i++ {
		switch s[i] {
		case '"':
			i = closingQuote(s, i)
		case ',', '[', '{':
			parts++
		}
	}
	return parts
}

// checkEscapes takes valid JSON.
func checkEscapes(s string) error {
	const longest = len(`\ud800\udc00`)
	for at := strings.IndexByte(s, '\\'); at >= 0; at = strings.IndexByte(s, '\\') {
		if s = s[at:]; s[1] != 'u' {
			s = s[2:]
			continue
		}
		escape := jsonEscape.FindStringSubmatch(s[:min(len(s), longest)])
		if escape[1] != "" {
			return pgerr.New("22P05", "unsupported Unicode escape sequence")
		}
		if escape[2] != "" {
			return badJSON("Unicode surrogates must come in pairs.")
		}
		s = s[len(escape[0]):]
	}
	return nil
}

func fromTree(tree any, numbers *tally, expanded *expansion) (d *Document, err error) {
	switch tree := tree.(type) {
	case string:
		return scalarDocument(NewText(tree)), nil
	case bool:
		return scalarDocument(NewBool(tree)), nil
	case json.Number:
		number, err := parseNumeric(string(tree))
		return scalarDocument(number), cmp.Or(err, numbers.add(number.Size()), expanded.add(len(tree), number))
	case []any:
		elems := make([]*Document, len(tree))
		for i, elem := range tree {
			if elems[i], err = fromTree(elem, numbers, expanded); err != nil {
				return nil, err
			}
		}
		return ArrayDocument(elems), nil
	case map[string]any:
		fields := make(map[string]*Document, len(tree))
		for key, elem := range tree {
			if fields[key], err = fromTree(elem, numbers, expanded); err != nil {
				return nil, err
			}
		}
		return ObjectDocument(fields), nil
	}
	return scalarDocument(Null), nil
}

// ToDocument converts any value as to_jsonb does.
func ToDocument(t Type, v Value, zone *time.Location) (d *Document, err error) {
	switch v.kind {
	case KindNull, KindBool:
		return scalarDocument(v), nil
	case KindJSON:
		return v.JSON(), nil
	case KindDate, KindTimestamp:
		return scalarDocument(NewText(string(appendDatetime(nil, t, v.n, zone, true)))), nil
	case KindRow:
		return v.Row().document(zone)
	case KindArray:
		if t.IsAlias() { // from NewNamed
			break
		}
		elems := make([]*Document, len(v.Array()))
		var size tally
		for i, elem := range v.Array() {
			if elems[i], err = ToDocument(t.Elem(), elem, zone); err != nil {
				return nil, err
			}
			if err = size.add(elems[i].size()); err != nil {
				return nil, err
			}
		}
		return ArrayDocument(elems), nil
	}
	if t.IsInteger() {
		return scalarDocument(NumericOf(v.n)), nil
	}
	text := Format(t, v, zone)
	if t == JSON {
		return parseDocument(text)
	}
	if v.kind == KindFloat || v.kind == KindNumeric {
		if number, err := parseNumeric(text); err == nil && number.Numeric().Form == apd.Finite {
			return scalarDocument(number), nil
		}
	}
	return scalarDocument(NewText(text)), nil
}

// AppendText appends the document as PostgreSQL shows it.
func (d *Document) AppendText(dst []byte) []byte { return d.appendText(roomForText(dst, NewJSON(d))) }

func (d *Document) appendText(dst []byte) []byte {
	switch d.Shape {
	case JSONNull:
		return append(dst, "null"...)
	case JSONString:
		return AppendJSONString(dst, d.Scalar.Text())
	case JSONNumber:
		return appendNumericText(dst, d.Scalar)
	case JSONBoolean:
		return append(dst, [...]string{"false", "true"}[d.Scalar.n]...)
	}
	brackets := "[]"
	if d.Shape == JSONObject {
		brackets = "{}"
	}
	dst = append(dst, brackets[0])
	for i, elem := range d.Elems {
		if i > 0 {
			dst = append(dst, ", "...)
		}
		if d.Shape == JSONObject {
			dst = append(AppendJSONString(dst, d.Keys[i]), ": "...)
		}
		dst = elem.appendText(dst)
	}
	return append(dst, brackets[1])
}

// AppendJSONString quotes s with PostgreSQL's escapes, which are fewer than encoding/json's.
func AppendJSONString(dst []byte, s string) []byte {
	plain := plainLen(s)
	dst = append(append(dst, '"'), s[:plain]...)
	for _, c := range []byte(s[plain:]) {
		if c >= ' ' && c != '"' && c != '\\' {
			dst = append(dst, c)
		} else if i := strings.IndexByte("\"\\\b\f\n\r\t", c); i >= 0 {
			dst = append(dst, '\\', `"\bfnrt`[i])
		} else {
			dst = append(dst, '\\', 'u', '0', '0', '0'+c>>4, "0123456789abcdef"[c&15])
		}
	}
	return append(dst, '"')
}

// appendKey keeps PostgreSQL's oddity that an empty array sorts first, but only at the top level.
func (d *Document) appendKey(dst []byte) []byte {
	if d.Shape == JSONArray && len(d.Elems) == 0 {
		return append(dst, keyPresent)
	}
	return d.appendNestedKey(dst)
}

func (d *Document) appendNestedKey(dst []byte) []byte {
	dst = append(dst, keyPresent+1+byte(d.Shape))
	if d.Shape < JSONArray {
		return appendScalarKey(dst, d.Scalar)
	}
	dst = AppendIntKey(dst, int64(len(d.Elems)))
	for i, elem := range d.Elems {
		if d.Shape == JSONObject {
			dst = appendScalarKey(dst, NewText(d.Keys[i]))
		}
		dst = elem.appendNestedKey(dst)
	}
	return dst
}
