package builtin

import (
	"cmp"
	"encoding/json"
	"strconv"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// The parts of a json are pieces of its text, with their spaces, their order and their repeated keys.

func init() {
	t, text := types.JSON, types.Text
	texts, _ := types.ArrayOf(text)
	for _, form := range []struct {
		arrow, suffix string
		result        typ
		convert       func(string) value
	}{{">", "", t, pieceValue}, {">>", "_text", text, pieceText}} {
		convert := form.convert
		operators.add("-"+form.arrow, form.result, func(d, key value) value { return convert(piecesOf(d.Text()).field(key.Text())) }, t, text)
		operators.add("-"+form.arrow, form.result, func(d, i value) value { return convert(piecesOf(d.Text()).element(i.Int())) }, t, types.Int4)
		operators.add("#"+form.arrow, form.result, func(d, path value) value { return convert(followPieces(d.Text(), path.Array())) }, t, texts)
		functions.add("json_extract_path"+form.suffix, form.result, func(_ Env, args []value) (value, error) {
			return convert(followPieces(args[0].Text(), args[1:])), nil
		}, t, text).repeated()
		functions.add("json_array_elements"+form.suffix, form.result, ofPieces('[', func(p pieces, emit func(value) error) error {
			return emitAll(p.values, convert, emit)
		}), t).Fields = []Field{{"value", form.result}}
		functions.add("json_each"+form.suffix, text, ofPieces('{', func(p pieces, emit func(value) error) error {
			i := -1
			return emitAll(p.keys, func(key string) value {
				i++
				return types.NewArray([]value{types.NewText(key), convert(p.values[i])})
			}, emit)
		}), t).Fields = []Field{{"key", text}, {"value", form.result}}
	}
	functions.add("json_object_keys", text, ofPieces('{', func(p pieces, emit func(value) error) error { return emitAll(p.keys, types.NewText, emit) }), t)
	functions.add("json_array_length", types.Int4, func(_ Env, d value) (value, error) {
		p := piecesOf(d.Text())
		return newInt(len(p.values)), p.need('[')
	}, t)
	functions.add("json_typeof", text, func(d value) value {
		shapes := map[byte]string{'{': "object", '[': "array", '"': "string", 't': "boolean", 'f': "boolean", 'n': "null"}
		return types.NewText(cmp.Or(shapes[strings.TrimSpace(d.Text())[0]], "number"))
	}, t)
}

// pieces are the members of an object or an array. Anything else has none.
type pieces struct {
	opening      byte
	keys, values []string
}

// piecesOf takes valid JSON, so the decoder cannot fail.
func piecesOf(text string) pieces {
	p := pieces{opening: strings.TrimSpace(text)[0]}
	if p.opening != '{' && p.opening != '[' {
		return p
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	for _, err := decoder.Token(); err == nil && decoder.More(); {
		if p.opening == '{' {
			key, _ := decoder.Token()
			p.keys = append(p.keys, withoutZeros(key.(string)))
		}
		var piece json.RawMessage
		err = decoder.Decode(&piece)
		p.values = append(p.values, string(piece))
	}
	return p
}

func (p pieces) need(opening byte) error {
	if p.opening != opening {
		return pgerr.New(codeBadParameter, "the json is not %s", map[byte]string{'{': "an object", '[': "an array"}[opening])
	}
	return nil
}

func ofPieces(opening byte, rows func(p pieces, emit func(value) error) error) rowsCode {
	return func(_ Env, args []value, emit func(value) error) error {
		p := piecesOf(args[0].Text())
		if err := p.need(opening); err != nil {
			return err
		}
		return rows(p, emit)
	}
}

// field returns the last member with a key, or "".
func (p pieces) field(key string) string {
	for i := len(p.keys) - 1; i >= 0; i-- {
		if p.keys[i] == key {
			return p.values[i]
		}
	}
	return ""
}

func (p pieces) element(i int64) string {
	if i < 0 {
		i += int64(len(p.values))
	}
	if p.opening != '[' || i < 0 || i >= int64(len(p.values)) {
		return ""
	}
	return p.values[i]
}

func followPieces(text string, path []value) string {
	text = strings.TrimSpace(text)
	for _, step := range path {
		if text == "" || step.IsNull() {
			return ""
		}
		p := piecesOf(text)
		text = p.field(step.Text())
		if i, err := strconv.ParseInt(step.Text(), 10, 32); err == nil && p.opening == '[' {
			text = p.element(i)
		}
	}
	return text
}

func pieceValue(piece string) value {
	if piece == "" {
		return null
	}
	return types.NewText(piece)
}

// pieceText unquotes a string.
func pieceText(piece string) value {
	var s string
	switch {
	case piece == "null":
		return null
	case strings.HasPrefix(piece, `"`) && json.Unmarshal([]byte(piece), &s) == nil:
		return types.NewText(withoutZeros(s))
	}
	return pieceValue(piece)
}

// withoutZeros replaces what a json may hold as an escape, and no text may.
func withoutZeros(s string) string { return strings.ReplaceAll(s, "\x00", "\uFFFD") }
