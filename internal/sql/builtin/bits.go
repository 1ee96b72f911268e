package builtin

import (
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
