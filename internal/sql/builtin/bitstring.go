package builtin

import (
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	bit, varbit, int4 := types.Bit, types.Varbit, types.Int4
	addCast(bit, varbit, Implicit, Immutable, nil)
	addCast(varbit, bit, Implicit, Immutable, nil)
	for _, to := range []typ{int4, types.Int8} {
		addCast(bit, to, Explicit, Immutable, integerOfBits(to))
	}

	for _, op := range []struct {
		symbol, name string
		combine      func(a, b byte) byte
	}{
		{"&", "and", func(a, b byte) byte { return a & b }},
		{"|", "or", func(a, b byte) byte { return a | b }},
		{"#", "xor", func(a, b byte) byte { return a ^ b }},
	} {
		operators.add(op.symbol, bit, bitwise(op.name, op.combine), bit, bit)
		functions.add("bit_"+op.name, bit, folding(bitwise(op.name, op.combine)), bit)
	}
	operators.add("~", bit, func(env Env, v value) (value, error) {
		return bitwise("", func(a, _ byte) byte { return ^a })(env, v, v)
	}, bit)
	operators.add("<<", bit, func(v, n value) value { return shiftBits(v.Text(), n.Int()) }, bit, int4)
	operators.add(">>", bit, func(v, n value) value { return shiftBits(v.Text(), -n.Int()) }, bit, int4)
	operators.add("||", varbit, func(_ Env, a, b value) (value, error) {
		return types.NewText(a.Text() + b.Text()), checkLen(len(a.Text()) + len(b.Text()))
	}, varbit, varbit)

	functions.add("length bit_length", int4, func(v value) value { return newInt(len(v.Text())) }, bit)
	functions.add("octet_length", int4, func(v value) value { return newInt((len(v.Text()) + 7) / 8) }, bit)
	functions.add("bit_count", types.Int8, func(v value) value { return newInt(strings.Count(v.Text(), "1")) }, bit)
	functions.addAbsent("bit_count", types.Bytea)
	functions.add("position", int4, func(v, part value) value {
		if v.Text() == "" {
			return newInt(0)
		}
		return newInt(strings.Index(v.Text(), part.Text()) + 1)
	}, bit, bit)
	functions.addOptional("substring", bit, someBits, 2, bit, int4, int4)
	functions.addOptional("overlay", bit, func(env Env, args []value) (value, error) {
		v, err := overlayBytes(env, args)
		return types.NewText(v.Text()), err
	}, 3, bit, bit, int4, int4)
	functions.add("get_bit", int4, func(_ Env, v, i value) (value, error) {
		if err := requireBit(v, i); err != nil {
			return null, err
		}
		return newInt(int(v.Text()[i.Int()] & 1)), nil
	}, bit, int4)
	functions.add("set_bit", bit, setBit, bit, int4, int4)
}

func bitwise(name string, combine func(a, b byte) byte) binaryCode {
	return func(_ Env, a, b value) (value, error) {
		x, y := []byte(a.Text()), b.Text()
		if len(x) != len(y) {
			return null, pgerr.New("22026", "cannot %s bit strings of different sizes", strings.ToUpper(name))
		}
		for i := range x {
			x[i] = '0' + combine(x[i], y[i])&1
		}
		return types.NewText(string(x)), nil
	}
}

// shiftBits shifts to the right if left is negative.
func shiftBits(s string, left int64) value {
	n := int(min(max(left, -left), int64(len(s))))
	if left < 0 {
		return types.NewText(strings.Repeat("0", n) + s[:len(s)-n])
	}
	return types.NewText(s[n:] + strings.Repeat("0", n))
}

func someBits(_ Env, args []value) (value, error) {
	s, from := args[0].Text(), args[1].Int()
	end := int64(len(s)) + 1
	if len(args) == 3 {
		if end = from + args[2].Int(); end < from {
			return null, pgerr.New("22011", "negative substring length not allowed")
		}
	}
	within := func(position int64) int64 { return min(max(position-1, 0), int64(len(s))) }
	return types.NewText(s[within(from):within(max(from, end))]), nil
}

func requireBit(v, i value) error {
	if n := int64(len(v.Text())); i.Int() < 0 || i.Int() >= n {
		return pgerr.New("2202E", "bit index %d out of valid range (0..%d)", i.Int(), n-1)
	}
	return nil
}

func setBit(_ Env, args []value) (value, error) {
	if err := requireBit(args[0], args[1]); err != nil {
		return null, err
	}
	if args[2].Int()&^1 != 0 {
		return null, pgerr.New(codeBadParameter, "new bit must be 0 or 1")
	}
	bits := []byte(args[0].Text())
	bits[args[1].Int()] = '0' + byte(args[2].Int())
	return types.NewText(string(bits)), nil
}

// bitsOfInteger keeps the lowest bits, where a cast from other bits keeps the first.
func bitsOfInteger(to typ) Conversion {
	width := max(1, int(to.Typmod()))
	return Conversion{Convert: func(_ Env, v value) (value, error) {
		bits := make([]byte, width)
		for i := range bits {
			bits[i] = '0' + byte(v.Int()>>(width-1-i)&1)
		}
		return types.NewText(string(bits)), nil
	}}
}

func integerOfBits(to typ) unaryCode {
	return func(_ Env, v value) (value, error) {
		if len(v.Text()) > 8*int(to.Len()) {
			return null, outOfRange(to)
		}
		var n int64
		for _, c := range v.Text() {
			n = n<<1 | int64(c&1)
		}
		if to == types.Int4 {
			n = int64(int32(n))
		}
		return types.NewInt(n), nil
	}
}

// IntegerOfBits is text::bit(n)::integer or bigint as one function, which is all that the releases before format 11 have of bits.
func IntegerOfBits(bits, to typ) *Func {
	f := &Func{Name: bits.String(), Args: []typ{types.Text}, Result: to, Strict: true}
	f.Work = func(args []value) int { return 8 * totalSize(args) }
	read, _ := Cast(types.Text, bits, Explicit)
	f.setCode(then(read.Convert, integerOfBits(to)))
	return f
}
