package types

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxPlainJSON is far below every limit on a document.
const maxPlainJSON, maxPlainDepth = 16 << 10, 16

// A part that outlives its document keeps unseen what it shares memory with. So the keys lie in the text only if that has at most
// maxSharedText bytes, and no more than scalarsAtOnce are made together.
const maxSharedText, scalarsAtOnce = 512, 4

// readPlainDocument reads a short jsonb as AppendText or a client's library writes it, with no escapes and only short numbers, several
// times faster than encoding/json does. It returns nil for any other text.
func readPlainDocument(text string) *Document {
	if len(text) > maxPlainJSON || !utf8.ValidString(text) {
		return nil
	}
	r := plainReader{rest: text, sharesKeys: len(text) <= maxSharedText}
	if d := r.document(maxPlainDepth); r.rest == "" {
		return d
	}
	return nil
}

type plainReader struct {
	rest       string
	sharesKeys bool
	scalars    []Document
}

// plainLen returns how many bytes a text begins with that need no escape.
func plainLen(s string) (n int) {
	for n < len(s) && s[n] >= ' ' && s[n] != '"' && s[n] != '\\' {
		n++
	}
	return n
}

func (r *plainReader) acceptByte(c byte) bool {
	found := r.rest != "" && r.rest[0] == c
	if found {
		r.rest = r.rest[1:]
	}
	return found
}

func (r *plainReader) acceptSeparator(c byte) bool {
	found := r.acceptByte(c)
	r.acceptByte(' ')
	return found
}

func (r *plainReader) accept(word string) (found bool) {
	r.rest, found = strings.CutPrefix(r.rest, word)
	return found
}

func (r *plainReader) document(depth int) *Document {
	v, ok := Null, true
	switch {
	case r.acceptByte('{'):
		return r.members(JSONObject, '}', depth)
	case r.acceptByte('['):
		return r.members(JSONArray, ']', depth)
	case strings.HasPrefix(r.rest, `"`):
		v, ok = r.text(false)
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
	if len(r.scalars) == 0 {
		r.scalars = make([]Document, min(scalarsAtOnce, 1+len(r.rest)/3))
	}
	d := &r.scalars[0]
	d.Shape, d.Scalar, r.scalars = shapeOf(v), v, r.scalars[1:]
	return d
}

func (r *plainReader) text(shared bool) (Value, bool) {
	if !r.acceptByte('"') {
		return Null, false
	}
	text := r.rest[:plainLen(r.rest)]
	if r.rest = r.rest[len(text):]; !shared {
		text = strings.Clone(text)
	}
	return NewText(text), r.acceptByte('"')
}

func (r *plainReader) number() (Value, bool) {
	end := 0
	for end < len(r.rest) && r.rest[end] >= '-' && r.rest[end] <= '9' {
		end++
	}
	text := r.rest[:end]
	r.rest = r.rest[end:]
	// JSON's syntax is stricter than SQL's.
	digits := strings.TrimPrefix(text, "-")
	if digits == "" || digits[0] == '.' || text[end-1] == '.' || len(digits) > 1 && digits[0] == '0' && digits[1] != '.' {
		return Null, false
	}
	if v, ok := parseSmall(text); ok || end < smallDigits || end > 2*smallDigits {
		return v, ok
	}
	if id, err := strconv.ParseInt(text, 10, 64); err == nil {
		return NumericOf(id), true
	}
	v, err := parseNumeric(text)
	return v, err == nil
}

func (r *plainReader) members(shape Shape, end byte, depth int) *Document {
	keys, elems, sorted := make([]string, 0, 8), make([]*Document, 0, 8), true
	for !r.acceptByte(end) {
		if depth == 0 || len(elems) > 0 && !r.acceptSeparator(',') {
			return nil
		}
		if shape == JSONObject {
			key, ok := r.text(r.sharesKeys)
			if !ok || !r.acceptSeparator(':') {
				return nil
			}
			sorted = sorted && (len(keys) == 0 || compareKeys(keys[len(keys)-1], key.Text()) < 0)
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
	if !sorted {
		fields := map[string]*Document{}
		for i, key := range keys {
			fields[key] = elems[i]
		}
		return ObjectDocument(fields)
	}
	return sortedObject(slices.Concat(keys), slices.Concat(elems))
}
