package builtin

import (
	"fmt"
	"strconv"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	bit, varbit, n := types.Bit, types.Varbit, types.Int4
	addCast(bit, varbit, Implicit, Immutable, nil)
	addCast(varbit, bit, Implicit, Immutable, nil)
	for _, t := range []typ{types.Int4, types.Int8} {
		addCast(bit, t, Explicit, Immutable, bitsToInt(t))
	}

	operators.add("&", bit, andBits, bit, bit)
	operators.add("|", bit, orBits, bit, bit)
	operators.add("#", bit, xorBits, bit, bit)
	operators.add("~", bit, mapText(strings.NewReplacer("0", "1", "1", "0").Replace), bit)
	operators.add("<<", bit, func(v, by value) value { return shiftBits(v.Text(), by.Int()) }, bit, n)
	operators.add(">>", bit, func(v, by value) value { return shiftBits(v.Text(), -by.Int()) }, bit, n)
	operators.add("||", varbit, joining(types.NewText), varbit, varbit)

	functions.add("length bit_length", n, byteLength, bit)
	functions.add("octet_length", n, func(v value) value { return newInt((len(v.Text()) + 7) / 8) }, bit)
	functions.add("bit_count", types.Int8, func(v value) value { return newInt(strings.Count(v.Text(), "1")) }, bit)
	functions.addOptional("substring", bit, substring, 2, bit, n, n)
	functions.addOptional("overlay", bit, overlay, 3, bit, bit, n, n)
	functions.add("position", n, func(v, part value) value {
		return newInt((strings.Index(v.Text(), part.Text()) + 1) * min(len(v.Text()), 1))
	}, bit, bit)
	functions.add("get_bit", n, func(_ Env, v, at value) (value, error) {
		if err := checkBitIndex(v, at); err != nil {
			return null, err
		}
		return newInt(int(v.Text()[at.Int()] - '0')), nil
	}, bit, n)
	functions.add("set_bit", bit, setBit, bit, n, n)
	functions.add("bit_and", bit, folding(andBits), bit)
	functions.add("bit_or", bit, folding(orBits), bit)
	functions.add("bit_xor", bit, folding(xorBits), bit)
	functions.addAbsent("get_bit", types.Bytea, types.Int8)
	functions.addAbsent("set_bit", types.Bytea, types.Int8, n)
	functions.addAbsent("bit_count", types.Bytea)
}

func combineBits(name string, combine func(a, b byte) byte) binaryCode {
	return func(_ Env, a, b value) (value, error) {
		result, other := []byte(a.Text()), b.Text()
		if len(result) != len(other) {
			return null, pgerr.New("22026", "cannot %s bit strings of different sizes", name)
		}
		for i := range result {
			result[i] = combine(result[i], other[i])
		}
		return types.NewText(string(result)), nil
	}
}

func shiftBits(bits string, left int64) value {
	lost := min(int(max(left, -left)), len(bits))
	if left < 0 {
		return types.NewText(strings.Repeat("0", lost) + bits[:len(bits)-lost])
	}
	return types.NewText(bits[lost:] + strings.Repeat("0", lost))
}

func checkBitIndex(v, at value) error {
	if at.Int() < 0 || at.Int() >= int64(len(v.Text())) {
		return pgerr.New("2202E", "bit index %d out of valid range (0..%d)", at.Int(), len(v.Text())-1)
	}
	return nil
}

func setBit(_ Env, args []value) (value, error) {
	if err := checkBitIndex(args[0], args[1]); err != nil {
		return null, err
	}
	if args[2].Int()&^1 != 0 {
		return null, pgerr.New(codeBadParameter, "new bit must be 0 or 1")
	}
	bits := []byte(args[0].Text())
	bits[args[1].Int()] = '0' + byte(args[2].Int())
	return types.NewText(string(bits)), nil
}

func bitsToInt(to typ) unaryCode {
	width := 8 * int(to.Len())
	return func(_ Env, v value) (value, error) {
		if len(v.Text()) > width {
			return null, outOfRange(to)
		}
		n, _ := strconv.ParseUint("0"+v.Text(), 2, 64)
		return types.NewInt(int64(n) << (64 - width) >> (64 - width)), nil
	}
}

// intToBits keeps an integer's last bits, so unlike other casts it must know the length from the start.
func intToBits(to typ) Conversion {
	length := int(max(to.Typmod(), 1))
	return Conversion{Convert: func(_ Env, v value) (value, error) {
		bits := fmt.Sprintf("%064b", uint64(v.Int()))
		bits = strings.Repeat(bits[:1], max(0, length-len(bits))) + bits
		return types.NewText(bits[len(bits)-length:]), nil
	}}
}

var (
	andBits = combineBits("AND", func(a, b byte) byte { return a & b })
	orBits  = combineBits("OR", func(a, b byte) byte { return a | b })
	xorBits = combineBits("XOR", func(a, b byte) byte { return a ^ b | '0' })
)
