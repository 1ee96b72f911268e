package builtin

import (
	"strconv"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// These take a bytea apart by bits or bytes, as the functions do that make a UUID or a ULID from a time.

func init() {
	bytea := types.Bytea
	for _, unit := range []struct {
		name    string
		index   typ
		perByte int64
	}{{"byte", types.Int4, 1}, {"bit", types.Int8, 8}} {
		mask := byte(1<<(8/unit.perByte) - 1)
		locate := func(s, i value) (at, shift int64, err error) {
			if count := int64(len(s.Text())) * unit.perByte; i.Int() < 0 || i.Int() >= count {
				err = pgerr.New("2202E", "index %d out of valid range, 0..%d", i.Int(), count-1)
			}
			return i.Int() / unit.perByte, i.Int() % unit.perByte, err
		}
		functions.add("get_"+unit.name, types.Int4, func(_ Env, s, i value) (value, error) {
			at, shift, err := locate(s, i)
			if err != nil {
				return null, err
			}
			return newInt(int(s.Text()[at] >> shift & mask)), nil
		}, bytea, unit.index)
		functions.add("set_"+unit.name, bytea, func(_ Env, args []value) (value, error) {
			at, shift, err := locate(args[0], args[1])
			if err != nil {
				return null, err
			}
			if mask == 1 && args[2].Int()&^1 != 0 {
				return null, pgerr.New(codeBadParameter, "new bit must be 0 or 1")
			}
			data := []byte(args[0].Text())
			data[at] = data[at]&^(mask<<shift) | byte(args[2].Int())&mask<<shift
			return types.NewBytes(string(data)), nil
		}, bytea, unit.index, types.Int4)
	}
	functions.addOptional("overlay", bytea, overlayBytes, 3, bytea, bytea, types.Int4, types.Int4)
}

func overlayBytes(_ Env, args []value) (value, error) {
	s, part, from := args[0].Text(), args[1].Text(), args[2].Int()
	end := from + argOr(args, 3, newInt(len(part))).Int()
	switch {
	case from <= 0:
		return null, pgerr.New("22011", "negative substring length not allowed")
	case end != int64(int32(end)):
		return null, pgerr.New(codeOutOfRange, "integer out of range")
	}
	within := func(position int64) int { return min(max(int(position)-1, 0), len(s)) }
	result := s[:within(from)] + part + s[within(end):]
	return types.NewBytes(result), checkLen(len(result))
}

// IntegerOfBits is text::bit(width)::integer or bigint, the usual way to read hexadecimal digits. There is no type bit to stop at.
func IntegerOfBits(width int, to typ) *Func {
	f := &Func{Name: "bit(" + strconv.Itoa(width) + ")", Args: []typ{types.Text}, Result: to, Strict: true}
	f.Work = func(args []value) int { return 8 * totalSize(args) }
	f.setCode(func(_ Env, text value) (value, error) {
		n, err := leadingBits(text.Text())
		switch {
		case err != nil:
			return null, err
		case width > 8*int(to.Len()):
			return null, pgerr.New(codeOutOfRange, "%s out of range", to)
		case to == types.Int4:
			return types.NewInt(int64(int32(n >> (64 - width)))), nil
		}
		return types.NewInt(int64(n >> (64 - width))), nil
	})
	return f
}

// leadingBits returns the first 64 bits of a bit string's text, with zeros for those that it lacks.
func leadingBits(text string) (n uint64, err error) {
	perDigit, kind := 1, "binary"
	switch text[:min(len(text), 1)] {
	case "x", "X":
		perDigit, kind, text = 4, "hexadecimal", text[1:]
	case "b", "B":
		text = text[1:]
	}
	for i, c := range text {
		digit, err := strconv.ParseUint(string(c), 1<<perDigit, 8)
		if err != nil {
			return 0, pgerr.New("22P02", "%q is not a valid %s digit", string(c), kind)
		}
		if shift := 64 - (i+1)*perDigit; shift >= 0 {
			n |= digit << shift
		}
	}
	return n, nil
}
