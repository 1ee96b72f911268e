package builtin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// This file follows the chapter "Type Conversion" of PostgreSQL's manual.

// Operator resolves a binary operator by the parser's name for it (LIKE is ~~), or a prefix operator
// if left is the zero Type.
func Operator(name string, left, right types.Type) (*Func, error) {
	args := []typ{left.Base(), right.Base()}
	if left.OID == 0 {
		args = args[1:]
	}
	overloads, signatures := operators.fitting(name, len(args))
	assumed := slices.Clone(args)
	if i := slices.Index(args, types.Unknown); i >= 0 && len(args) == 2 {
		assumed[i] = args[1-i]
	}
	matches := exactMatch(signatures, assumed)
	if matches == nil {
		matches = bestMatches(signatures, args)
	}
	call := name + " " + right.Base().String()
	if len(args) == 2 {
		call = args[0].String() + " " + call
	}
	switch len(matches) {
	case 0:
		return nil, noMatch("42883", "operator does not exist: %s", call)
	case 1:
		return overloads[matches[0]].instantiate("operator "+call, name, signatures[matches[0]], args)
	}
	return nil, noMatch("42725", "operator is not unique: %s", call)
}

// Function resolves a function, a set-returning function or an aggregate. count(*) has no args.
func Function(name string, args []types.Type) (*Func, error) {
	if !Exists(name) {
		if f := castAsFunction(name, args); f != nil {
			return f, nil
		}
		if IsOrderedSet(name) {
			return nil, lacksWithinGroup(name, args)
		}
		if isAbsent(name) {
			return nil, pgerr.New(pgerr.NotSupported, "function %s is not supported", name)
		}
	}
	return functions.resolve(name, args)
}

func (c catalog) resolve(name string, args []typ) (*Func, error) {
	overloads, signatures := c.fitting(name, len(args))
	i, err := Choose(name, signatures, args)
	if err != nil {
		return nil, err
	}
	return overloads[i].instantiate("function "+describeCall(name, args), name, signatures[i], bases(args))
}

// Signatures returns the parameter lists with which a function can take n arguments, for Choose.
func Signatures(name string, n int) [][]types.Type {
	_, signatures := functions.fitting(name, n)
	return signatures
}

// textTakers are the functions that use only the text of any argument that JSON would make a string of.
var textTakers = strings.Fields(`concat concat_ws format quote_literal quote_nullable array_to_string
	to_json to_jsonb row_to_json array_to_json json_agg jsonb_agg json_object_agg jsonb_object_agg
	json_build_object jsonb_build_object json_build_array jsonb_build_array`)

// TakesText reports whether a call is of one of those, or joins texts.
func (f *Func) TakesText() bool {
	return slices.Contains(textTakers, f.Name) || f.Name == "||" && f.Result == types.Text
}

// Choose picks among the parameter lists of functions that share a name.
func Choose(name string, candidates [][]types.Type, args []types.Type) (int, error) {
	signatures := make([][]typ, len(candidates))
	for i, candidate := range candidates {
		signatures[i] = bases(candidate)
	}
	matches := exactMatch(signatures, bases(args))
	if matches == nil {
		matches = bestMatches(signatures, bases(args))
	}
	switch len(matches) {
	case 0:
		return 0, noMatch("42883", "function %s does not exist", describeCall(name, args))
	case 1:
		return matches[0], nil
	}
	return 0, noMatch("42725", "function %s is not unique", describeCall(name, args))
}

func noMatch(code pgerr.Code, format, call string) error {
	err := pgerr.New(code, format, call)
	err.Hint = "You might need to add explicit type casts."
	return err
}

func describeCall(name string, args []typ) string {
	names := make([]string, len(args))
	for i, arg := range args {
		names[i] = arg.Base().String()
	}
	return fmt.Sprintf("%s(%s)", name, strings.Join(names, ", "))
}

func bases(list []typ) []typ {
	result := make([]typ, len(list))
	for i, t := range list {
		result[i] = t.Base()
	}
	return result
}

// castAsFunction resolves calls such as date(x).
func castAsFunction(name string, args []typ) *Func {
	to, err := types.Lookup(name, nil, false)
	if err != nil || len(args) != 1 {
		return nil
	}
	conversion, ok := Cast(args[0], to, Explicit)
	if !ok || args[0] == types.Record { // name(row) would be taken for row.name
		return nil
	}
	f := &Func{Name: name, Args: []typ{to}, Result: to, Strict: true}
	f.setCode(identity)
	if conversion.Convert != nil && args[0] != types.Unknown {
		f.Args, f.Volatility = bases(args), conversion.Volatility
		f.setCode(unaryCode(conversion.Convert))
	}
	return f
}

// RepeatsArgument reports whether a function is variadic in the argument at an index.
func RepeatsArgument(name string, index int) bool {
	return slices.ContainsFunc(functions[name], func(o *overload) bool { return o.variadic && len(o.Args) == index+1 })
}

// fitting returns the overloads that take n arguments, and their signatures with repeats written out.
func (c catalog) fitting(name string, n int) (overloads []*overload, signatures [][]typ) {
	for _, o := range c[name] {
		signature := slices.Clone(o.Args)
		for o.variadic && len(signature) < n {
			signature = append(signature, o.Args[len(o.Args)-1])
		}
		if len(signature) == n {
			overloads, signatures = append(overloads, o), append(signatures, signature)
		}
	}
	return overloads, signatures
}

func exactMatch(signatures [][]typ, args []typ) []int {
	if i := slices.IndexFunc(signatures, func(s []typ) bool { return slices.Equal(s, args) }); i >= 0 {
		return []int{i}
	}
	return nil
}

func preferred(t typ) bool {
	switch t {
	case types.Bool, types.Float8, types.OID, types.Text, types.Timestamptz, types.Interval, types.Inet:
		return true
	}
	return false
}

// bestMatches returns the indexes of the signatures that suit args best.
func bestMatches(signatures [][]typ, args []typ) []int {
	var matches []int
	for i, signature := range signatures {
		if accepts(signature, args) {
			matches = append(matches, i)
		}
	}
	keepBest := func(suits func(declared, actual typ) bool) {
		best, all := 0, matches
		matches = nil
		for _, i := range all {
			score := 0
			for position, actual := range args {
				if actual != types.Unknown && suits(signatures[i][position], actual) {
					score++
				}
			}
			if score > best {
				best, matches = score, nil
			}
			if score == best {
				matches = append(matches, i)
			}
		}
	}
	keepBest(func(declared, actual typ) bool { return declared == actual })
	keepBest(func(declared, actual typ) bool {
		return declared == actual || preferred(declared) && declared.Category() == actual.Category()
	})
	if len(matches) <= 1 || !slices.Contains(args, types.Unknown) {
		return matches
	}
	if narrowed := narrowByCategory(signatures, matches, args); len(narrowed) > 0 {
		matches = narrowed
	}

	// As a last resort, take the unknown arguments to have the one type of all the others.
	known := slices.Compact(slices.DeleteFunc(slices.Clone(args), func(t typ) bool { return t == types.Unknown }))
	if len(known) == 1 {
		assumed := slices.Repeat(known, len(args))
		narrowed := slices.DeleteFunc(slices.Clone(matches), func(i int) bool { return !accepts(signatures[i], assumed) })
		if len(narrowed) == 1 {
			return narrowed
		}
	}
	return matches
}

// narrowByCategory gives each unknown argument the string category if any match takes that, or else
// the category on which all agree, and then prefers the category's preferred type.
func narrowByCategory(signatures [][]typ, matches []int, args []typ) []int {
	narrowed := slices.Clone(matches)
	for position, actual := range args {
		if actual != types.Unknown {
			continue
		}
		some := func(test func(typ) bool) bool {
			return slices.ContainsFunc(matches, func(i int) bool { return test(signatures[i][position]) })
		}
		category := signatures[matches[0]][position].Category()
		if some(func(t typ) bool { return t.Category() == 'S' }) {
			category = 'S'
		} else if some(func(t typ) bool { return t.Category() != category }) {
			return nil
		}
		hasPreferred := some(func(t typ) bool { return t.Category() == category && preferred(t) })
		narrowed = slices.DeleteFunc(narrowed, func(i int) bool {
			declared := signatures[i][position]
			return declared.Category() != category || hasPreferred && !preferred(declared)
		})
	}
	return narrowed
}

func isPseudo(t typ) bool { return t.Kind() == types.KindNull }

func accepts(signature, args []typ) bool {
	if len(signature) != len(args) {
		return false
	}
	for i, declared := range signature {
		if !isPseudo(declared) && !castsImplicitly(args[i], declared) {
			return false
		}
	}
	_, ok := elementType(signature, args)
	return ok
}

// elementType returns what the polymorphic types of a call stand for, or Unknown if nothing says.
func elementType(signature, args []typ) (elem typ, ok bool) {
	var uses []typ
	for i, declared := range signature {
		switch actual := args[i]; {
		case !isPseudo(declared) || declared == anyType || actual == types.Unknown:
		case declared == anyArray || declared == anyCompatibleArray:
			if !actual.IsArray() {
				return typ{}, false
			}
			uses = append(uses, actual.Elem())
		case declared == anyNonArray && actual.IsArray(), declared == anyEnum && !actual.IsEnum():
			return typ{}, false
		default:
			uses = append(uses, actual)
		}
	}
	if slices.Contains(signature, anyCompatible) || slices.Contains(signature, anyCompatibleArray) {
		elem, err := CommonType("", uses)
		return elem, err == nil && !elem.IsArray()
	}
	if len(uses) == 0 {
		return types.Unknown, true
	}
	return uses[0], len(slices.Compact(uses)) == 1
}

// instantiate returns the overload with real types in place of its pseudo-types.
func (o *overload) instantiate(call, name string, signature, args []typ) (*Func, error) {
	if o.Result == (typ{}) {
		return nil, pgerr.New(pgerr.NotSupported, "%s is not supported", call)
	}
	elem, _ := elementType(signature, args)
	concrete := append(slices.Clone(signature), o.Result)
	for i, declared := range concrete {
		var err error
		switch {
		case !isPseudo(declared):
		case declared == anyType:
			concrete[i] = args[i]
			if args[i] == types.Unknown && name != "pg_typeof" {
				concrete[i] = types.Text
			}
		case elem == types.Unknown:
			err = pgerr.New(codeMismatch, "could not determine polymorphic type because input has type unknown")
		case i < len(args) && args[i].IsVector() && args[i].Elem() == elem:
			concrete[i] = args[i]
		case declared == anyArray || declared == anyCompatibleArray:
			concrete[i], err = types.ArrayOf(elem)
		default:
			concrete[i] = elem
		}
		if err != nil {
			return nil, err
		}
	}
	f := o.Func
	f.Name, f.Args, f.Result = name, slices.Clip(concrete[:len(args)]), concrete[len(args)]
	if len(f.Fields) > 0 && f.Fields[0].Type == anyElement {
		f.Fields = append([]Field{{f.Fields[0].Name, elem}}, f.Fields[1:]...)
	}
	if o.bind != nil {
		f.setCode(o.bind(f.Args))
	}
	f.Name = cmp.Or(o.operator, name)
	f.Work, f.Meter = withRepeats(&f, workOf(&f)), meterOf(&f)
	f.Revisits, f.Name = revisits(&f), name
	return &f, nil
}

// CommonType returns the type of a CASE, COALESCE, VALUES, UNION, ARRAY and so on, which construct
// names for the error. It has a modifier only if all inputs have the same.
func CommonType(construct string, inputs []types.Type) (types.Type, error) {
	common := types.Unknown
	for _, t := range bases(inputs) {
		switch {
		case t == types.Unknown || t == common:
		case common == types.Unknown:
			common = t
		case t.Category() != common.Category():
			return typ{}, pgerr.New(codeMismatch, "%s types %s and %s cannot be matched", construct, common, t)
		case !preferred(common) && castsImplicitly(common, t) && !castsImplicitly(t, common):
			common = t
		}
	}
	if common == types.Unknown {
		return types.Text, nil
	}
	same := true
	for _, t := range inputs {
		if !castsImplicitly(t, common) {
			return typ{}, pgerr.New("42846", "%s could not convert type %s to %s", construct, t.Base(), common)
		}
		same = same && t == inputs[0]
	}
	if same {
		return inputs[0], nil
	}
	return common, nil
}
