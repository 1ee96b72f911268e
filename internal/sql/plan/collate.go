package plan

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/collation"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// Values always compare by their bytes. Where a collation says otherwise, the planner has their sort keys
// compared in their place. An expression gets its collation by the rules of PostgreSQL's manual.

// derivation says how an expression came by its collation. A higher one prevails.
type derivation uint8

const (
	byDefault derivation = iota
	fromColumn
	// indeterminate follows from columns whose collations differ.
	indeterminate
	fromClause
)

type collated struct {
	catalog.Collate
	derivation derivation
}

func columnCollation(c catalog.Collate) collated {
	if c == (catalog.Collate{}) {
		return collated{}
	}
	return collated{c, fromColumn}
}

// Collatable reports whether a type's values have a collation.
func Collatable(t types.Type) bool { return scalarOf(t).Category() == 'S' }

// commonCollation returns the collation in which some operands meet.
func commonCollation(operands ...*expr) (common collated) {
	for _, e := range operands {
		switch own := e.collation; {
		case own.derivation == byDefault || own.derivation < common.derivation || !Collatable(e.typ):
		case own.derivation > common.derivation:
			common = own
		case own == common:
		case own.derivation == fromClause:
			fail.With("42P21", "collation mismatch between explicit collations")
		default:
			common = collated{derivation: indeterminate}
		}
	}
	return common
}

// in returns the expression with another collation.
func (e *expr) in(c collated) *expr {
	if e.collation == c || !Collatable(e.typ) {
		return e
	}
	changed := *e
	changed.collation = c
	return &changed
}

// CollateNamed resolves a COLLATE clause for a value of a type. It returns the default for an empty name.
func (u *Unit) CollateNamed(name *[]*pg.Node, t types.Type) catalog.Collate {
	if len(*name) == 0 {
		return catalog.Collate{}
	}
	if !Collatable(t) {
		fail.With("42804", "collations are not supported by type %s", u.typeName(t))
	}
	last := lastName(*name)
	for _, in := range u.Path(u.schema.requireSchema(*name)) {
		if c, found := catalog.BuiltinCollate(last); found && in.Schema == catalog.CatalogSchema {
			return c
		}
		u.relyOnRelation(in, last)
		if def := u.schema.Catalog.Collation(in, last); def != nil {
			u.QualifyName(name, def.Schema)
			u.followName(def.Object(), name)
			return def.Collate()
		}
	}
	fail.With("42704", "collation %q for encoding \"UTF8\" does not exist", strings.Join(parse.Names(*name), "."))
	return catalog.Collate{}
}

// CollateText returns a collation's name, with its schema if the search path would not find it.
func (s *Schema) CollateText(c catalog.Collate) string {
	def := s.Catalog.CollationByOID(c.OID)
	switch {
	case c == catalog.Collate{}:
		return `"default"`
	case def == nil:
		return builtin.QuoteIdentifier(c.Builtin)
	case slices.Contains(s.Path(""), def.Namespace):
		return builtin.QuoteIdentifier(def.Name)
	}
	return FullName(def.Namespace, def.Name)
}

func (u *Unit) collateClause(n *pg.CollateClause, s *scope) (e *expr) {
	arg := u.known(u.expr(n.Arg, s))
	u.at(n.Location, func() { e = arg.in(collated{u.CollateNamed(&n.Collname, arg.typ), fromClause}) })
	return e
}

// rules returns those by which the expression's values compare.
func (e *expr) rules() collation.Rules {
	switch {
	case !Collatable(e.typ):
		return collation.Rules{}
	case e.collation.derivation == indeterminate:
		fail.With("42P22", "could not determine which collation to use for string comparison; use the COLLATE clause")
	}
	return e.collation.Rules
}

// orderKey returns an expression whose values are ordered by their bytes as e's are by its collation.
func orderKey(e *expr) *expr {
	if e.typ == types.Record {
		return rowKey(e, collation.Rules.Linguistic)
	}
	rules := e.rules()
	if !rules.Linguistic() {
		return e
	}
	key, result := sortKeyOf(rules), types.Bytea
	if e.typ.IsArray() {
		result = fail.Must(types.ArrayOf(result))
	}
	return compose(fmt.Sprint("sort key ", rules), result, func(f *exec.Frame) types.Value {
		v := e.eval(f)
		if v.IsNull() {
			return v
		}
		f.Spend(collation.Work(v.Size()))
		return f.Made(fail.Must(key(v)))
	}, e)
}

func sortKeyOf(rules collation.Rules) (key func(types.Value) (types.Value, error)) {
	sorter := rules.Sorter()
	return func(v types.Value) (types.Value, error) {
		text := v.Text()
		switch {
		case v.Kind() == types.KindArray && v.Size() > collation.MaxText:
			return v, collation.ErrTooLong
		case v.Kind() == types.KindArray:
			return types.MapArray(v, key)
		case v.Kind() == types.KindPadded:
			text = strings.TrimRight(text, " ")
		}
		text, err := sorter.Key(text)
		return types.NewBytes(text), err
	}
}

// equalityKey is orderKey for where only equality matters.
func equalityKey(e *expr) *expr {
	if e.typ == types.Record {
		return rowKey(e, func(r collation.Rules) bool { return r.Nondeterministic })
	}
	if !e.rules().Nondeterministic {
		return e
	}
	return orderKey(e)
}

// comparands returns two operands as a comparison must see them.
func comparands(op string, left, right *expr) (*expr, *expr) {
	requireFieldsAgree(left.fields, right.fields)
	common, key := commonCollation(left, right), orderKey
	if op == "=" || op == "<>" {
		key = equalityKey
	}
	return key(left.in(common)), key(right.in(common))
}

func mapped(list []*expr, f func(*expr) *expr) []*expr {
	result := make([]*expr, len(list))
	for i, e := range list {
		result[i] = f(e)
	}
	return result
}

// collateKeys has a block, whose clauses have been checked, sort and group by its collations.
func (b *block) collateKeys() {
	b.groupBy, b.distinctOn = mapped(b.groupBy, equalityKey), mapped(b.distinctOn, equalityKey)
	for i, key := range b.orderBy {
		b.orderBy[i].value = orderKey(key.value)
	}
}

// identify adds to a source the slots by which the rows of q are told apart, and returns them all.
func (u *Unit) identify(q *query) (identity []int, with func(exec.Source) exec.Source) {
	var keys []*expr
	for _, e := range q.outputs() {
		if key := equalityKey(e); key != e {
			keys = append(keys, key)
		} else {
			identity = append(identity, e.slot)
		}
	}
	if keys == nil {
		return identity, func(s exec.Source) exec.Source { return s }
	}
	first := u.NewSlots(len(keys))
	return append(identity, exec.Span(first, len(keys))...), func(s exec.Source) exec.Source { return exec.Project(s, first, evalsOf(keys)) }
}

// keyedFacts restates equalities in terms of sort keys, which is what an index of a collated column may hold.
func keyedFacts(facts []fact) (keyed []fact) {
	for _, f := range facts {
		isEquality := f.op == "=" || f.op == "in" || f.op == "is null"
		if c := f.subject.collation; isEquality && c.Linguistic() && Collatable(f.subject.typ) {
			value := *f.value
			if value.collation, value.typ = c, f.subject.typ; f.op == "in" {
				value.typ = fail.Must(types.ArrayOf(types.Text))
			}
			f.subject, f.value = orderKey(f.subject), orderKey(&value)
			keyed = append(keyed, f)
		}
	}
	return keyed
}

// indexKey returns what an index holds of a value. One that keeps values apart holds the text itself if it
// can, so that a foreign key can look for it. So does one that is declared for patterns.
func indexKey(index *catalog.Index, column catalog.IndexColumn, value *expr) *expr {
	if index.Unique || index.Constraint || strings.HasSuffix(column.Class, "_pattern_ops") {
		return equalityKey(value)
	}
	return orderKey(value)
}

// searching are the functions and operators that would have to find a text that is merely equal to another.
var searching = strings.Fields(`~~ !~~ ~~* !~~* ~ !~ ~* !~* ^@ @> <@ && position strpos replace split_part starts_with
	string_to_array string_to_table array_position array_positions array_remove array_replace`)

// collatedFunc returns a built-in function as it works on operands that have a collation.
func collatedFunc(fn *builtin.Func, operands []*expr) *builtin.Func {
	common := commonCollation(operands...)
	if common.Collate == (catalog.Collate{}) {
		return fn
	}
	if common.Nondeterministic && (slices.Contains(searching, fn.Name) || strings.HasPrefix(fn.Name, "regexp_")) {
		fail.Unsupported("%s under a nondeterministic collation", fn.Name)
	}
	var key func(types.Value) (types.Value, error)
	if common.Linguistic() {
		key = sortKeyOf(common.Rules)
	}
	if strings.HasPrefix(common.Builtin, "C.") { // which changes case as the default does
		return fn
	}
	if !common.Linguistic() && fn.IsRegexp() {
		return regexpInASCII(fn)
	}
	return fn.Collated(common.Rules, key)
}

// regexpInASCII refuses the searches that would tell that the collation "C" knows no letters but those of ASCII.
func regexpInASCII(fn *builtin.Func) *builtin.Func {
	changed := *fn
	changed.Variant, changed.Meter = "C", func(args []types.Value, spend func(int)) types.Value {
		if spend(args[0].Size()); fn.NeedsUnicode(args) {
			fail.Unsupported(`a regular expression that has classes or ignores case, on text beyond ASCII under the collation "C",`)
		}
		return fn.Meter(args, spend)
	}
	return &changed
}

// payingForKey pays for the sort key that min or max is going to make of a value.
func payingForKey(e *expr) *expr {
	return compose("to be keyed", e.typ, func(f *exec.Frame) types.Value {
		v := e.eval(f)
		f.Spend(collation.Work(v.Size()))
		return v
	}, e)
}

// maxCollatedForms bounds how often one function is compiled, since a client can name any number of locales.
const maxCollatedForms = 32

// under returns the form of a function whose parameters have a collation.
func (r *Routine) under(c catalog.Collate) *Routine {
	if c == (catalog.Collate{}) || r.native != nil {
		return r
	}
	r.collatedMu.Lock()
	defer r.collatedMu.Unlock()
	if r.collated[c] == nil {
		if len(r.collated) == maxCollatedForms {
			fail.With(pgerr.LimitExceeded, "function %s may be called under %d collations", r.Def.Name, maxCollatedForms)
		}
		if r.collated == nil {
			r.collated = map[catalog.Collate]*Routine{}
		}
		r.collated[c] = &Routine{Def: r.Def, schema: r.schema, collate: c}
	}
	return r.collated[c]
}
