package plpgsql

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
)

// block is a level of names: the function's parameters, a block's variables, or a loop's.
type block struct {
	parent    *block
	label     string
	variables map[string]*variable
	// exit and again are the signals of EXIT and CONTINUE. Only a loop has again.
	exit, again signal
	// caught is the first slot of the error that a handler is handling, or 0.
	caught int
}

// variable is a scalar, or a record.
type variable struct {
	name string
	slot int
	typ  types.Type
	// collation is that of the column from which it has its type. One that is no field otherwise has that of the arguments.
	collation         catalog.Collation
	constant, notNull bool
	// check is set if it is a field of a RECORD that is assigned to, and fails if the record now lacks it.
	check func(*exec.Frame)

	domain uint32
	// accept, if set, is given each value before it is assigned. It tests a domain, or passes the value on to where it belongs.
	accept func(*exec.Frame, types.Value) types.Value
	// fieldTest tests the domain of a field. It is not accept, since a query that finds no row leaves NULL in any field.
	fieldTest plan.DomainTest
	// A record that is not fixed is a RECORD: see record.go. The slot of any record is NULL if the record is.
	record, fixed bool
	// fields are shapes[shape], which is what the latest assignment in the text gives it.
	fields []*variable
	shapes [][]*variable
	shape  int
	// early says that it was asked for fields that no assignment had yet given it.
	early bool
	// ofTrigger is set on NEW and OLD.
	ofTrigger bool
	// within is set on a field of a RECORD that holds a row, and cursor on a cursor.
	within *variable
	cursor *cursorVariable
}

func (c *compiler) enter(label string) *block {
	c.signals++
	c.block = &block{parent: c.block, label: label, variables: map[string]*variable{}, exit: c.signals}
	return c.block
}

func (c *compiler) leave() { c.block = c.block.parent }

func (c *compiler) declare(name string, t types.Type) *variable {
	v := &variable{name: name, slot: c.unit.NewSlots(1), typ: t}
	c.block.variables[name] = v
	return v
}

// declareRow declares a RECORD of a function that is bound late.
func (c *compiler) declareRow(name string) *variable {
	v := c.declare(name, types.Record)
	v.record = true
	return v
}

func (c *compiler) declareTriggerRow(name string, slot int) {
	v := &variable{name: name, slot: slot, record: true, fixed: true, ofTrigger: true}
	for i, column := range c.unit.Trigger.Columns {
		v.fields = append(v.fields, &variable{name: column.Name, slot: slot + 1 + i, typ: column.Type, collation: column.Collation, domain: column.Domain})
		v.fields[i].fieldTest = c.unit.DomainTest(column.Domain)
	}
	v.shapes, c.block.variables[name] = [][]*variable{v.fields}, v
}

func (c *compiler) declareParameters() {
	names := c.enter(c.def.Name).variables
	params := c.def.Parameters()
	if c.def.Language == "sql" {
		params = slices.DeleteFunc(params, func(p catalog.Parameter) bool { return p.Arg < 0 })
	} else if len(params) > 0 && params[0].Number == 0 {
		// The version that made it numbered the inputs alone, and its body was written for that.
		slices.SortStableFunc(params, func(a, b catalog.Parameter) int { return cmp.Compare(c.slotOf(a), c.slotOf(b)) })
	}
	for i, p := range params {
		v := &variable{name: p.Name, slot: c.slotOf(p), typ: p.Type, collation: c.unit.DomainCollation(p.Domain), domain: p.Domain, accept: c.unit.DomainTest(p.Domain)}
		if p.Table != 0 {
			v.slot, v.record, v.fixed = c.unit.NewSlots(1), true, true
			c.declareFields(v, c.unit.FieldsOfOutput(p.Param))
		}
		names[p.Name], names["$"+strconv.Itoa(i+1)] = v, v
	}
	if rows := c.unit.Trigger; rows != nil {
		maps.DeleteFunc(names, func(name string, _ *variable) bool { return !strings.HasPrefix(name, "tg_") })
		c.declareTriggerRow("old", rows.Old)
		c.declareTriggerRow("new", rows.New)
	}
}

// slotOf returns where a parameter lives. An output that is also an input lives in its argument's slot.
func (c *compiler) slotOf(p catalog.Parameter) int {
	if p.Arg >= 0 {
		return p.Arg
	}
	return len(c.def.Args) + p.Result
}

// find resolves a name, which may start with a block's label and end with a record's field.
func (c *compiler) find(name []string) (v, record *variable) {
	for b := c.block; b != nil; b = b.parent {
		rest := name
		if len(name) > 1 && b.label == name[0] && b.variables[name[1]] != nil {
			rest = name[1:]
		}
		switch v := b.variables[rest[0]]; {
		case v != nil && len(rest) == 1:
			return v, nil
		case v != nil && v.record && len(rest) == 2:
			return v.field(rest[1]), v
		}
	}
	return nil, nil
}

// Lookup implements plan.Variables.
func (c *compiler) Lookup(name []string) (plan.Variable, bool) {
	v, record := c.find(name)
	switch {
	case v == nil && record != nil && record.fixed:
		record.failWithout(name[len(name)-1])
	case v == nil && record != nil:
		record.early = true
		if record.shapes == nil {
			record.failUnassigned()
		}
		record.failWithout(name[len(name)-1])
	case v == nil || v.record:
		return plan.Variable{}, false
	case record != nil && !record.fixed:
		return plan.Variable{Slot: v.slot, Type: v.typ, Collation: v.collation, Domain: v.domain, Check: record.checkField(v)}, true
	case record != nil:
		return plan.Variable{Slot: v.slot, Type: v.typ, Collation: v.collation, Domain: v.domain}, true
	}
	return plan.Variable{Slot: v.slot, Type: v.typ, Collation: cmp.Or(v.collation, c.unit.Collation), Domain: v.domain}, true
}

// Conflict implements plan.Variables.
func (c *compiler) Conflict() string { return c.conflict }

// declaration compiles one entry after DECLARE into what sets the variable when its block starts.
func (c *compiler) declaration() action {
	name := c.name()
	if c.block.variables[name] != nil {
		fail.With(parse.SyntaxError, "duplicate declaration at or near %q", name)
	}
	if c.accept("alias", "for") {
		c.block.variables[name] = c.target()
		c.expect(";")
		return func(*exec.Frame) signal { return proceed }
	}
	if c.at("cursor", "scroll", "no", "refcursor") {
		return c.declareCursor(name)
	}
	v := &variable{name: name, slot: c.unit.NewSlots(1), constant: c.accept("constant")}
	c.declareType(v, c.textUntil(";", ":=", "=", "default", "not"))
	v.notNull = c.accept("not", "null")
	start := v.clear()
	if c.nesting == 0 { // A frame begins with NULL in all its slots.
		c.does(start, func(*typed.Builder) {})
	}
	if c.accept(":=") || c.accept("=") || c.accept("default") {
		start = c.assignment(v)
	} else if c.expect(";"); v.notNull {
		fail.With("22004", "variable %q must have a default value, since it's declared NOT NULL", name)
	} else if v.domain != 0 {
		start = func(f *exec.Frame) signal {
			v.set(f, types.Null)
			return proceed
		}
	}
	c.block.variables[name] = v
	return start
}

func (v *variable) clear() action {
	slot, fields := v.slot, v.fields
	return func(f *exec.Frame) signal {
		f.Slots[slot] = types.Null
		for _, field := range fields {
			f.Slots[field.slot] = types.Null
		}
		return proceed
	}
}

func (c *compiler) declareType(v *variable, text string) {
	s := newScanner(text)
	name := s.dottedName()
	last := plan.RelationName(name)
	whole := s.peek().Kind == parse.End
	switch {
	case whole && len(name) == 1 && name[0] == "record" && c.late:
		v.record, v.typ = true, types.Record
	case whole && len(name) == 1 && name[0] == "record":
		if i := len(c.records); i < len(c.foreseen) && c.foreseen[i].namedTooEarly() {
			v.shapes = c.foreseen[i].shapes
			v.fields = v.shapes[0]
		}
		v.record, c.records = true, append(c.records, v)
	case s.accept("%", "rowtype"), whole && !isType(last.Relname) && c.unit.RowType(last) != nil:
		if c.unit.RowType(last) == nil {
			c.unit.Table(last) // which says why not
		}
		c.declareFields(v, plan.FieldsLike(c.unit.RowType(last)))
		v.record, v.fixed = true, true
	case s.accept("%", "type"):
		if like, _ := c.find(name); like != nil && !like.record {
			v.typ, v.collation, v.domain = like.typ, like.collation, like.domain
			break
		}
		if len(name) == 1 {
			fail.With("42704", "variable %q does not exist", name[0])
		}
		t := c.unit.TableForType(plan.RelationName(name[:len(name)-1]))
		column := t.Columns[plan.ColumnOf(t.Table, last.Relname)]
		v.typ, v.collation, v.domain = column.Type, column.Collation, column.Domain
	default:
		if slices.Contains(strings.Fields(strings.ToLower(text)), "collate") {
			fail.Unsupported("COLLATE in a declaration")
		}
		cast := fail.Must(c.parser().Expr("CAST(NULL AS " + text + "\n)")).GetTypeCast()
		if cast == nil {
			fail.With(parse.SyntaxError, "invalid type name %q", strings.TrimSpace(text))
		}
		declared := c.unit.DeclaredType(cast.TypeName)
		v.typ, v.collation, v.domain = declared.Type, c.unit.DomainCollation(declared.Domain), declared.Domain
	}
	v.accept = c.unit.DomainTest(v.domain)
}

// declareFields gives a record the fields that it will always have.
func (c *compiler) declareFields(v *variable, columns []plan.Column) {
	c.reshape(v, columns)
	for _, field := range v.fields {
		field.fieldTest = c.unit.DomainTest(field.domain)
	}
}

func isType(name string) bool {
	_, err := types.Lookup(name, nil, false)
	return err == nil
}

// target reads the name of a variable that is assigned to.
func (c *compiler) target() *variable {
	name := c.dottedName()
	v, record := c.find(name)
	if part := c.partOfComposite(name); v == nil && part != nil {
		return part
	}
	switch field := name[len(name)-1]; {
	case record != nil && record.holdsRow():
		return &variable{name: field, within: record}
	case v == nil && record != nil && record.ofTrigger: // The function may serve other tables too.
		return &variable{name: field, slot: record.slot, typ: types.Text, check: func(*exec.Frame) { record.failWithout(field) }}
	case v == nil:
		fail.With(parse.SyntaxError, "%q is not a known variable", strings.Join(name, "."))
	case v.constant:
		fail.With("22005", "variable %q is declared CONSTANT", v.name)
	}
	c.assigned = append(c.assigned, v)
	if record != nil && !record.fixed {
		return &variable{name: v.name, slot: v.slot, typ: v.typ, accept: c.unit.DomainTest(v.domain), check: record.checkField(v)}
	}
	if record != nil {
		return &variable{name: v.name, slot: v.slot, typ: v.typ, accept: v.fieldTest, check: func(f *exec.Frame) { f.Slots[record.slot] = types.NewInt(0) }}
	}
	return v
}

func (c *compiler) targets() []*variable {
	list := []*variable{c.target()}
	for !list[0].record && c.accept(",") {
		list = append(list, c.target())
	}
	if len(list) == 1 && !list[0].record && list[0].typ.IsComposite() {
		return c.partsOf(list[0])
	}
	return list
}

func (v *variable) set(f *exec.Frame, value types.Value) {
	if v.check != nil {
		v.check(f)
	}
	if v.notNull && value.IsNull() {
		fail.With("22004", "null value cannot be assigned to variable %q declared NOT NULL", v.name)
	}
	if v.accept != nil {
		value = v.accept(f, value)
	}
	f.Slots[v.slot] = value
}

// assignment compiles what follows :=.
func (c *compiler) assignment(v *variable) action {
	text := c.textUntil(";")
	c.next()
	if v.record && c.isNullLiteral(text) {
		return v.clear()
	}
	if v.record {
		return c.rowAssignment(v, text)
	}
	if unit := c.unit; v.within != nil {
		value := c.anyValue(text)
		return func(f *exec.Frame) signal {
			given, t := value(f)
			v.setLate(f, unit, given, t)
			return proceed
		}
	}
	value, _ := c.value(text, v.typ)
	set := func(f *exec.Frame) signal {
		v.set(f, value(f))
		return proceed
	}
	if !v.isPlain() {
		return set
	}
	return c.does(set, func(b *typed.Builder) { c.typedValue(value).Emit(b, v.slot) })
}

func (c *compiler) isNullLiteral(text string) bool {
	n, err := c.parser().Expr(text)
	fail.IfTransient(err)
	return err == nil && n.GetAConst().GetIsnull()
}

// storer moves a statement's current row into variables.
type storer struct {
	targets []*variable
	values  []exec.Expr
	// record and shape are set if the targets are the fields of a RECORD.
	record *variable
	shape  types.Value
	// scratch is the first of the slots in which a record's new fields wait until all have been converted.
	scratch int
}

func (c *compiler) storer(s *plan.Statement, targets []*variable) *storer {
	st := &storer{targets: targets}
	if v := targets[0]; v.record {
		if !v.fixed {
			c.reshape(v, s.Columns)
		}
		st.targets, st.record, st.shape = v.fields, v, types.NewInt(int64(v.shape))
		st.scratch = c.unit.NewSlots(len(v.fields))
	}
	for i, v := range st.targets {
		value := func(*exec.Frame) types.Value { return types.Null }
		if i < len(s.Columns) {
			domain := v.domain
			if v.accept != nil { // which tests it
				domain = 0
			}
			value = c.noteValue(c.unit.ConvertColumn(s, i, v.typ, domain, builtin.PLAssignment))
		}
		st.values = append(st.values, value)
	}
	return st
}

// store sets the variables, to NULL if there is no row.
func (st *storer) store(f *exec.Frame, row bool) {
	value := func(i int) types.Value {
		if row {
			return st.values[i](f)
		}
		return types.Null
	}
	if st.record == nil {
		for i, v := range st.targets {
			v.set(f, value(i))
		}
		return
	}
	for i := range st.targets {
		f.Slots[st.scratch+i] = value(i)
	}
	for i, v := range st.targets {
		v.set(f, f.Slots[st.scratch+i])
	}
	f.Slots[st.record.slot] = st.shape
}
