package builtin

import (
	"math/big"
	"net/netip"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	inet, cidr := types.Inet, types.Cidr
	network := func(v value) value { return types.NewInet(v.Inet().Masked()) }
	withMask := func(v value) value { return types.NewText(types.Format(cidr, v, nil)) }

	addCast(cidr, inet, Implicit, Immutable, nil)
	addCast(inet, cidr, Assignment, Immutable, network)
	for _, t := range []typ{types.Text, types.Varchar} {
		addCast(inet, t, Assignment, Immutable, withMask)
	}
	addCast(inet, types.BPChar, Assignment, Immutable, func(v value) value { return types.NewPadded(withMask(v).Text()) })

	for name, test := range map[string]func(a, b netip.Prefix) bool{
		"<<":  func(a, b netip.Prefix) bool { return a.Bits() > b.Bits() && a.Overlaps(b) },
		"<<=": func(a, b netip.Prefix) bool { return a.Bits() >= b.Bits() && a.Overlaps(b) },
		">>":  func(a, b netip.Prefix) bool { return a.Bits() < b.Bits() && a.Overlaps(b) },
		">>=": func(a, b netip.Prefix) bool { return a.Bits() <= b.Bits() && a.Overlaps(b) },
		"&&":  netip.Prefix.Overlaps,
	} {
		operators.add(name, types.Bool, func(a, b value) value { return types.NewBool(test(a.Inet(), b.Inet())) }, inet, inet)
	}

	operators.add("+", inet, func(_ Env, v, n value) (value, error) { return moveInet(v, big.NewInt(n.Int())) }, inet, types.Int8)
	operators.add("+", inet, func(_ Env, n, v value) (value, error) { return moveInet(v, big.NewInt(n.Int())) }, types.Int8, inet)
	operators.add("-", inet, func(_ Env, v, n value) (value, error) { return moveInet(v, big.NewInt(-n.Int())) }, inet, types.Int8)
	operators.add("-", types.Int8, inetDistance, inet, inet)
	operators.add("&", inet, inetBits(func(a, b byte) byte { return a & b }), inet, inet)
	operators.add("|", inet, inetBits(func(a, b byte) byte { return a | b }), inet, inet)
	operators.add("~", inet, func(env Env, v value) (value, error) { return inetBits(func(a, _ byte) byte { return ^a })(env, v, v) }, inet)

	functions.add("host", types.Text, func(v value) value { return types.NewText(string(types.AppendAddress(nil, v.Inet().Addr()))) }, inet)
	functions.add("masklen", types.Int4, func(v value) value { return newInt(v.Inet().Bits()) }, inet)
	functions.add("network", cidr, network, inet)
	functions.add("family", types.Int4, func(v value) value {
		if v.Inet().Addr().Is4() {
			return newInt(4)
		}
		return newInt(6)
	}, inet)
	functions.add("set_masklen", inet, setMasklen, inet, types.Int4)
	functions.add("set_masklen", cidr, func(env Env, v, bits value) (value, error) {
		v, err := setMasklen(env, v, bits)
		if err != nil {
			return null, err
		}
		return network(v), nil
	}, cidr, types.Int4)
}

func setMasklen(_ Env, v, bits value) (value, error) {
	addr, n := v.Inet().Addr(), int(bits.Int())
	if n == -1 {
		n = addr.BitLen()
	}
	if p := netip.PrefixFrom(addr, n); p.IsValid() {
		return types.NewInet(p), nil
	}
	return null, pgerr.New(codeBadParameter, "invalid mask length: %d", n)
}

var (
	errInetRange    = pgerr.New("22003", "result is out of range")
	errInetFamilies = pgerr.New(codeBadParameter, "cannot combine inet values of different sizes")
)

func inetNumber(v value) *big.Int { return new(big.Int).SetBytes(v.Inet().Addr().AsSlice()) }

func makeInet(addr []byte, bits int) value {
	a, _ := netip.AddrFromSlice(addr)
	return types.NewInet(netip.PrefixFrom(a, bits))
}

func moveInet(v value, by *big.Int) (value, error) {
	sum, width := by.Add(by, inetNumber(v)), v.Inet().Addr().BitLen()
	if sum.Sign() < 0 || sum.BitLen() > width {
		return null, errInetRange
	}
	return makeInet(sum.FillBytes(make([]byte, width/8)), v.Inet().Bits()), nil
}

func inetDistance(_ Env, a, b value) (value, error) {
	if a.Inet().Addr().Is4() != b.Inet().Addr().Is4() {
		return null, errInetFamilies
	}
	d := new(big.Int).Sub(inetNumber(a), inetNumber(b))
	// As in PostgreSQL, addresses of IPv6 wrap around.
	if all := new(big.Int).Lsh(big.NewInt(1), 128); !d.IsInt64() {
		d.Sub(d, all.Mul(all, big.NewInt(int64(d.Sign()))))
	}
	if !d.IsInt64() {
		return null, errInetRange
	}
	return types.NewInt(d.Int64()), nil
}

func inetBits(combine func(a, b byte) byte) func(Env, value, value) (value, error) {
	return func(_ Env, a, b value) (value, error) {
		x, y := a.Inet().Addr().AsSlice(), b.Inet().Addr().AsSlice()
		if len(x) != len(y) {
			return null, errInetFamilies
		}
		for i := range x {
			x[i] = combine(x[i], y[i])
		}
		return makeInet(x, max(a.Inet().Bits(), b.Inet().Bits())), nil
	}
}
