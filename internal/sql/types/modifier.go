package types

import (
	"slices"
	"strings"
	"unicode/utf8"

	"tidewater/internal/base/pgerr"
)

// A character or numeric typmod includes the size of PostgreSQL's length word, and Mod adds one.
const modifierBias = 4 + 1

// absentTypes are PostgreSQL's other types: unsupported, rather than misspelt.
var absentTypes = strings.Fields(`timetz money macaddr macaddr8 xml point line
	lseg box path polygon circle tsvector tsquery int4range int8range numrange tsrange tstzrange daterange
	int4multirange int8multirange nummultirange tsmultirange tstzmultirange datemultirange jsonpath
	xid cid refcursor trigger event_trigger anyelement anyarray anycompatible
	anynonarray anyenum anyrange anymultirange anycompatiblearray anycompatiblenonarray anycompatiblerange
	anycompatiblemultirange regconfig regcollation regdictionary cstring`)

// Lookup returns the type that has this name in pg_type, with the modifiers that the parser found.
func Lookup(name string, mods []int32, array bool) (Type, error) {
	for t := range All() {
		if t.Name() != name {
			continue
		}
		t, err := t.modified(mods)
		if err != nil || !array {
			return t, err
		}
		return ArrayOf(t)
	}
	if slices.Contains(absentTypes, name) {
		return Type{}, pgerr.New(pgerr.NotSupported, "type %s is not supported", name)
	}
	return Type{}, pgerr.New("42704", "type %q does not exist", name)
}

func (t Type) modified(mods []int32) (Type, error) {
	if len(mods) == 0 {
		return t, nil
	}
	first := mods[0]
	switch {
	case t == Numeric && len(mods) <= 2:
		scale := append(mods[1:len(mods):len(mods)], 0)[0]
		if first < 1 || first > 1000 {
			return t, pgerr.New(codeBadParameter, "NUMERIC precision %d must be between 1 and 1000", first)
		}
		if scale < -1000 || scale > 1000 {
			return t, pgerr.New(codeBadParameter, "NUMERIC scale %d must be between -1000 and 1000", scale)
		}
		t.Mod = (first<<16 | scale&0x7ff) + modifierBias
	case t == Interval && len(mods) <= 2 && first > 0 && first <= allFields:
		precision := int32(anyPrecision)
		if len(mods) == 2 {
			precision = min(max(mods[1], 0), 6)
		}
		t.Mod = (first<<16 | precision) + 1
	case (t == Varchar || t == BPChar) && len(mods) == 1:
		if first < 1 || first > 10<<20 {
			return t, pgerr.New(codeBadParameter, "length for type %s must be between 1 and %d", t, 10<<20)
		}
		t.Mod = first + modifierBias
	case t.IsBits() && len(mods) == 1:
		return t.withBits(first)
	case t.Kind() == KindTimestamp && len(mods) == 1 && first >= 0:
		t.Mod = min(first, 6) + 1
	case t == Numeric || t == Interval || t == Varchar || t == BPChar || t.Kind() == KindTimestamp || t.IsBits():
		return t, pgerr.New(codeBadParameter, "invalid type modifier")
	default:
		return t, pgerr.New("42601", "type modifier is not allowed for type %q", t.Name())
	}
	return t, nil
}

// MaxChars returns the modifier of a varchar or a char that has one.
func (t Type) MaxChars() int { return int(t.Mod - modifierBias) }

// PrecisionAndScale returns the modifier of a numeric that has one.
func (t Type) PrecisionAndScale() (precision, scale int32) {
	mod := t.Mod - modifierBias
	return mod >> 16, (mod&0x7ff ^ 1024) - 1024
}

// Conform rounds, pads or cuts v to t's modifier. Only an explicit cast may cut more than spaces.
func Conform(t Type, v Value, explicit bool) (Value, error) {
	if t.Mod == 0 {
		return v, nil
	}
	switch v.kind {
	case KindText, KindPadded:
		if t.IsBits() {
			return conformBits(t, v, explicit)
		}
		return conformText(t, v, explicit)
	case KindNumeric:
		return conformNumeric(t, v)
	case KindTimestamp:
		if v.n != Infinity && v.n != MinusInfinity {
			v.n = roundMicros(v.n, t.Typmod())
		}
	case KindInterval:
		return NewInterval(v.Interval().conform(t)), nil
	case KindArray:
		return MapArray(v, func(elem Value) (Value, error) { return Conform(t.Elem(), elem, explicit) })
	}
	return v, nil
}

func conformText(t Type, v Value, explicit bool) (Value, error) {
	s := v.Text()
	kept := FirstChars(s, t.MaxChars())
	if !explicit && strings.TrimLeft(s[len(kept):], " ") != "" {
		return Null, pgerr.New("22001", "value too long for type %s", t)
	}
	if v.kind == KindPadded {
		kept += strings.Repeat(" ", t.MaxChars()-utf8.RuneCountInString(kept))
	}
	return newString(v.kind, kept), nil
}

// FirstChars returns the first n characters of s, or all if it has fewer.
func FirstChars(s string, n int) string {
	if len(s) <= n {
		return s
	}
	for i := range s {
		if n--; n < 0 {
			return s[:i]
		}
	}
	return s
}

// roundMicros keeps so many digits of a second, and rounds halves away from zero.
func roundMicros(micros int64, digits int32) int64 {
	unit := int64(1)
	for ; digits < 6; digits++ {
		unit *= 10
	}
	rest := micros % unit
	return micros - rest + 2*rest/unit*unit
}
