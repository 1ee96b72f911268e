package builtin

import (
	"slices"
	"strings"

	"tidewater/internal/base/pgerr"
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
		isNew = func(template string) bool {
			p, _ := parsePicture(template)
			return p.signAfter || p.currency != ""
		}
	case f.Name == "to_char":
		isNew = func(template string) bool {
			return slices.ContainsFunc(templatePart.FindAllStringSubmatch(template, -1), func(groups []string) bool { return strings.EqualFold(groups[2], "OF") })
		}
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
