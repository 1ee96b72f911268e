package plan

import (
	"fmt"
	"slices"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// findSequence returns the sequence that a name means, or nil.
func (u *Unit) findSequence(name *pg.RangeVar) *exec.Sequence {
	in, _ := u.Locate(name)
	if def := u.schema.Catalog.Sequence(in, name.Relname); def != nil {
		return exec.NewSequence(def)
	}
	return nil
}

// nextvalOfLiteral compiles nextval of a sequence that a literal names, as a serial column's default does. It
// relies on that sequence alone, where a name that is computed relies on the whole catalog. It returns
// nil for any other argument.
func (u *Unit) nextvalOfLiteral(args []*pg.Node) *expr {
	arg, literal := soleRegclass(args)
	if literal == nil {
		return nil
	}
	name := ParseRelationName(literal.Sval)
	s := u.findSequence(name)
	if s == nil {
		if _, isOID := types.ParseText(types.OID, literal.Sval, nil); isOID == nil {
			return nil
		}
		if _, found := u.Locate(name); found {
			fail.With("42809", "%q is not a sequence", name.Relname)
		}
		u.Table(name) // which says that there is none
	}
	u.qualifyRegclass(arg)

	var allowed atomic.Pointer[catalog.Role]
	return u.nextval(s, func(f *exec.Frame) {
		if f.Role != allowed.Load() || f.Newer != nil || f.Roles != nil { // A superuser is nil.
			s.Require(f.Run, catalog.Usage, catalog.Update)
			if f.Roles == nil { // The change may be undone.
				allowed.Store(f.Role)
			}
		}
	})
}

// soleRegclass returns the literal that is a call's only argument, beneath any casts to regclass, or nil.
func soleRegclass(args []*pg.Node) (arg *pg.Node, literal *pg.String) {
	if len(args) != 1 {
		return nil, nil
	}
	arg = beneathCasts(args[0], "regclass")
	return arg, arg.GetAConst().GetSval()
}

// currvalOfLiteral compiles currval of a sequence that a literal names, and returns nil for any other argument. Only a
// gateway looks a name up as it runs, so the call would keep its transaction from being run again beside an adjudicator.
func (u *Unit) currvalOfLiteral(args []*pg.Node) *expr {
	arg, literal := soleRegclass(args)
	if literal == nil || isNumbered(literal.Sval) {
		return nil
	}
	s := u.findSequence(ParseRelationName(literal.Sval))
	if s == nil {
		return nil
	}
	u.qualifyRegclass(arg)
	u.noteVolatileNative()
	u.note(seesDraws)
	u.UsesTables = true
	return compose(fmt.Sprint("currval ", s.OID), types.Int8, func(f *exec.Frame) types.Value {
		return types.NewInt(s.Current(f.Run))
	}).mark(builtin.Volatile)
}

// CallsNextval reports whether the unit itself does.
func (u *Unit) CallsNextval() bool {
	return u.Draws || slices.ContainsFunc(u.calls, func(r *Routine) bool { return r.native != nil && r.native.Draws })
}

func (u *Unit) noteVolatileNative() {
	u.volatiles, u.acts, u.actingNatives = u.volatiles+1, true, u.actingNatives+1
}

func (u *Unit) nextval(s *exec.Sequence, authorize func(f *exec.Frame)) *expr {
	u.noteVolatileNative()
	u.note(draws)
	return compose(fmt.Sprint("nextval ", s.OID), types.Int8, func(f *exec.Frame) types.Value {
		authorize(f)
		return types.NewInt(s.Next(f.Run))
	}).mark(builtin.Volatile)
}

// ColumnDefault compiles what a column gets if it is given no value.
func (u *Unit) ColumnDefault(t *catalog.Table, ordinal int) (value exec.Expr, volatile bool) {
	e := u.defaultOf(t, ordinal)
	return e.eval, e.volatile
}

func (u *Unit) defaultOf(t *catalog.Table, ordinal int) *expr {
	column := &t.Columns[ordinal]
	if column.Identity == "" {
		return u.defaultValue(u.defaultText(column), column.Type, column.Name)
	}
	def := u.schema.Catalog.IdentitySequence(t, ordinal)
	u.relyOnRelation(def.Namespace, def.Name)
	e := u.nextval(exec.NewSequence(def), func(*exec.Frame) {}) // Whoever may insert may draw.
	e.typ = def.Type
	return u.coerce(e, column.Type, builtin.Assignment, "the column")
}

// sequenceRow compiles reading a sequence as a table.
func (u *Unit) sequenceRow(s *exec.Sequence) *query {
	u.Need(catalog.Select, s.Object())
	u.Local = true
	u.note(seesDraws)
	q := &query{rel: oneRow(), first: u.NewSlots(3)}
	q.columns = []Column{{Name: "last_value", Type: types.Int8}, {Name: "log_cnt", Type: types.Int8}, {Name: "is_called", Type: types.Bool}}
	q.source = before(func(f *exec.Frame) {
		at := s.Shown(f.Run)
		copy(f.Slots[q.first:], []types.Value{types.NewInt(at.Last), types.NewInt(0), types.NewBool(at.Called)})
	}, q.source)
	return q
}
