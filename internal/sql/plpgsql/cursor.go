package plpgsql

import (
	"math"
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// cursorVariable is what makes a variable a cursor. It can be used only in its own function.
type cursorVariable struct {
	// state is the place of its *cursor, which is nil or closed unless it is open.
	state int
	// query and params are set if it was declared with a query.
	query  producer
	params []*variable
}

// cursor keeps the rows that its query has made, so it can scroll.
type cursor struct {
	*result
	// at is the present row, counted from 1. It may be just before the first, or just after the last.
	at int
}

// open starts the site's statement for a cursor. If nobody can tell when its rows are made, they are all made at once,
// and only an error waits for its turn. One that changes rows runs whole at the first fetch, as in PostgreSQL.
func (s *site) open(f *exec.Frame, canTell func(*lateUnit) bool) *result {
	r, lazy := new(result), false
	f.OpenQuery(func(q *exec.OpenQuery) {
		s.enter(f, func(l *lateUnit, inner *exec.Frame) {
			l.statement.Authorize(inner)
			*r = l.empty
			r.whole = l.ChangesRows()
			if r.query, lazy = q, canTell(l); lazy {
				inner.Pin(inner.Snapshot())
			}
			r.suspend = q.Suspend
			if !r.whole {
				r.suspend = func() bool {
					defer plan.HostOf(f).Suspend(l.Unit)()
					return q.Suspend()
				}
			}
			if r.suspend() {
				l.rows(inner, r, 0)
			}
		})
	})
	if !lazy && !r.whole && r.returnsRows {
		r.err = f.Tolerate(func() { r.reach(math.MaxInt) })
	}
	return r
}

var errCursorFailed = pgerr.New("55000", "the cursor cannot be run, because its query has failed")

// reach reports whether there are so many rows, and makes any that are missing.
func (r *result) reach(rows int) bool {
	if r.err == errCursorFailed { // It may have rows whose writes have been rolled back.
		fail.Raise(r.err)
	}
	if r.query != nil && len(r.rows) < rows {
		waiting := r.err
		r.wanted, r.err = rows, errCursorFailed
		fail.If(waiting)
		if r.whole {
			r.wanted = math.MaxInt
		}
		r.query.Resume()
		r.err = nil
	}
	return len(r.rows) >= rows
}

// opened returns the variable's cursor, or nil if it is not open.
func (cv *cursorVariable) opened(f *exec.Frame) *cursor {
	if open, _ := f.State[cv.state].(*cursor); open != nil && !open.query.Closed() {
		return open
	}
	return nil
}

// closingCursors lets none outlive a function, however that ends.
func closingCursors(function func(f *exec.Frame)) func(f *exec.Frame) {
	return func(f *exec.Frame) {
		before := f.QueriesOpened()
		defer f.CloseQueries(before)
		function(f)
		f.CloseQueries(before)
		fail.If(f.TxErr)
	}
}

// declareCursor compiles what follows a cursor's name in a declaration.
func (c *compiler) declareCursor(name string) action {
	c.requireLate()
	cv := &cursorVariable{state: c.unit.NewState()}
	if !c.accept("refcursor") {
		c.acceptScroll()
		c.expect("cursor")
		c.enter("")
		for more := c.accept("("); more; more = c.listGoesOn() {
			param := c.declare(c.name(), types.Type{})
			c.declareType(param, c.textUntil(",", ")"))
			cv.params = append(cv.params, param)
		}
		if !c.accept("is") {
			c.expect("for")
		}
		cv.query = c.lateStatement(c.parseSQL(c.textUntil(";")))
		c.leave()
	}
	initial := func(*exec.Frame) types.Value { return types.Null }
	if cv.query == nil && (c.accept(":=") || c.accept("=") || c.accept("default")) {
		c.unit.RequireFinalized("an initial value of a refcursor")
		initial = c.valueUntil(types.Text, ";")
	}
	c.expect(";")
	v := c.declare(name, types.Text)
	v.cursor = cv
	return func(f *exec.Frame) signal {
		if open := cv.opened(f); open != nil {
			open.query.Close()
		}
		f.State[cv.state], f.Slots[v.slot] = nil, initial(f)
		return proceed
	}
}

// listGoesOn passes the comma after a member of a list, or else the list's closing bracket.
func (c *compiler) listGoesOn() bool {
	if c.accept(",") {
		return true
	}
	c.expect(")")
	return false
}

func (c *compiler) acceptScroll() {
	if !c.accept("scroll") {
		c.accept("no", "scroll")
	}
}

func (c *compiler) atCursor() bool {
	if ahead := c.scanner; ahead.atName() {
		v, _ := c.find([]string{ahead.name()})
		return v != nil && v.cursor != nil
	}
	return false
}

func (c *compiler) cursorName() *variable {
	name := c.name()
	v, _ := c.find([]string{name})
	if v == nil {
		fail.With(parse.SyntaxError, "%q is not a known variable", name)
	} else if v.cursor == nil {
		fail.With("42804", "variable %q must be of type cursor or refcursor", name)
	}
	return v
}

// boundQuery compiles the arguments of a cursor that was declared with a query.
func (c *compiler) boundQuery(v *variable) producer {
	params := v.cursor.params
	values, given := make([]exec.Expr, len(params)), 0
	for more := len(params) > 0 && c.accept("("); more; more = c.listGoesOn() {
		i := given
		if ahead := c.scanner; ahead.atName() {
			if name := ahead.name(); ahead.accept(":=") {
				i, c.scanner = slices.IndexFunc(params, func(p *variable) bool { return p.name == name }), ahead
			}
		}
		if i < 0 || i >= len(params) || values[i] != nil {
			fail.With(parse.SyntaxError, "wrong arguments for cursor %q", v.name)
		}
		values[i], given = c.valueUntil(params[i].typ, ",", ")"), given+1
	}
	if given < len(params) || v.cursor.query == nil {
		fail.With(parse.SyntaxError, "cursor %q lacks its query, or some of its arguments", v.name)
	}
	record := c.recorder(setsFoundToo)
	return func(f *exec.Frame, limit int) *result {
		if v.cursor.opened(f) != nil {
			fail.With("42P03", "cursor %q already in use", v.name)
		}
		for i, param := range params {
			param.set(f, values[i](f))
		}
		if len(params) > 0 { // In PostgreSQL, they come from a SELECT INTO.
			record(f, 1)
		}
		return v.cursor.query(f, limit)
	}
}

func (c *compiler) openStatement() action {
	v := c.cursorName()
	var query producer
	if v.cursor.query != nil {
		query = c.boundQuery(v)
	} else {
		c.acceptScroll()
		c.expect("for")
		query = c.queryUntil(";")
	}
	return func(f *exec.Frame) signal {
		if v.cursor.opened(f) != nil {
			fail.With("42P03", "cursor %q already in use", v.name)
		}
		r := query(f, onDemand)
		if !r.returnsRows {
			fail.With("42P11", "cannot open a statement that returns no rows as a cursor")
		}
		if f.State[v.cursor.state] = (&cursor{result: r}); f.Slots[v.slot].IsNull() {
			f.Slots[v.slot] = types.NewText(v.name)
		}
		return proceed
	}
}

// queryUntil compiles a query that is written out, or EXECUTE.
func (c *compiler) queryUntil(end string) producer {
	if c.accept("execute") {
		return c.executeUntil(end)
	}
	return c.lateStatement(c.parseSQL(c.textUntil(end)))
}

func (v *variable) open(f *exec.Frame) *cursor {
	open := v.cursor.opened(f)
	if open == nil {
		fail.With("34000", "cursor %q does not exist", v.name)
	}
	return open
}

func (c *compiler) closeStatement() action {
	v := c.cursorName()
	return func(f *exec.Frame) signal {
		v.open(f).query.Close()
		f.State[v.cursor.state] = nil
		return proceed
	}
}

// motion says where a FETCH or a MOVE goes.
type motion struct {
	// count is multiplied by sign.
	count exec.Expr
	sign  int64
	// absolute counts from the first row, or back from the last.
	absolute bool
	// passes says that each row on the way counts, and not only the one that it ends on.
	passes bool
}

func constant(n int64) exec.Expr { return func(*exec.Frame) types.Value { return types.NewInt(n) } }

func (c *compiler) motion() motion {
	m := motion{count: constant(1), sign: 1}
	counted := func() {
		if c.accept("all") {
			m.count, m.passes = constant(math.MaxInt32), true
		} else if !c.at("from", "in") && !c.atCursor() {
			m.count, m.passes = c.valueUntil(types.Int4, "from", "in"), true
		}
	}
	switch {
	case c.accept("next"):
	case c.accept("prior"):
		m.sign = -1
	case c.accept("first"):
		m.absolute = true
	case c.accept("last"):
		m.absolute, m.sign = true, -1
	case c.at("absolute", "relative"):
		m.absolute = c.next().Is("absolute")
		m.count = c.valueUntil(types.Int4, "from", "in")
	case c.accept("backward"):
		m.sign = -1
		counted()
	default:
		c.accept("forward")
		counted()
	}
	if !c.accept("from") {
		c.accept("in")
	}
	return m
}

// move returns how many rows count as fetched.
func (m motion) move(f *exec.Frame, open *cursor) int {
	count := m.count(f)
	if count.IsNull() {
		fail.With("22004", "relative or absolute cursor position is null")
	}
	from, distance := open.at, int(m.sign*count.Int())
	switch {
	case m.absolute && distance < 0:
		open.reach(math.MaxInt)
		from = len(open.rows) + 1
	case m.absolute:
		from = 0
	}
	if open.whole { // Even a move by no rows runs it.
		open.reach(1)
	}
	open.reach(from + distance)
	end := len(open.rows) + 1
	open.at = max(0, min(from+distance, end))
	fetched := 0
	if 0 < open.at && open.at < end {
		fetched = 1
	}
	if m.passes {
		fetched += max(0, open.at-from-1, from-open.at-1)
	}
	return fetched
}

// fetchStatement compiles FETCH, or MOVE.
func (c *compiler) fetchStatement(fetches bool) action {
	m, v, unit, found, rowCount := c.motion(), c.cursorName(), c.unit, c.found, c.rowCount
	var targets []*variable
	if fetches {
		c.expect("into")
		if targets = c.targets(); m.passes {
			fail.Unsupported("a FETCH of several rows in PL/pgSQL")
		}
	}
	return func(f *exec.Frame) signal {
		open := v.open(f)
		fetched := m.move(f, open)
		if fetches && fetched > 0 {
			storeLate(f, unit, targets, open.fields, open.rows[open.at-1])
		} else if fetches {
			storeLate(f, unit, targets, open.fields, nil)
		}
		f.Slots[found], f.Slots[rowCount] = types.NewBool(fetched > 0), types.NewInt(int64(fetched))
		return proceed
	}
}
