package builtin

import (
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/types"
)

func (o *overload) ofFormat11() *overload { o.OfFormat11 = true; return o }

// IsOfFormat11 reports whether a function's name is one that the releases before that format have no overload of.
func IsOfFormat11(name string) bool {
	return Exists(name) && !slices.ContainsFunc(functions[name], func(o *overload) bool { return !o.OfFormat11 })
}

// AsInFormat10 returns a function or an operator that refuses the patterns which a node of that format would.
func AsInFormat10(f *Func) *Func {
	var isNew func(pattern string) bool
	switch {
	case f.takesRegexp():
		isNew = hasWordBoundary
	case f.Name == "to_char" && f.Args[0].Category() == 'N':
		isNew = func(picture string) bool { return strings.HasSuffix(lowerASCII(picture), "mi") }
	default:
		return f
	}
	return new(f.withArguments(func(args []value) error {
		if isNew(args[1].Text()) {
			return pgerr.New(pgerr.NotSupported, "the pattern %.40q is not supported until the upgrade has been finalized", args[1].Text())
		}
		return nil
	}))
}

// inFormat is an Env in which functions mean what they did in an earlier format. Its own Env is nil for an immutable function.
type inFormat struct {
	Env
	format wire.Format
}

func (e inFormat) Zone() *time.Location { return zoneOf(e.Env) }

func formatOf(env Env) wire.Format {
	if earlier, ok := env.(inFormat); ok {
		return earlier.format
	}
	return types.ClusterFormat()
}

func zonesOf(env Env) types.Zones { return types.ZonesOf(formatOf(env)) }

func (o *overload) goesByFormat() *overload { o.GoesByFormat = true; return o }

// InFormat returns a function that means what it did in a format, whatever the cluster's is by now.
func InFormat(f *Func, format wire.Format) *Func {
	if !f.GoesByFormat {
		return f
	}
	changed := *f
	changed.Pinned, changed.Unary, changed.Binary = true, nil, nil
	changed.Call = func(env Env, args []value) (value, error) { return f.Call(inFormat{env, format}, args) }
	return &changed
}

// CastInFormat is InFormat for a cast to a type. One to a date or a time may read the name of a zone.
func CastInFormat(c Conversion, to types.Type, format wire.Format) Conversion {
	if convert := c.Convert; convert != nil && (to.Category() == 'D' || to.IsArray() && to.Elem().Category() == 'D') {
		c.Convert = func(env Env, v value) (value, error) { return convert(inFormat{env, format}, v) }
	}
	return c
}
