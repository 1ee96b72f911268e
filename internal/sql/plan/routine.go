package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
)

// choose picks among the functions of a name, and says which parameter each argument is for. It returns
// no routine if the call is one for package builtin.
//
// As in PostgreSQL the best fit wins wherever it is, and of equal signatures the first in the search path.
func (c candidates) choose(call *call, argNames []string) (*Routine, []int, error) {
	type fit struct {
		routine   *Routine
		positions []int
		ambiguous bool
	}
	var fits []fit
	var signatures [][]types.Type
	add := func(f fit, signature []types.Type) {
		switch i := slices.IndexFunc(signatures, func(s []types.Type) bool { return slices.Equal(s, signature) }); {
		case i < 0:
			fits, signatures = append(fits, f), append(signatures, signature)
		case f.routine != nil && fits[i].routine != nil && f.routine.Def.Namespace == fits[i].routine.Def.Namespace:
			if gathers, otherGathers := call.gathers(f.routine.Def), call.gathers(fits[i].routine.Def); gathers == otherGathers {
				fits[i].ambiguous = true // They differ only in what the call leaves to its default, or in where it begins to gather.
			} else if otherGathers {
				fits[i] = f
			}
		}
	}
	addRoutines := func(list []*Routine) {
		for _, r := range list {
			if at, ok := call.match(r.Def, argNames); ok {
				signature := make([]types.Type, len(at))
				for i, position := range at {
					signature[i] = call.wantedAt(r.Def, position)
				}
				add(fit{routine: r, positions: at}, signature)
			}
		}
	}
	addRoutines(c.routines[:c.before])
	if named := len(argNames) > 0 && argNames[len(argNames)-1] != ""; c.builtins && !named && !call.givesArray {
		for _, signature := range builtin.Signatures(call.name, len(call.args)) {
			add(fit{}, signature)
		}
	}
	addRoutines(c.routines[c.before:])

	i, err := builtin.Choose(call.name, signatures, typesOf(call.args))
	switch {
	case err == nil && fits[i].ambiguous:
		return nil, nil, pgerr.New("42725", "function %s is not unique", call.name)
	case err == nil:
		return fits[i].routine, fits[i].positions, nil
	case c.builtins && pgerr.From(err).Code == "42883" && (len(c.routines) == 0 || builtin.Exists(call.name)):
		return nil, nil, nil // It may be a cast, have named arguments, or be unsupported.
	}
	return nil, nil, err
}

func matchArguments(def *catalog.Function, argNames []string) (positions []int, ok bool) {
	for i, name := range argNames {
		if name != "" {
			i = slices.IndexFunc(def.Args, func(p catalog.Param) bool { return p.Name == name })
		}
		if i < 0 || i >= len(def.Args) || slices.Contains(positions, i) {
			return nil, false
		}
		positions = append(positions, i)
	}
	for i, p := range def.Args {
		if p.Default == "" && !slices.Contains(positions, i) {
			return nil, false
		}
	}
	return positions, true
}

// routineArguments puts the arguments in order, with defaults for those left out.
func (u *Unit) routineArguments(r *Routine, positions []int, given []*expr) []*expr {
	if t := u.oldEntryOf; t != nil && r.native == nil && !u.schema.Catalog.Owns(u.schema.Actor(r.Def.Owner).Role, t.Owner) {
		u.oldEntryOf = nil // The table's owner has not chosen the calls in another's defaults.
		defer func() { u.oldEntryOf = t }()
	}
	args := make([]*expr, len(r.Def.Args))
	for i, p := range r.Def.Args {
		if at := slices.Index(positions, i); at >= 0 {
			args[i] = u.coerce(given[at], p.Type, builtin.Implicit, "the argument").ofDomain(given[at].domain)
		} else {
			args[i] = u.defaultValue(p.Default, p.Type, p.Name)
		}
		if tested := u.assignedToDomain(args[i], p.Domain); tested != args[i] {
			tested.mutable = args[i].mutable // The test counts as a part of the function, which may be in an index.
			args[i] = tested
		}
	}
	return args
}

func volatility(def *catalog.Function) builtin.Volatility {
	switch def.Volatility {
	case "immutable":
		return builtin.Immutable
	case "stable":
		return builtin.Stable
	}
	return builtin.Volatile
}

// invoke returns a function that makes a call and returns the callee's frame, which it must Pop. It also returns the call's guard.
func (u *Unit) invoke(c *call) (func(f *exec.Frame, take exec.Taker) *exec.Frame, *guard) {
	r, args := c.routine, evalsOf(c.args)
	if !slices.Contains(u.calls, r) {
		u.calls = append(u.calls, r)
	}
	if u.Variables == nil && u.source != nil && r.native == nil {
		u.clientsCalls = append(u.clientsCalls, c)
	}
	u.CallsByName = u.CallsByName || r.native == nil && !u.inStoredExpr
	guard := r.guard()
	if t := u.oldEntryOf; t != nil && r.native == nil && u.schema.Catalog.AllowsOn(u.schema.Actor(t.Owner).Role, catalog.Execute, r.Def.Object()) {
		guard.needs = nil
	}
	u.noteCall(guard.needs)
	u.sites = append(u.sites, site{routine: r})
	if volatility(r.Def) == builtin.Volatile {
		u.volatiles++
	}
	switch {
	case r.native != nil:
		if volatility(r.Def) == builtin.Volatile && !r.Def.Set {
			u.acts, u.actingNatives = true, u.actingNatives+1
		}
	case volatility(r.Def) == builtin.Volatile:
		u.volatileCalls = append(u.volatileCalls, r)
	default:
		u.otherCalls = append(u.otherCalls, r)
	}
	stable := r.native == nil && volatility(r.Def) != builtin.Volatile
	renewable := r.isRenewable()
	return func(f *exec.Frame, take exec.Taker) *exec.Frame {
		guard.check(f)
		r := r
		if f.Outdated && renewable {
			r = r.renewed(f, HostOf(f).Current(u))
			defer HostOf(f).Enter(r.unit)()
		}
		r = r.here(f)
		f.Tick()
		callee, skip := f.Push(&r.unit.Layout), false
		for i, arg := range args {
			callee.Slots[i] = arg(f)
			skip = skip || r.Def.Strict && callee.Slots[i].IsNull()
		}
		if stable {
			callee.Pin(f.Snapshot())
		}
		if callee.Take = take; !skip {
			r.runVetted(callee)
		}
		return callee
	}, guard
}

func (r *Routine) runVetted(callee *exec.Frame) {
	if callee.Vet != nil && r.native == nil && r.build == nil {
		callee.Vet(r.Def.Object())
		r.unit.VetTypes(callee)
	}
	r.run(callee)
}

// isRenewable reports whether it is a user's function that sees the present tables, and so needs their present definitions.
func (r *Routine) isRenewable() bool {
	return r.native == nil && r.build == nil && volatility(r.Def) == builtin.Volatile
}

// renewed returns the same function, compiled for the present schema.
func (r *Routine) renewed(f *exec.Frame, present *Schema) *Routine {
	if present.Catalog != r.schema.Catalog {
		f.Spend(len(present.Catalog.Functions))
		def := catalog.Find(present.Catalog.Functions, func(def *catalog.Function) bool { return def.OID == r.Def.OID })
		if def == nil {
			fail.With("42883", "function %s has been dropped since the query that calls it began", r.Def.Name)
		}
		if !slices.EqualFunc(def.Results, r.Def.Results, func(a, b catalog.Param) bool { return a.Type == b.Type }) {
			fail.With("55006", "the result of function %s has changed since the query that calls it began", def.Name)
		}
		r = present.routine(def, nil).under(r.collation)
	}
	r.compileUnless(f.Interrupt)
	return r
}

// resultsOf returns the columns of a function's results, in new slots.
func (u *Unit) resultsOf(def *catalog.Function) *query {
	q := &query{first: u.NewSlots(len(def.Results))}
	var declared []catalog.Column
	if def.RowType != 0 {
		declared = u.schema.Catalog.ColumnsOf(def.RowType)
	}
	for i, p := range def.Results {
		q.columns = append(q.columns, Column{Name: p.Name, Type: p.Type, Collation: u.DomainCollation(p.Domain), Domain: p.Domain})
		if i < len(declared) {
			q.columns[i].Collation, q.columns[i].Domain = declared[i].Collation, declared[i].Domain
		}
		if p.Table != 0 {
			u.records[q.first+i] = u.FieldsOfOutput(p)
		}
	}
	return q
}

func (u *Unit) routineRows(c *call, q *query) {
	def := c.routine.Def
	invoke, guard := u.invoke(c)
	results, width := u.resultsOf(def), len(def.Results)
	q.columns, q.first = results.columns, results.first
	if !def.Set && c.routine.native == nil {
		call := func(f *exec.Frame) bool {
			copy(f.Slots[results.first:][:width], invoke(f, nil).Slots[len(def.Args):])
			f.Pop()
			return true
		}
		q.source = exec.Filter(exec.OneRow, call)
		q.rel = q.does(func(m emitter, _ *typed.Label) {
			if m.inlines(c.routine, guard) {
				m.call(c.routine, c.args, results.first, width)
			} else {
				m.Do(call)
			}
		})
		return
	}
	lazy := c.lazy
	q.source = func(next exec.Step) exec.Step {
		return func(f *exec.Frame) bool {
			var callee *exec.Frame
			row, more := f.Slots[q.first:][:width], true
			if lazy {
				more = f.Lazily(func(take exec.Taker) { callee = invoke(f, take) }, func(values []types.Value) bool {
					f.Tick()
					copy(row, values)
					return next(f)
				})
			} else {
				callee = invoke(f, nil)
			}
			if callee.Stream != nil {
				return streamRows(f, callee, row, next)
			}
			rows, bytes := callee.Result, callee.ResultBytes()
			copy(row, callee.Slots[len(def.Args):])
			f.Pop()
			if !def.Set {
				return next(f)
			}
			f.Keeping(bytes, func() {
				for ; more && len(rows) > 0; rows = rows[width:] {
					f.Tick()
					copy(row, rows)
					more = next(f)
				}
			})
			return more
		}
	}
	if c.routine.native == nil && !lazy {
		q.rel = q.loops(u.returningSet(c, guard, results.first, invoke))
	}
}

// streamRows hands next each row of a callee that makes them on demand, and then pops it.
func streamRows(f, callee *exec.Frame, row []types.Value, next exec.Step) bool {
	more := true
	for values := range callee.Stream {
		f.Tick()
		copy(row, values)
		if more = next(f); !more {
			break
		}
	}
	f.Pop()
	return more
}

func (u *Unit) procedureCall(n *pg.FuncCall) *query {
	for _, arg := range n.Args {
		if u.isPlaceholder(arg) { // A procedure's results are among its arguments.
			u.Params[arg.GetParamRef().Number-1].Type = types.Unknown
		}
	}
	c := u.resolve(n, &scope{clause: "CALL arguments"})
	if c.routine == nil || !c.routine.Def.Procedure {
		u.failAt(n.Location, "42809", "%s is not a procedure; use SELECT", c.name)
	}
	q := u.callRows(c)
	if c.routine.Def.ReturnsVoid() {
		q.columns = nil
	}
	return q
}
