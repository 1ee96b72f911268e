package option

import (
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
)

// Text returns the value of a statement's option, however it is written. An option with no value is "true".
func Text(option *pg.DefElem) string {
	switch value := option.Arg.GetNode().(type) {
	case nil:
		return "true"
	case *pg.Node_String_:
		return value.String_.Sval
	case *pg.Node_Integer:
		return strconv.Itoa(int(value.Integer.Ival))
	case *pg.Node_Float:
		return value.Float.Fval
	case *pg.Node_Boolean:
		return strconv.FormatBool(value.Boolean.Boolval)
	case *pg.Node_TypeName: // A word that is not reserved is parsed as one.
		return strings.Join(parse.Names(value.TypeName.Names), ".")
	}
	return ""
}

// Set has the types of the options that a statement takes.
type Set map[string]Type

// Read returns the canonical values of some options. It raises an error with a code for any that is unknown or invalid.
func (s Set) Read(options []*pg.Node, code pgerr.Code) map[string]string {
	values := map[string]string{}
	for _, n := range options {
		option := n.GetDefElem()
		name := strings.TrimPrefix(option.Defnamespace+"."+option.Defname, ".")
		t, known := s[name]
		if !known {
			fail.With(code, "unrecognized option %q", name)
		}
		value, err := t.Canonical(Text(option))
		if err != nil {
			fail.With(code, "invalid value for option %q: %q: %s", name, Text(option), err)
		}
		values[name] = value
	}
	return values
}

// Add gives some options a type, and returns s.
func (s Set) Add(t Type, names ...string) Set {
	for _, name := range names {
		s[name] = t
	}
	return s
}
