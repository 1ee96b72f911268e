package builtin

import (
	_ "embed"
	"slices"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// Short names for what nearly every line of this package mentions.
type (
	value = types.Value
	typ   = types.Type
)

var null = types.Null

const (
	codeOutOfRange   pgerr.Code = "22003"
	codeBadParameter pgerr.Code = "22023"
	codeNullArgument pgerr.Code = "22004"
	codeMismatch     pgerr.Code = "42804"
)

// The pseudo-types, which only signatures use. All the polymorphic ones of a call stand for one
// element type: exactly, or for the compatible ones after casts.
var (
	anyType            = typ{OID: 2276}
	anyArray           = typ{OID: 2277}
	anyElement         = typ{OID: 2283}
	anyNonArray        = typ{OID: 2776}
	anyEnum            = typ{OID: 3500}
	anyCompatible      = typ{OID: 5077}
	anyCompatibleArray = typ{OID: 5078}
)

// overload is one signature of a name.
type overload struct {
	Func
	// variadic lets the last argument repeat.
	variadic bool
	// bind, if set, makes the code for a call whose types are known.
	bind func(args []typ) any
	// operator is set if it is a function and an operator too. Its work is estimated under that name, whichever it is called by.
	operator string
}

// catalog maps a name to its overloads. It does not change once the package is initialized.
type catalog map[string][]*overload

var operators, functions = catalog{}, catalog{}

// add declares a strict, immutable overload under each of the names, which are separated by spaces.
// code has one of the shapes that setCode knows, or is a func([]typ) any that returns one.
func (c catalog) add(names string, result typ, code any, args ...typ) *overload {
	o := &overload{Func: Func{Args: args, Result: result, Strict: true}}
	if bind, ok := code.(func([]typ) any); ok {
		o.bind = bind
	} else {
		o.setCode(code)
	}
	for name := range strings.FieldsSeq(names) {
		c[name] = append(c[name], o)
	}
	return o
}

// addOptional is add for a function whose last arguments may be left out.
func (c catalog) addOptional(names string, result typ, code any, required int, args ...typ) {
	for n := required; n <= len(args); n++ {
		c.add(names, result, code, args[:n]...)
	}
}

// nameLatest makes an operator's latest overload a function too.
func nameLatest(operator, function string) {
	o := operators[operator][len(operators[operator])-1]
	o.operator, functions[function] = operator, append(functions[function], o)
}

// addAbsent declares an overload that PostgreSQL has and Tidewater lacks, so that a call is refused
// instead of being cast to fit another.
func (c catalog) addAbsent(names string, args ...typ) { c.add(names, typ{}, nil, args...) }

func (o *overload) stable() *overload   { o.Volatility = Stable; return o }
func (o *overload) volatile() *overload { o.Volatility = Volatile; return o }
func (o *overload) lax() *overload      { o.Strict = false; return o }
func (o *overload) repeated() *overload { o.variadic = true; return o }

func (f *Func) setCode(code any) {
	switch code := code.(type) {
	case func(value) value:
		f.setCode(func(_ Env, a value) (value, error) { return code(a), nil })
	case func(a, b value) value:
		f.setCode(func(_ Env, a, b value) (value, error) { return code(a, b), nil })
	case func(Env, value) (value, error):
		f.Unary, f.Call = code, func(env Env, args []value) (value, error) { return code(env, args[0]) }
	case func(Env, value, value) (value, error):
		f.Binary, f.Call = code, func(env Env, args []value) (value, error) { return code(env, args[0], args[1]) }
	case func(Env, []value) (value, error):
		f.Call = code
	case func(Env, []value, func(value) error) error:
		f.Rows = code
	case func() Accumulator:
		f.Aggregate = code
	case nil:
	default:
		panic("builtin: a function's code has no known shape")
	}
}

// The unnamed forms of Unary, Binary, Nary and Rows, which setCode's switch can match.
type (
	unaryCode  = func(Env, value) (value, error)
	binaryCode = func(Env, value, value) (value, error)
	naryCode   = func(Env, []value) (value, error)
	rowsCode   = func(Env, []value, func(value) error) error
)

func identity(a value) value { return a }

func swapped(code binaryCode) binaryCode {
	return func(env Env, a, b value) (value, error) { return code(env, b, a) }
}

func newInt(n int) value { return types.NewInt(int64(n)) }

// argOr returns an optional argument.
func argOr(args []value, i int, otherwise value) value {
	if i < len(args) {
		return args[i]
	}
	return otherwise
}

// checkLen must pass before a function builds a value that can be much larger than its arguments.
func checkLen(bytes int) error {
	if bytes > types.MaxLen {
		return pgerr.New(pgerr.LimitExceeded, "a value would take %d bytes, and the limit is %d", bytes, types.MaxLen)
	}
	return nil
}

// absent names functions of PostgreSQL's, so that a call to one is unsupported rather than misspelt.
//
//go:embed absent.txt
var absent string

func isAbsent(name string) bool {
	return strings.HasPrefix(name, "pg_") || slices.Contains(strings.Fields(absent), name)
}

// Exists reports whether any built-in function has the name.
func Exists(name string) bool { return len(functions[name]) > 0 }

// IsIn reports whether a built-in function of the name would be found in a schema, or without one.
func IsIn(schema, name string) bool {
	if name == expandArray {
		return schema == "information_schema"
	}
	return schema == "" || schema == "pg_catalog"
}

// IsAggregate reports whether the name is an aggregate's.
func IsAggregate(name string) bool {
	return Exists(name) && functions[name][0].sample().Aggregate != nil
}

func (o *overload) sample() *Func {
	f := o.Func
	if o.bind != nil {
		f.setCode(o.bind(f.Args))
	}
	return &f
}

var parameterNames = map[string][]string{
	"make_interval": {"years", "months", "weeks", "days", "hours", "mins", "secs"},
	"jsonb_set":     {"jsonb_in", "path", "replacement", "create_if_missing"},
	"jsonb_set_lax": {"jsonb_in", "path", "replacement", "create_if_missing", "null_value_treatment"},
	"jsonb_insert":  {"jsonb_in", "path", "replacement", "insert_after"},
}

// ParameterNames returns the names by which a function's arguments may be given, if it has any.
func ParameterNames(function string) []string { return parameterNames[function] }

// ParameterDefault returns the text of the value that a named parameter has if it is left out, or "" if it cannot be.
func ParameterDefault(function, parameter string) string {
	if function == "make_interval" {
		return "0"
	}
	return map[string]string{"create_if_missing": "true", "insert_after": "false", "null_value_treatment": "use_json_null"}[parameter]
}
