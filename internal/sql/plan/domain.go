package plan

import (
	"fmt"
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// A value of a domain has the domain's base type. The domain's constraints are tested where a value is cast to it, stored in a column of it,
// passed or returned as it, or assigned to a variable or a field of it. The expression then carries the domain as a mark, which gives a new
// table's or view's column its type. As in PostgreSQL a value with the mark is not tested again, so an outer join's NULL passes a NOT NULL.

const domainClause = "a domain's constraints"

// valueNames makes VALUE stand for a slot.
func valueNames(t types.Type, slot int) names {
	return namesOf("", nil, []Column{{Name: "value", Type: t}}, slot)
}

func (u *Unit) domain(oid uint32) *catalog.Enum { return u.enum(types.Type{OID: oid}) }

// DomainCollation returns the collation that a domain, which may be 0, gives to its values.
func (u *Unit) DomainCollation(oid uint32) catalog.Collation {
	if oid == 0 {
		return ""
	}
	return u.domain(oid).Base.Collation
}

// ofDomain returns the expression with a domain's mark, or with none.
func (e *expr) ofDomain(oid uint32) *expr {
	if e.domain == oid {
		return e
	}
	marked := *e
	marked.domain = oid
	return &marked
}

// sharedDomain returns the domain of some values if they all have the same one, and otherwise 0.
func sharedDomain(values ...*expr) uint32 {
	if slices.ContainsFunc(values, func(e *expr) bool { return e.domain != values[0].domain }) {
		return 0
	}
	return values[0].domain
}

// withinDomain returns a value that fails unless it meets the constraints of a domain, which may be 0.
func (u *Unit) withinDomain(e *expr, oid uint32) *expr {
	if oid == 0 || e.domain == oid {
		return e
	}
	def := u.domain(oid)
	if u.descend(); slices.Contains(u.domains, oid) {
		fail.With(Circular, "the constraints of domain %s cast to that domain", def.Name)
	}
	u.domains = append(u.domains, oid)
	defer func() { u.domains, u.nesting = u.domains[:len(u.domains)-1], u.nesting-1 }()

	e = u.withinDomain(e, def.Base.Domain)
	slot, tests := u.NewSlots(1), make([]*expr, len(def.Checks))
	u.stored(nil, 0, domainClause, func(s *scope) {
		s.names = valueNames(def.Base.Type, slot)
		for i, check := range def.Checks {
			tests[i] = u.condition(u.schema.parse(check.Expr), s, "CHECK")
		}
	})
	return compose(fmt.Sprint("domain ", oid), e.typ, func(f *exec.Frame) types.Value {
		v := e.eval(f)
		if f.Slots[slot] = v; v.IsNull() && def.Base.NotNull {
			fail.With("23502", "domain %s does not allow null values", def.Name)
		}
		for i, test := range tests {
			if holds := test.eval(f); !holds.Bool() && !holds.IsNull() {
				err := pgerr.New(exec.CheckViolation, "value for domain %s violates check constraint %q", def.Name, def.Checks[i].Name)
				err.Schema, err.Constraint = def.Schema, def.Checks[i].Name
				fail.Raise(err)
			}
		}
		return v
	}, e).hiding(tests...).ofDomain(oid)
}

// assignedToDomain is withinDomain for a value that may still lack the modifier of the domain's base.
func (u *Unit) assignedToDomain(e *expr, oid uint32) *expr {
	if oid == 0 || e.domain == oid {
		return e
	}
	return u.withinDomain(u.coerce(e, u.domain(oid).Base.Type, builtin.Assignment, ""), oid)
}

// rowsWithinDomains follows a cast. If that makes a table's row, or an array of those, it tests the fields that have a domain.
func (u *Unit) rowsWithinDomains(e *expr) *expr {
	if !scalarOf(e.typ).IsComposite() {
		return e
	}
	var tests []*expr
	fields := u.FieldsOfType(scalarOf(e.typ))
	if !slices.ContainsFunc(fields, func(c Column) bool { return c.Domain != 0 }) {
		return e
	}
	row := slotExpr(variable, u.NewSlots(1), scalarOf(e.typ))
	for i, field := range fields {
		if field.Domain != 0 {
			tests = append(tests, u.withinDomain(fieldAt(row, fields, i).ofDomain(0), field.Domain))
		}
	}
	return compose("fields within domains", e.typ, func(f *exec.Frame) types.Value {
		v := e.eval(f)
		rows := []types.Value{v}
		if e.typ.IsArray() && !v.IsNull() {
			rows = v.Array()
		}
		for _, f.Slots[row.slot] = range rows {
			for i := 0; i < len(tests) && !f.Slots[row.slot].IsNull(); i++ {
				f.Tick()
				tests[i].eval(f)
			}
		}
		return v
	}, e).hiding(tests...)
}

// testDomains returns the steps that test a write's new values before its triggers see them, or can replace them.
func (c *change) testDomains(w *write) (steps []exec.Step) {
	for i, column := range w.Table.Columns {
		if column.Domain != 0 && column.Generated == "" && w.event != catalog.OnDelete && w.changes(i) {
			test := c.domainCheck(w.Table, w.New, i).eval
			steps = append(steps, func(f *exec.Frame) bool { return test(f).Bool() })
		}
	}
	return steps
}

// ConvertColumn is Convert from a column of a statement's row to a field or a result, which may have a domain.
func (u *Unit) ConvertColumn(s *Statement, i int, to types.Type, domain uint32, context builtin.Context) exec.Expr {
	from := s.Columns[i]
	e := u.coerce(slotExpr(variable, s.First+i, from.Type), to, context, "the result")
	if from.Domain != domain {
		e = u.assignedToDomain(e, domain)
	}
	return u.noted(e)
}

// domainCheck is withinDomain as a constraint on a table's row. It is never false.
func (u *Unit) domainCheck(t *exec.Table, row, ordinal int) *expr {
	value := u.withinDomain(slotExpr(column, row+ordinal, t.Columns[ordinal].Type), t.Columns[ordinal].Domain)
	return compose("within domain", types.Bool, func(f *exec.Frame) types.Value {
		value.eval(f)
		return types.NewBool(true)
	}, value)
}

// DomainTest returns a value as one of a domain, or fails.
type DomainTest func(*exec.Frame, types.Value) types.Value

// DomainTest compiles withinDomain for a function's variable, between two of its statements. That also applies the modifier of the base. It returns nil if the domain is 0.
func (u *Unit) DomainTest(oid uint32) DomainTest {
	if oid == 0 {
		return nil
	}
	u.begin(nil)
	slot := u.NewSlots(1)
	test := u.assignedToDomain(slotExpr(variable, slot, u.domain(oid).Base.Type.Base()), oid).eval
	return func(f *exec.Frame, v types.Value) types.Value {
		f.Slots[slot] = v
		return test(f)
	}
}

// DeclareParam adds a parameter of a client's statement. If the type is a domain, it returns the test that must come before each run.
func (u *Unit) DeclareParam(t types.Type) DomainTest {
	p := Variable{Slot: u.NewSlots(1), Type: t}
	if def := u.schema.Catalog.EnumByOID(t.OID); def != nil && def.Base != nil {
		p.Type, p.Domain = u.domain(t.OID).Base.Type, t.OID
	}
	u.Params = append(u.Params, p)
	return u.DomainTest(p.Domain)
}

// withDomains has a function test its results. Its caller has tested the arguments, and PL/pgSQL tests what it assigns to OUT parameters.
func (u *Unit) withDomains(def *catalog.Function, body func(*exec.Frame)) func(*exec.Frame) {
	if !def.ReturnsDomain() || def.Outputs && def.Language != "sql" {
		return body
	}
	var tests []DomainTest
	for _, p := range def.Results {
		tests = append(tests, u.DomainTest(p.Domain))
	}
	return func(f *exec.Frame) {
		body(f)
		for i, test := range tests {
			if slot := len(def.Args) + i; test != nil {
				f.Slots[slot] = test(f, f.Slots[slot])
			}
		}
	}
}

// DomainsOfRow returns a domain or 0 for each of a function's results, if those are the columns of a table or a view.
func (u *Unit) DomainsOfRow(def *catalog.Function) []uint32 {
	domains := make([]uint32, len(def.Results))
	if def.RowType != 0 {
		columns := u.schema.Catalog.ColumnsOf(def.RowType)
		for i := range min(len(domains), len(columns)) {
			domains[i] = columns[i].Domain
		}
	}
	return domains
}

// defaultText returns a column's own default, or else that of its domain.
func (u *Unit) defaultText(c *catalog.Column) string {
	if c.Default != "" || c.Domain == 0 {
		return c.Default
	}
	return u.domain(c.Domain).Base.Default
}

// DescribeDomainCheck is Describe for a constraint of a domain.
func (s *Schema) DescribeDomainCheck(def *catalog.Enum, text string, style Style) string {
	return orAsStored(text, func() (shown string) {
		u := NewUnit(s)
		u.stored(nil, 0, domainClause, func(in *scope) {
			in.names = valueNames(def.Base.Type, u.NewSlots(1))
			shown = describer{u, in, style}.node(s.parse(text)).text
		})
		return shown
	})
}
