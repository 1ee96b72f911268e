package types

import (
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"tidewater/internal/base/pgerr"
)

// An inet or a cidr is the bytes of its address's length, its network, its mask's length and its address.
// In that order bytes compare as PostgreSQL compares addresses.

// NewInet returns an inet, or a cidr if no bit is set beyond the mask.
func NewInet(p netip.Prefix) Value {
	b := append([]byte{byte(p.Addr().BitLen())}, p.Masked().Addr().AsSlice()...)
	return NewBytes(string(append(append(b, byte(p.Bits())), p.Addr().AsSlice()...)))
}

// Inet returns an inet or a cidr.
func (v Value) Inet() netip.Prefix {
	b := v.Text()
	size := int(b[0]) / 8
	addr, _ := netip.AddrFromSlice([]byte(b[2+size:]))
	return netip.PrefixFrom(addr, int(b[1+size]))
}

func (t Type) isInet() bool { return t == Inet || t == Cidr }

func appendInet(dst []byte, t Type, p netip.Prefix) []byte {
	if dst = AppendAddress(dst, p.Addr()); t == Inet && p.IsSingleIP() {
		return dst
	}
	return strconv.AppendInt(append(dst, '/'), int64(p.Bits()), 10)
}

// AppendAddress appends an address as PostgreSQL shows it, which takes one whose first 96 bits are 0 for one of IPv4.
func AppendAddress(dst []byte, addr netip.Addr) []byte {
	if b := addr.As16(); addr.Is6() && [12]byte(b[:]) == [12]byte{} && b[12]|b[13] != 0 {
		return netip.AddrFrom4([4]byte(b[12:])).AppendTo(append(dst, "::"...))
	}
	return addr.AppendTo(dst)
}

var leadingZeros = regexp.MustCompile(`\b0+(\d)`)

func parseInet(t Type, s string) (Value, error) {
	host, mask, masked := strings.Cut(s, "/")
	bits, octets := uint64(128), strings.Count(host, ".")+1
	if !strings.Contains(host, ":") && octets <= 4 {
		bits, host = uint64(8*octets), leadingZeros.ReplaceAllString(host, "$1")
		if masked || t == Cidr { // The network may leave out its last zeros.
			host += strings.Repeat(".0", 4-octets)
		}
	}
	addr, err := netip.ParseAddr(host)
	if masked && err == nil {
		bits, err = strconv.ParseUint(mask, 10, 8)
	}
	p := netip.PrefixFrom(addr, int(bits))
	if err != nil || !p.IsValid() || addr.Zone() != "" {
		return Null, badText(t, s)
	}
	if t == Cidr && p != p.Masked() {
		return Null, pgerr.New(codeBadText, "invalid cidr value: %q has bits set to right of mask", s)
	}
	return NewInet(p), nil
}

// PostgreSQL's numbers for the families of addresses.
const family4, family6 = 2, 3

func appendInetBinary(dst []byte, t Type, p netip.Prefix) []byte {
	family, addr := byte(family6), p.Addr().AsSlice()
	if p.Addr().Is4() {
		family = family4
	}
	return append(append(dst, family, byte(p.Bits()), byte(NewBool(t == Cidr).n), byte(len(addr))), addr...)
}

func parseInetBinary(t Type, b []byte) (Value, error) {
	if len(b) < 4 {
		return Null, shortBinary()
	}
	// The first bytes of an IPv6 address must not pass for an IPv4 one.
	if size := map[byte]int{family4: 4, family6: 16}[b[0]]; int(b[3]) != size || len(b) != 4+size {
		return Null, badBinary(t)
	}
	addr, _ := netip.AddrFromSlice(b[4:])
	p := netip.PrefixFrom(addr, int(b[1]))
	if !p.IsValid() || t == Cidr && p != p.Masked() {
		return Null, badBinary(t)
	}
	return NewInet(p), nil
}
