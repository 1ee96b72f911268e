package types

import (
	"strings"
	"sync/atomic"
	"unsafe"

	"tidewater/internal/sql/fail"
)

// A row holds a jsonb as the text that a client is shown. Most statements only pass that on, or read or replace one scalar in it.
// So it stays a text until something needs its Document. See journal/stored-jsonb.md.

// maxSearchedJSON bounds the texts in which a field is looked up, since no lookup is charged for.
const maxSearchedJSON = 1 << 10

// storedJSON is what a jsonb points to if its n is storedMark. Its text is an object's, as AppendText writes it, of at most maxPlainJSON bytes.
type storedJSON struct {
	text string
	// size is about that of the document, whether or not that has been made.
	size     int
	document atomic.Pointer[Document]
}

const storedMark = 1

func (s *storedJSON) value() Value { return Value{kind: KindJSON, p: unsafe.Pointer(s), n: storedMark} }

// stored returns nil for a jsonb that is a Document.
func (v Value) stored() *storedJSON {
	if v.n != storedMark {
		return nil
	}
	return (*storedJSON)(v.pointer(KindJSON))
}

// readStoredJSON is readField for a jsonb of a row.
func readStoredJSON(src []byte) (v Value, rest []byte) {
	body, rest := cutCounted(src)
	if len(body) < len("{}") || len(body) > maxPlainJSON || body[0] != '{' || body[len(body)-1] != '}' {
		return readField(src, KindJSON, true)
	}
	s := &storedJSON{text: string(body)}
	s.size = len(s.text) + (1+countParts(s.text))*new(Document).size()
	return s.value(), rest
}

func (s *storedJSON) parsed() *Document {
	if d := s.document.Load(); d != nil {
		return d
	}
	d, err := parseDocument(s.text)
	if err != nil {
		fail.Raise(corrupt("jsonb"))
	}
	s.document.Store(d)
	return d
}

// find returns where a field's value lies in the text, which is nowhere if there is no such field. It reports false if only the Document can tell.
func (s *storedJSON) find(key string) (start, end int, ok bool) {
	if s == nil || len(s.text) > maxSearchedJSON || len(key) > maxSearchedJSON || plainLen(key) < len(key) {
		return 0, 0, false
	}
	for at := len("{"); at < len(s.text) && s.text[at] == '"'; at = end + len(", ") {
		end = at + memberLen(s.text[at:])
		if rest, found := strings.CutPrefix(s.text[at+1:end], key); found && strings.HasPrefix(rest, `": `) {
			return end - len(rest) + len(`": `), end, true
		}
	}
	return 0, 0, true
}

// memberLen returns the length of the member of an object with which a text begins.
func memberLen(text string) int {
	for i, depth := 0, 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			i = closingQuote(text, i)
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth < 0 {
				return i
			}
		case ',':
			if depth == 0 {
				return i
			}
		}
	}
	return len(text)
}

// closingQuote returns the place of the quote that ends a string, or one past the text.
func closingQuote(text string, opening int) int {
	i := opening + 1
	for ; i < len(text) && text[i] != '"'; i++ {
		if text[i] == '\\' {
			i++
		}
	}
	return i
}

// JSONField is the Field of a jsonb.
func (v Value) JSONField(key string) *Document {
	s := v.stored()
	if start, end, ok := s.find(key); ok && start == end {
		return nil
	} else if ok && s.text[start] != '{' && s.text[start] != '[' {
		if scalar := readPlainDocument(s.text[start:end]); scalar != nil {
			return scalar
		}
	}
	return v.JSON().Field(key)
}

// ReplaceJSONField returns a jsonb with a scalar in place of a field that it has. It reports false unless that can be done in its text.
func (v Value) ReplaceJSONField(key string, scalar *Document) (Value, bool) {
	s := v.stored()
	start, end, ok := s.find(key)
	if !ok || start == end || scalar.Shape >= JSONArray || scalar.size() > maxSearchedJSON {
		return Null, false
	}
	var buf [32]byte
	text := s.text[:start] + string(scalar.appendText(buf[:0])) + s.text[end:]
	return (&storedJSON{text: text, size: s.size + len(text) - len(s.text)}).value(), true
}

func (v Value) jsonSize() int {
	if s := v.stored(); s != nil {
		return s.size
	}
	return v.JSON().size()
}

func (v Value) appendJSON(dst []byte) []byte {
	if s := v.stored(); s != nil {
		return append(dst, s.text...)
	}
	return v.JSON().AppendText(dst)
}

func identicalJSON(a, b Value) bool {
	if x, y := a.stored(), b.stored(); x != nil && y != nil {
		return x.text == y.text
	}
	return a.JSON().identical(b.JSON())
}
