package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/poison"
	"tidewater/internal/sql/catalog"
	sqlengine "tidewater/internal/sql/engine"
	"tidewater/internal/sql/notify"
	"tidewater/internal/sql/session"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// statement is SQL with its parameters.
type statement struct {
	text string
	args []string
}

func sql(text string, args ...any) statement {
	st := statement{text: text}
	for _, arg := range args {
		st.args = append(st.args, fmt.Sprint(arg))
	}
	return st
}

func (st statement) params() []session.Param {
	params := make([]session.Param, len(st.args))
	for i, arg := range st.args {
		params[i].Data = []byte(arg)
	}
	return params
}

var parameter = regexp.MustCompile(`\$\d`)

// String returns the text with literals for its parameters.
func (st statement) String() string {
	if len(st.args) == 0 {
		return st.text
	}
	return parameter.ReplaceAllStringFunc(st.text, func(p string) string { return "'" + st.args[p[1]-'1'] + "'" })
}

// protocol is how a driver sends its statements.
type protocol uint8

const (
	// simple is one query with literals. Only here may a statement's text be several statements.
	simple protocol = iota
	// unnamed parses each statement as it comes, and prepared only once for the connection.
	unnamed
	prepared
)

// result is the answer to one statement.
type result struct {
	columns []string
	rows    [][]string
	tag     string
	err     *pgerr.Error
}

func (r result) String() string {
	if r.err != nil {
		return fmt.Sprintf("%v ERROR %s %s", r.rows, r.err.Code, r.err.Message)
	}
	return fmt.Sprintf("%v %s", r.rows, r.tag)
}

// value returns the first value, or "".
func (r result) value() string {
	if len(r.rows) == 0 {
		return ""
	}
	return r.rows[0][0]
}

// driver speaks to a session as pgwire does, and is its session.Output.
type driver struct {
	engine  *session.Engine
	session *session.Session
	// names has the statements that are prepared, by their text.
	names map[string][]byte
	// lender is nil if it takes no shortcuts.
	lender *lender

	results []result
	next    result
	// status is I, T or E, as of the last request.
	status byte
}

func newDriver(e *session.Engine, db txn.Database) *driver {
	d := &driver{engine: e, names: map[string][]byte{}, status: 'I'}
	login := session.Login{User: catalog.Founder, Database: sqlengine.DefaultScope.Database, Trusted: true, Superuser: true}
	var err error
	if d.session, err = e.NewSession(session.Options{Database: db, Output: d, Login: login}); err != nil {
		panic(err)
	}
	return d
}

// request sends statements in one message. There is a result for each, up to the first that fails.
func (d *driver) request(way protocol, statements ...statement) []result {
	d.results, d.next = nil, result{}
	if way == simple {
		texts := make([]string, len(statements))
		for i, st := range statements {
			texts[i] = st.String()
		}
		text := []byte(strings.Join(texts, "; "))
		d.session.Query(text)
		poison.Bytes(text) // As in pgwire, a message lasts only for its call.
		return d.results
	}
	if d.lender != nil && d.takeShortcut(way, statements) {
		return d.results
	}
	var fresh []string
	for _, st := range statements {
		name := d.names[st.text]
		if name == nil {
			if way == prepared {
				name = []byte(fmt.Sprint("s", len(d.names)))
				d.names[st.text], fresh = name, append(fresh, st.text)
				d.session.CloseStatement(name)
			}
			text := []byte(st.text)
			d.session.Parse(name, text, nil)
			poison.Bytes(text)
		}
		params := st.params()
		d.session.Bind(nil, name, params, nil)
		for _, param := range params {
			poison.Bytes(param.Data)
		}
		d.session.DescribePortal(nil)
		d.session.Execute(nil, 0)
	}
	if d.session.Sync(); d.lender != nil {
		d.learnShortcut(way, statements)
	}
	if failure(d.results) != nil { // What followed the error has been skipped.
		for _, text := range fresh {
			delete(d.names, text)
		}
	}
	return d.results
}

// failure returns the error that ended a request, or nil.
func failure(results []result) *pgerr.Error {
	if len(results) == 0 {
		return nil
	}
	return results[len(results)-1].err
}

func (d *driver) RowDescription(columns []sqlengine.Column, _ session.Formats) {
	for _, column := range columns {
		d.next.columns = append(d.next.columns, column.Name)
	}
}

func (d *driver) DataRow(row session.Row) {
	var values []string
	for value := range row.Values() {
		if value == nil {
			value = []byte("NULL")
		}
		values = append(values, string(value))
	}
	d.next.rows = append(d.next.rows, values)
}

func (d *driver) CommandComplete(tag []byte) {
	d.next.tag = string(tag)
	d.results, d.next = append(d.results, d.next), result{}
}

func (d *driver) Error(err *pgerr.Error) {
	own := *err
	d.next.err = &own
	d.results, d.next = append(d.results, d.next), result{}
}

func (d *driver) Ready(status byte) { d.status = status }

func (*driver) Signal(session.Signal)             {}
func (*driver) ParameterDescription([]types.Type) {}
func (*driver) CopyResponse(_, _ bool, _ int)     {}
func (*driver) CopyData([]byte)                   {}
func (*driver) Notice(string, *pgerr.Error)       {}
func (*driver) ParameterStatus(_, _ string)       {}
func (*driver) Notification(*notify.Notification) {}

// dialogue is all that a client sent and got in one transaction.
type dialogue struct {
	exchanges []exchange
	// changesSchema says that the model follows its commits, and does not run it.
	changesSchema bool
	// refreshes says that it has a REFRESH, which may write rows and no definition.
	refreshes bool
}

// exchange is a request and its answer. The last of a client that was killed has no results.
type exchange struct {
	protocol   protocol
	statements []statement
	results    []result
	// epoch is the newest when it was asked.
	asked, answered time.Duration
	epoch           cluster.EpochNumber
}

func (d *dialogue) String() string {
	var b strings.Builder
	for _, e := range d.exchanges {
		fmt.Fprintf(&b, "\n    %.400s\n      -> %.400s", strings.Join(strings.Fields(fmt.Sprint(e.statements)), " "), fmt.Sprint(e.results))
	}
	return b.String()
}

// isMishap reports whether an error tells of the cluster or of other clients. Any other is an answer, which the model must give too.
func isMishap(err *pgerr.Error) bool {
	if err == nil {
		return false
	}
	if err.Code == pgerr.UniqueViolation {
		return strings.Contains(err.Message, "transaction name")
	}
	return err.Code == pgerr.LockNotAvailable || slices.Contains([]pgerr.Code{"08", "40", "53", "54", "57", "58", "72", "XX"}, err.Code[:2])
}

// connection is a client's SQL session. It records each of its transactions as an operation.
type connection struct {
	*client
	*driver
	protocol protocol
	// next has the settings of the next transaction, and op is the one that is open, or nil.
	next request
	op   *operation
}

func (c *client) connect() *connection {
	conn := &connection{client: c, driver: newDriver(c.process.sql, c.cores.Gateway)}
	conn.lender = newLender(c)
	c.abandon = conn.driver.session.Abandon
	return conn
}

var (
	schemaChange = regexp.MustCompile(`(?im)(^|;) *(CREATE|REINDEX|REFRESH|ALTER|DROP|TRUNCATE|GRANT|REVOKE|SELECT \S+ INTO) `)
	repeatable   = regexp.MustCompile(`(?i)REPEATABLE READ`)
)

// say sends one message, which must not go on past the end of a transaction, and returns its last result.
func (c *connection) say(statements ...statement) result {
	if c.op == nil {
		c.op = c.begin(c.next)
		c.op.sql, c.next = new(dialogue), request{}
	}
	op, d := c.op, c.op.sql
	for _, st := range statements {
		d.changesSchema = d.changesSchema || schemaChange.MatchString(st.text)
		d.refreshes = d.refreshes || strings.Contains(st.text, "REFRESH MATERIALIZED")
		if repeatable.MatchString(st.text) {
			op.Isolation = txn.RepeatableRead
		}
	}
	op.asked = c.now
	d.exchanges = append(d.exchanges, exchange{protocol: c.protocol, statements: statements, asked: c.now, epoch: c.record.epoch().Number})
	results := c.request(c.protocol, statements...)
	if c.stopped {
		hangUp()
	}
	last := &d.exchanges[len(d.exchanges)-1]
	last.results, last.answered = results, c.now
	c.answered(op)
	if err := failure(results); isMishap(err) {
		op.err = err
	} else if slices.ContainsFunc(results, result.isFromSnapshot) {
		op.shown = true
	}
	op.interactive = op.interactive || c.status == 'T'
	if c.status == 'I' {
		c.finish(results[len(results)-1])
	}
	return results[len(results)-1]
}

func (r result) isFromSnapshot() bool {
	if r.err != nil {
		return r.err.Code != "25P02"
	}
	return !slices.Contains([]string{"BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT", "RELEASE", "SET", "SHOW"}, r.tag)
}

// finish records the end of a transaction.
func (c *connection) finish(last result) {
	op := c.op
	if c.op = nil; last.tag == "COMMIT" {
		op.err = nil // It has gone back to a savepoint.
	}
	if op.shown {
		row := c.aside("SELECT start_ts, coalesce(commit_ts, 0), attempts FROM tidewater.last_transaction()").rows[0]
		op.Start, op.Commit, op.Attempts = timestampOf(row[0]), timestampOf(row[1]), int(timestampOf(row[2]))
	}
	c.end(op, op.err)
}

// aside sends what is not to be recorded: a SET, or a query that takes no snapshot.
func (c *connection) aside(text string) result {
	results := c.request(simple, sql(text))
	if c.stopped {
		hangUp()
	}
	return results[len(results)-1]
}

// name names the next transaction.
func (c *connection) name(name string) {
	c.aside("SET tidewater.next_name = '" + name + "'")
	c.next.Name = name
}

func timestampOf(text string) clock.Timestamp {
	n, _ := strconv.ParseInt(text, 10, 64)
	return clock.Timestamp(n)
}
