package types

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// maxPlainJSON is far below every limit on a document.
const maxPlainJSON, maxPlainDepth = 1 << 10, 16

// readPlainDocument reads a short jsonb as AppendText has written it, with no escapes and only small numbers, several times faster
// than encoding/json does. It returns nil for any other text.
func readPlainDocument(text string) *Document {
	if len(text) > maxPlainJSON || !utf8.ValidString(text) {
		return nil
	}
	r := plainReader{text}
	if d := r.document(maxPlainDepth); r.rest == "" {
		return d
	}
	return nil
}

type plainReader struct{ rest string }

func (r *plainReader) accept(word string) (found bool) {
	r.rest, found = strings.CutPrefix(r.rest, word)
	return found
}

func (r *plainReader) document(depth int) *Document {
	v, ok := Null, true
	switch {
	case r.accept("{"):
		return r.members(JSONObject, "}", depth)
	case r.accept("["):
		return r.members(JSONArray, "]", depth)
	case strings.HasPrefix(r.rest, `"`):
		v, ok = r.text()
	case r.accept("true"):
		v = NewBool(true)
	case r.accept("false"):
		v = NewBool(false)
	case !r.accept("null"):
		v, ok = r.number()
	}
	if !ok {
		return nil
	}
	return scalarDocument(v)
}

func (r *plainReader) text() (Value, bool) {
	if !r.accept(`"`) {
		return Null, false
	}
	for i := 0; i < len(r.rest) && r.rest[i] >= ' ' && r.rest[i] != '\\'; i++ {
		if text := r.rest[:i]; r.rest[i] == '"' {
			r.rest = r.rest[i+1:]
			return NewText(strings.Clone(text)), true
		}
	}
	return Null, false
}

func (r *plainReader) number() (Value, bool) {
	end := 0
	for end < len(r.rest) && r.rest[end] >= '-' && r.rest[end] <= '9' {
		end++
	}
	v, ok := parseSmall(r.rest[:end])
	var shown [2 * smallDigits]byte
	ok = ok && string(appendNumericText(shown[:0], v)) == r.rest[:end] // JSON's syntax is stricter than SQL's.
	r.rest = r.rest[end:]
	return v, ok
}

func (r *plainReader) members(shape Shape, end string, depth int) *Document {
	keys, elems := make([]string, 0, 8), make([]*Document, 0, 8)
	for !r.accept(end) {
		if depth == 0 || len(elems) > 0 && !r.accept(", ") {
			return nil
		}
		if shape == JSONObject {
			key, ok := r.text()
			if !ok || !r.accept(": ") || len(keys) > 0 && compareKeys(keys[len(keys)-1], key.Text()) >= 0 {
				return nil
			}
			keys = append(keys, key.Text())
		}
		elem := r.document(depth - 1)
		if elems = append(elems, elem); elem == nil {
			return nil
		}
	}
	if shape == JSONArray {
		return ArrayDocument(slices.Concat(elems))
	}
	return sortedObject(slices.Concat(keys), slices.Concat(elems))
}
