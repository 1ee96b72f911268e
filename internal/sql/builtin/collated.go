package builtin

import (
	"strings"

	"golang.org/x/text/cases"

	"tidewater/internal/sql/collation"
	"tidewater/internal/sql/types"
)

// InLanguage returns a function or an operator as it works under a language's collation.
func InLanguage(f *Func, l *collation.Language) *Func {
	changed := *f
	// A caser cannot be shared.
	lower := func(s string) string { return cases.Lower(l.Tag).String(s) }
	switch name, negated := strings.CutPrefix(f.Name, "!"); {
	case !l.ICU || len(f.Args) == 0 || f.Args[0].Category() != 'S':
		return f
	case name == "lower":
		changed.setCode(mapText(lower))
	case name == "upper":
		changed.setCode(mapText(func(s string) string { return cases.Upper(l.Tag).String(s) }))
	case name == "initcap":
		changed.setCode(mapText(func(s string) string { return cases.Title(l.Tag).String(s) }))
	case name == "~~*":
		changed = likeAfter(lower, f, negated)
	default:
		return f
	}
	changed.Name = f.Name + " in " + l.Name // so that no index, filter or store takes it for the plain one
	return &changed
}

// ByKey returns min or max as it goes by a sort key, which has a name.
func ByKey(f *Func, name string, key func(value) value) *Func {
	changed := *f
	changed.Name = f.Name + " in " + name
	changed.Aggregate = func() Accumulator { return &keyedExtreme{key: key, greatest: f.Name == "max"} }
	return &changed
}

// keyedExtreme is min or max by a sort key.
type keyedExtreme struct {
	key           func(value) value
	greatest      bool
	best, bestKey value
}

func (x *keyedExtreme) Add(_ Env, args []value) error {
	if key := x.key(args[0]); x.best.IsNull() || types.Compare(key, x.bestKey) > 0 == x.greatest {
		x.best, x.bestKey = args[0], key
	}
	return nil
}

func (x *keyedExtreme) Result() (value, error) { return x.best, nil }
