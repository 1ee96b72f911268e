package session

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/parse"
	"tidewater/internal/txn"
)

// A session tells its monitor.Connection when a statement begins, and what it waits for. How the statement
// ends passes through the session's Output anyway, so the monitor listens there.

// SetMonitor replaces the monitor that knows this engine's sessions alone. It must precede them all.
func (e *Engine) SetMonitor(m *monitor.Monitor) { e.monitor = m }

var errTerminated = pgerr.New("57P01", "terminating connection due to administrator command")

// terminationGrace is how long a terminated connection has to tell its client why.
const terminationGrace = time.Second

// monitored is in one piece, so that a request finds all of it in a few cache lines.
type monitored struct {
	output monitoredOutput
	monitor.Connection
}

func (s *Session) startMonitoring(opts Options) {
	id := s.defaults.identity
	client := monitor.Client{ID: opts.ProcessID, Database: id.scope.Database, User: id.user, UserOID: id.userOID, Address: opts.Address}
	if holder, ok := s.txn.(txn.TicketHolder); ok {
		client.Ticket = holder.Ticket()
	}
	if opts.Login.Superuser {
		s.sender = monitor.Superuser
	}
	m := &s.monitored
	s.engine.monitor.Connect(&m.Connection, client, func(signal monitor.Signal) {
		if signal == monitor.Cancel {
			s.Cancel()
			return
		}
		if s.terminate(errTerminated); opts.Kill != nil {
			s.engine.env.AfterFunc(terminationGrace, opts.Kill)
		}
	})
	m.output = monitoredOutput{Output: s.out, s: s}
	s.out, s.neighbours = &m.output, neighbours{s}
}

// beginCall precedes the execution of a portal.
func (s *Session) beginCall(p *portal) {
	st := p.prepared.statement
	if st.empty() || s.skipping {
		return
	}
	call := monitor.Call{Resumed: p.stage != portalBound}
	switch node := st.Node.Node.(type) {
	case *pg.Node_ExecuteStmt:
		if target := p.prepared.target; target != nil {
			call.Written, st = shownText(p), target.statement
		}
	case *pg.Node_TransactionStmt:
		// Until a transaction is interactive, its statements wait for its commit.
		call.Waits = s.open != nil && node.TransactionStmt.Kind == pg.TransactionStmtKind_TRANS_STMT_COMMIT
	case *pg.Node_DeclareCursorStmt, *pg.Node_FetchStmt:
		call.Waits = true
	}
	if st.Lifted {
		call.Written, call.Lifted = p.written, true
	}
	call.Written = cmp.Or(p.commented, call.Written)
	call.Form, call.Text, call.Waits = &st.form, st.Text, call.Waits || st.query != nil && st.local == nil
	call.HasSecret = parse.MayHaveString(cmp.Or(call.Written, call.Text)) && s.passesPassword(st.Text)
	s.monitored.Begin(call)
}

// shownText is a portal's statement as it was written. But the arguments of an EXECUTE may be passwords, which only its target can tell.
func shownText(p *portal) string {
	if target := p.prepared.target; target != nil && p.prepared.executes() && parse.MentionsPassword(target.statement.Text) {
		return target.statement.Text
	}
	return cmp.Or(p.written, p.prepared.statement.Text)
}

// Cluster implements engine.Env.
func (r *runner) Cluster() *monitor.Reader {
	if r.session == nil { // A schema change compiles its triggers and queries only as it runs, so its plan is not Local.
		fail.Raise(r.sendBack())
	}
	r.session.act(txn.Waiting)
	return r.session.lookAtCluster()
}

func (s *Session) lookAtCluster() *monitor.Reader {
	if s.cluster == nil {
		s.cluster = s.engine.monitor.NewReader(s.ctx)
	}
	s.task.Pause() // It waits for other nodes.
	return s.cluster
}

// leaveCluster ends the request's look at the cluster, and says if that was incomplete.
func (s *Session) leaveCluster() {
	missing := s.cluster.Finish()
	s.cluster = nil
	if len(missing) > 0 && s.settings.shows("WARNING") && s.ctx.Err() == nil {
		names := strings.ReplaceAll(strings.Trim(fmt.Sprint(missing), "[]"), " ", ", ")
		s.out.Notice("WARNING", pgerr.New("01000", "the connections, locks and statements of these nodes are left out, since they did not answer: %s", names))
	}
}

type monitoredOutput struct {
	Output
	s *Session
	// rows counts those of the present call, in case it is suspended and so gets no tag.
	rows int64
	// configured are the settings that the monitor has been told.
	configured *settings
}

func (o *monitoredOutput) DataRow(row Row) {
	o.rows++
	o.Output.DataRow(row)
}

func (o *monitoredOutput) Signal(signal Signal) {
	if signal == PortalSuspended {
		o.answer()
	}
	o.Output.Signal(signal)
}

func (o *monitoredOutput) CommandComplete(tag []byte) {
	if o.rows == 0 && len(tag) > 0 && tag[len(tag)-1] <= '9' { // What else a tag ends with is a word.
		o.rows, _ = strconv.ParseInt(string(tag[bytes.LastIndexByte(tag, ' ')+1:]), 10, 64)
	}
	o.answer()
	o.Output.CommandComplete(tag)
}

func (o *monitoredOutput) answer() {
	o.s.monitored.Answer(o.rows)
	o.rows = 0
}

func (o *monitoredOutput) Error(err *pgerr.Error) {
	o.rows = 0
	o.s.monitored.Fail(err.Code)
	o.Output.Error(err)
}

var idleStates = [...]monitor.State{noBlock: monitor.Idle, inBlock: monitor.IdleInTransaction, failedBlock: monitor.IdleInFailedTransaction}

func (o *monitoredOutput) Ready(status byte) {
	s := o.s
	if s.cluster != nil {
		s.leaveCluster()
	}
	s.monitored.Ready(idleStates[s.block])
	if in := s.settings; in != o.configured {
		application, _ := in.get("application_name")
		s.monitored.SetApplication(application)
		o.configured = in
	}
	o.Output.Ready(status)
}

// takeSnapshot is txn.Session.Begin.
func (s *Session) takeSnapshot(opts txn.Options) (txn.Open, error) {
	defer s.monitored.Await(s.monitored.Await(monitor.SnapshotWait))
	return s.txn.Begin(s.ctx, opts)
}

// neighbours finds the connections that a session's statements signal, at any node.
type neighbours struct{ s *Session }

func (n neighbours) Backend(id uint32) (engine.Backend, bool) {
	cluster := n.s.lookAtCluster()
	found := fail.Must(cluster.Find(id))
	if found == nil {
		return engine.Backend{}, false
	}
	send := func(signal monitor.Signal) func() {
		return func() { fail.If(cluster.Signal(n.s.sender, found, signal)) }
	}
	return engine.Backend{ID: id, User: found.User, UserOID: found.UserOID, Cancel: send(monitor.Cancel), Terminate: send(monitor.Terminate)}, true
}
