package types

import (
	"slices"
	"strconv"
	"strings"
	"unsafe"
)

// Aliases are regclass and its kin, whose values are OIDs that are shown as names.
var Aliases = []Type{Regclass, Regtype, Regnamespace, Regproc, Regprocedure, Regoper, Regoperator, Regrole}

// IsAlias reports whether t is one of the Aliases.
func (t Type) IsAlias() bool {
	return slices.Contains(Aliases, t)
}

// NewNamed returns an OID with its name. It can only be sent, or turned into text.
func NewNamed(oid, name Value) Value { return NewArray([]Value{oid, name}) }

// WithTypmod returns a type with a modifier as the catalog shows it, or without if it can have none such.
func WithTypmod(oid uint32, typmod int64) Type {
	t := Type{OID: oid}
	scalar := t
	if t.IsArray() {
		scalar = t.Elem()
	}
	sized := scalar == Numeric || scalar == Varchar || scalar == BPChar
	if sized && typmod >= modifierBias || typmod >= 0 && (scalar.Kind() == KindTimestamp || scalar == Interval || scalar.IsBits()) {
		t.Mod = int32(typmod) + 1
	}
	return t
}

// MayHoldInterval reports whether InISO8601 can change a value of the type.
func (t Type) MayHoldInterval() bool {
	if t.IsArray() {
		t = t.Elem()
	}
	return t.Is(Interval) || t.IsRow()
}

// InISO8601 replaces an interval, or those of an array or a row, by its text under IntervalStyle iso_8601.
func InISO8601(v Value) Value {
	switch v.kind {
	case KindArray:
		v, _ = MapArray(v, func(elem Value) (Value, error) { return InISO8601(elem), nil })
	case KindRow:
		row := *v.Row()
		row.Values = slices.Clone(row.Values)
		for i, field := range row.Values {
			row.Values[i] = InISO8601(field)
		}
		v.p = unsafe.Pointer(&row)
	case KindInterval:
		v = NewText(v.Interval().iso8601())
	}
	return v
}

func (d Duration) iso8601() string {
	if d == (Duration{}) {
		return "PT0S"
	}
	field := func(n int64, unit string) string {
		if n == 0 {
			return ""
		}
		return strconv.FormatInt(n, 10) + unit
	}
	text := "P" + field(int64(d.Months/12), "Y") + field(int64(d.Months%12), "M") + field(int64(d.Days), "D")
	if d.Micros == 0 {
		return text
	}
	text += "T" + field(d.Micros/Hour, "H") + field(d.Micros%Hour/Minute, "M")
	if micros := d.Micros % Minute; micros != 0 {
		text += strings.TrimSuffix(strings.TrimRight(strconv.FormatFloat(float64(micros)/float64(Second), 'f', 6, 64), "0"), ".") + "S"
	}
	return text
}
