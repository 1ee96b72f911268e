package types

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
)

// MapArray returns the array of f of each element. NULL elements stay NULL.
func MapArray(array Value, f func(Value) (Value, error)) (Value, error) {
	elems := slices.Clone(array.Array())
	var size tally
	var expanded expansion
	for i, elem := range elems {
		if elem.IsNull() {
			continue
		}
		var err error
		if elems[i], err = f(elem); err != nil {
			return Null, err
		}
		if err = cmp.Or(size.add(elems[i].Size()), expanded.add(elem.Size(), elems[i])); err != nil {
			return Null, err
		}
	}
	return NewArray(elems).NumberedLike(array), nil
}

func unusualArray() error {
	return pgerr.New(pgerr.NotSupported, "multidimensional arrays and arrays that begin neither at 0 nor at 1 are not supported")
}

func appendArray(dst []byte, elemType Type, elems []Value, zone *time.Location) []byte {
	dst = append(roomForText(dst, NewArray(elems)), '{')
	var text []byte
	for i, elem := range elems {
		if i > 0 {
			dst = append(dst, ',')
		}
		if elem.IsNull() {
			dst = append(dst, "NULL"...)
			continue
		}
		text = AppendText(text[:0], elemType, elem, zone)
		if len(text) > 0 && !bytes.ContainsAny(text, `{},"\`+spaces) && !bytes.EqualFold(text, []byte("null")) {
			dst = append(dst, text...)
			continue
		}
		dst = append(dst, '"')
		for _, c := range text {
			if c == '"' || c == '\\' {
				dst = append(dst, '\\')
			}
			dst = append(dst, c)
		}
		dst = append(dst, '"')
	}
	return append(dst, '}')
}

func appendVector(dst []byte, elems []Value) []byte {
	list := appendArray(nil, Int2, elems, nil)
	return append(dst, bytes.ReplaceAll(list[1:len(list)-1], []byte(","), []byte(" "))...)
}

// arrayBounds matches what may come before the elements of an array of one dimension.
var arrayBounds = regexp.MustCompile(`^\s*\[(?:([-+]?\d{1,9}):)?([-+]?\d{1,9})\]\s*=`)

func malformedArray(s string) error {
	return pgerr.New(codeBadText, `malformed array literal: "%s"`, s)
}

func (z Zones) parseArray(elemType Type, s string, zone *time.Location) (Value, error) {
	var bounds []string
	if !strings.HasPrefix(s, "{") {
		bounds = arrayBounds.FindStringSubmatch(s)
	}
	if bounds == nil {
		return z.parseElements(elemType, s, zone)
	}
	first, _ := strconv.Atoi(cmp.Or(bounds[1], "1"))
	last, _ := strconv.Atoi(bounds[2])
	if last < first {
		return Null, pgerr.New("2202E", "upper bound cannot be less than lower bound")
	}
	array, err := z.parseElements(elemType, s[len(bounds[0]):], zone)
	switch {
	case err != nil:
		return Null, err
	case len(array.Array()) != last-first+1:
		return Null, malformedArray(s)
	}
	return beginningAt(first, array)
}

func beginningAt(first int, array Value) (Value, error) {
	switch {
	case first == 0:
		return array.FromZero(), nil
	case first == 1, len(array.Array()) == 0:
		return array, nil
	}
	return Null, unusualArray()
}

func (z Zones) parseElements(elemType Type, s string, zone *time.Location) (Value, error) {
	malformed := func() (Value, error) { return Null, malformedArray(s) }
	rest, opened := strings.CutPrefix(strings.Trim(s, spaces), "{")
	rest = strings.TrimLeft(rest, spaces)
	switch {
	case opened && strings.HasPrefix(rest, "{"), !opened && strings.HasPrefix(rest, "[") && strings.Contains(rest, "]="):
		return Null, unusualArray()
	case !opened:
		return malformed()
	case rest == "}":
		return NewArray(nil), nil
	}
	texts := make([]Value, 0, min(1+strings.Count(rest, ","), 256))
	var size tally
	for {
		text, after, ok := cutElement(rest)
		texts = append(texts, text)
		if err := size.add(text.Size()); err != nil {
			return Null, err
		}
		if ok && after == "}" {
			break
		}
		if !ok || !strings.HasPrefix(after, ",") {
			return malformed()
		}
		rest = strings.TrimLeft(after[1:], spaces)
	}
	return MapArray(NewArray(texts), func(text Value) (Value, error) { return z.parseText(elemType, text.Text(), zone) })
}

// cutElement reads one element of an array literal, quoted or bare, and the spaces after it.
func cutElement(s string) (text Value, rest string, ok bool) {
	s, quoted := strings.CutPrefix(s, `"`)
	b := make([]byte, 0, 64)
	significant, escaped := 0, false
	for i := 0; i < len(s); i++ {
		switch c := s[i]; {
		case c == '\\' && i+1 < len(s):
			i++
			b = append(b, s[i])
			significant, escaped = len(b), true
		case quoted && c == '"':
			return NewText(string(b)), strings.TrimLeft(s[i+1:], spaces), true
		case !quoted && strings.IndexByte(`,{}"`, c) >= 0:
			word := string(b[:significant])
			if !escaped && strings.EqualFold(word, "null") {
				return Null, s[i:], true
			}
			return NewText(word), s[i:], word != ""
		default:
			b = append(b, c)
			if strings.IndexByte(spaces, c) < 0 {
				significant = len(b)
			}
		}
	}
	return Null, "", false
}

func appendArrayBinary(dst []byte, elemType Type, array Value) []byte {
	elems := array.Array()
	dst = network.AppendUint32(dst, uint32(min(1, len(elems))))
	dst = network.AppendUint32(dst, uint32(NewBool(slices.ContainsFunc(elems, Value.IsNull)).n))
	dst = network.AppendUint32(dst, elemType.OID)
	if len(elems) > 0 {
		dst = network.AppendUint32(network.AppendUint32(dst, uint32(len(elems))), uint32(array.FirstSubscript()))
	}
	for _, elem := range elems {
		dst = append(dst, 0xff, 0xff, 0xff, 0xff)
		if start := len(dst); !elem.IsNull() {
			dst = AppendBinary(dst, elemType, elem)
			network.PutUint32(dst[start-4:], uint32(len(dst)-start))
		}
	}
	return dst
}

func parseArrayBinary(t Type, b []byte) (Value, error) {
	if len(b) < 12 {
		return Null, shortBinary()
	}
	dimensions := network.Uint32(b)
	switch oid := network.Uint32(b[8:]); {
	case network.Uint32(b[4:]) > 1, dimensions == 0 && len(b) > 12: // Its only flag says that it has a NULL.
		return Null, badBinary(t)
	case oid != t.Elem().OID && !t.HasEnum(): // Each server numbers its enums in its own way.
		return Null, pgerr.New("42804", "binary data has array element type %d instead of expected %d (%s)", oid, t.Elem().OID, t.Elem())
	case dimensions == 0:
		return NewArray(nil), nil
	case len(b) < 20:
		return Null, shortBinary()
	case dimensions != 1:
		return Null, unusualArray()
	}
	count, first, b := network.Uint32(b[12:]), int32(network.Uint32(b[16:])), b[20:]
	var elems []Value
	var total tally
	for range count {
		if len(b) < 4 {
			return Null, shortBinary()
		}
		size := int(int32(network.Uint32(b)))
		if b = b[4:]; size < -1 || size > len(b) {
			return Null, badBinary(t)
		}
		var elem Value
		if size >= 0 {
			var err error
			if elem, err = parseBinary(t.Elem(), b[:size]); err != nil {
				return Null, err
			}
			b = b[size:]
		}
		elems = append(elems, elem)
		if err := total.add(elem.Size()); err != nil {
			return Null, err
		}
	}
	if len(b) > 0 {
		return Null, badBinary(t)
	}
	return beginningAt(int(first), NewArray(elems))
}
