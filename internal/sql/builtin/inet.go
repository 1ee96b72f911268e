package builtin

import (
	"net/netip"

	"tidewater/internal/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	inet, cidr := types.Inet, types.Cidr
	network := func(v value) value { return types.NewInet(v.Inet().Masked()) }
	withMask := func(v value) value { return types.NewText(v.Inet().String()) }

	addCast(cidr, inet, Implicit, Immutable, nil)
	addCast(inet, cidr, Assignment, Immutable, network)
	for _, t := range []typ{types.Text, types.Varchar} {
		addCast(inet, t, Assignment, Immutable, withMask)
	}
	addCast(inet, types.BPChar, Assignment, Immutable, func(v value) value { return types.NewPadded(v.Inet().String()) })

	for name, test := range map[string]func(a, b netip.Prefix) bool{
		"<<":  func(a, b netip.Prefix) bool { return a.Bits() > b.Bits() && a.Overlaps(b) },
		"<<=": func(a, b netip.Prefix) bool { return a.Bits() >= b.Bits() && a.Overlaps(b) },
		">>":  func(a, b netip.Prefix) bool { return a.Bits() < b.Bits() && a.Overlaps(b) },
		">>=": func(a, b netip.Prefix) bool { return a.Bits() <= b.Bits() && a.Overlaps(b) },
		"&&":  netip.Prefix.Overlaps,
	} {
		operators.add(name, types.Bool, func(a, b value) value { return types.NewBool(test(a.Inet(), b.Inet())) }, inet, inet)
	}

	functions.add("host", types.Text, func(v value) value { return types.NewText(v.Inet().Addr().String()) }, inet)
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
