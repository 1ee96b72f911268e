package session

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/parse"
)

// This file writes what log_statement and its kin ask for, to the log of the client's own node.

// maxLogged bounds the statements in one line of the log, and also their parameters.
const maxLogged = 64 << 10

// statementClass is a value of log_statement. Each includes those before it.
type statementClass uint8

const (
	classNone statementClass = iota
	classDDL
	classMod
	classAll
)

var statementClasses = []string{classNone: "none", classDDL: "ddl", classMod: "mod", classAll: "all"}

// logLevel is a place in logLevels, which are in the order of log_min_messages.
type logLevel int

var (
	logLevels  = []string{"debug5", "debug4", "debug3", "debug2", "debug1", "info", "notice", "warning", "error", "log", "fatal", "panic"}
	levelError = logLevelOf("error")
	levelLog   = logLevelOf("log")
)

func logLevelOf(severity string) logLevel {
	if i := slices.IndexFunc(logLevels, func(name string) bool { return strings.EqualFold(name, severity) }); i >= 0 {
		return logLevel(i)
	}
	return logLevel(slices.Index(logLevels, "debug1")) // which a report calls DEBUG
}

// logSettings say what a session logs.
type logSettings struct {
	statements statementClass
	// slow is log_min_duration_statement, which is off if negative.
	slow      time.Duration
	durations bool
	// Messages are logged from minMessage up, and with their statements from minWithStatement up.
	minMessage, minWithStatement logLevel
	// maxParameter is no bound if negative.
	maxParameter int
}

var initialLogSettings = logSettings{slow: option.Duration("-1"), minMessage: levelLog, minWithStatement: levelError, maxParameter: -1}

// asked reports whether a superuser has asked for more than every session logs.
func (l *logSettings) asked() bool {
	return l.minMessage < levelLog || l.minMessage == levelLog && (l.statements != classNone || l.slow >= 0 || l.durations)
}

// coversQuickRequests reports whether one that succeeds at once, with no notice, may have to be logged.
func (l *logSettings) coversQuickRequests() bool {
	return l.asked() && (l.statements != classNone || l.slow == 0 || l.durations)
}

// Asked says whose line of the log a superuser has asked for.
type Asked struct {
	Role string
	// Waits says that a line which does not fit must get ErrLogIsFull, since it will be offered again.
	Waits bool
}

// ErrLogIsFull is a handler's answer to a line that Waits.
var ErrLogIsFull = pgerr.New(pgerr.Overloaded, "the node's log has no room for this statement, which log_statement covers, so it was not run; send fewer or shorter statements")

const longestLogWait, logPoll = 8 * time.Second, 20 * time.Millisecond

type askedKey struct{}

// AskToLog returns the context of such a line.
func AskToLog(asked Asked) context.Context {
	return context.WithValue(context.Background(), askedKey{}, asked)
}

// AskedToLog reports whether a line of the log is one that a superuser has asked for.
func AskedToLog(ctx context.Context) (Asked, bool) {
	asked, ok := ctx.Value(askedKey{}).(Asked)
	return asked, ok
}

// logStatement comes before a portal is run. As in PostgreSQL, a statement is logged even if an error then keeps it from running.
func (s *Session) logStatement(p *portal) {
	l, st := &s.settings.log, p.prepared.statement
	if !l.asked() || p.stage != portalBound || st.empty() {
		return
	}
	notePassword(s, shownText(p))
	text, passes := parse.WithoutPasswords(shownText(p)), s.passesPassword(cmp.Or(p.prepared.target, p.prepared).statement.Text)
	if passes {
		text, s.hasPassword = parse.WithoutStrings(shownText(p)), true
	}
	if len(s.requestText) > 0 {
		s.requestText = appendClipped(s.requestText, "; ")
	}
	s.requestText = appendClipped(s.requestText, text)
	if classOf(st.Node) > l.statements {
		return
	}
	attrs := []slog.Attr{slog.String("statement", string(appendClipped(nil, text)))}
	if _, params := p.args.split(); !st.Lifted && len(params.data) > 0 && l.maxParameter != 0 && !passes && !parse.MentionsPassword(st.Text) {
		attrs = append(attrs, slog.String("parameters", describeParameters(params, l.maxParameter)))
	}
	if err := s.awaitLog(attrs); err != nil {
		s.Fail(err)
	}
}

// awaitLog holds a statement back until its line is in the log. If the line could be left out, a flood would hide the statement.
func (s *Session) awaitLog(attrs []slog.Attr) error {
	env, line := s.engine.env, AskToLog(Asked{Role: s.User(), Waits: true})
	for began := env.Now(); s.offerLog(line, "statement", attrs) == ErrLogIsFull; {
		if s.task.Pause(); env.Now().Sub(began) > longestLogWait {
			return ErrLogIsFull
		}
		if !sched.Sleep(s.ctx, env, logPoll) {
			return context.Cause(s.ctx)
		}
	}
	return nil
}

// notePassword is given each text that the client sends or binds, before anything can be found wrong with it.
func notePassword[T string | []byte](s *Session, text T) {
	if !s.hasPassword && s.settings.log.asked() {
		s.hasPassword = parse.MentionsPassword(string(text)) || s.settings.identity.sees(s.siteSchema()).PassesPassword(string(text))
	}
}

// passesPassword goes by the last catalog that the node has seen.
func (s *Session) passesPassword(text string) bool {
	return s.settings.identity.sees(s.engine.sql.Latest()).PassesPassword(text)
}

// logRequest ends a request. Its statements have one duration, since they run and commit together.
func (s *Session) logRequest() {
	l, took := &s.settings.log, s.requestAge()
	if l.slow >= 0 && took >= l.slow {
		s.writeLog(AskToLog(Asked{Role: s.User()}), "duration", slog.Duration("took", took), slog.String("statement", string(s.requestText)))
	} else if l.durations {
		s.writeLog(AskToLog(Asked{Role: s.User()}), "duration", slog.Duration("took", took))
	}
	s.requestText = nil
}

// logReport logs an error or a notice, if it is severe enough.
func (s *Session) logReport(in *settings, severity string, report *pgerr.Error) {
	level := logLevelOf(severity)
	if level < in.log.minMessage {
		return
	}
	message := report.Message
	if s.hasPassword && level != levelLog { // A message may have any value of its transaction, in quotes or not. RAISE LOG is meant for the log.
		message = "..."
	}
	attrs := []slog.Attr{slog.String("severity", severity), slog.String("code", string(report.Code)), slog.String("message", string(appendClipped(nil, message)))}
	if level >= in.log.minWithStatement && len(s.requestText) > 0 {
		attrs = append(attrs, slog.String("statement", string(s.requestText)))
	}
	ctx := context.Background() // Any role can RAISE LOG.
	if in.log.minMessage < levelLog {
		ctx = AskToLog(Asked{Role: s.User()})
	}
	s.writeLog(ctx, "report", attrs...)
}

func (s *Session) writeLog(ctx context.Context, message string, attrs ...slog.Attr) {
	_ = s.offerLog(ctx, message, attrs) // As in PostgreSQL, a log that cannot be written stops no statement.
}

// offerLog goes straight to the handler, since the session's settings decide what is logged, and not the node's level.
func (s *Session) offerLog(ctx context.Context, message string, attrs []slog.Attr) error {
	if s.logger == nil {
		return nil
	}
	record := slog.NewRecord(s.engine.env.Now(), slog.LevelInfo, message, 0)
	application, _ := s.settings.get("application_name")
	record.Add("user", s.User(), "database", s.databaseName, "application", application, "pid", s.process)
	record.AddAttrs(attrs...)
	return s.logger.Handler().Handle(ctx, record)
}

func appendClipped(dst []byte, text string) []byte {
	switch room := maxLogged - len(dst); {
	case room < 0:
		return dst
	case len(text) > room:
		return append(append(dst, text[:room]...), "..."...)
	}
	return append(dst, text...)
}

func describeParameters(params reader, maxEach int) string {
	var text []byte
	for n := 1; len(params.data) > 0 && len(text) < maxLogged; n++ {
		value := "NULL"
		if header := params.uvarint(); header != 0 {
			data, more := params.take(header>>1-1), ""
			if maxEach < 0 || maxEach > maxLogged {
				maxEach = maxLogged
			}
			if len(data) > maxEach {
				data, more = data[:maxEach], "..."
			}
			if value = "'" + strings.ReplaceAll(string(data), "'", "''") + more + "'"; header&1 != 0 {
				value = "binary " + hex.EncodeToString(data) + more
			}
		}
		text = appendClipped(text, fmt.Sprintf(", $%d = %s", n, value))
	}
	return string(text[len(", "):])
}

// classOf returns the least value of log_statement under which a statement is logged.
func classOf(n *pg.Node) statementClass {
	switch n := n.Node.(type) {
	case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_TruncateStmt:
		return classMod
	case *pg.Node_SelectStmt:
		return classOfSelect(n.SelectStmt)
	case *pg.Node_CopyStmt:
		if n.CopyStmt.IsFrom {
			return classMod
		}
		if n.CopyStmt.Query != nil {
			return classOf(n.CopyStmt.Query)
		}
	case *pg.Node_ExplainStmt: // It may have ANALYZE, and a line too many does no harm.
		if len(n.ExplainStmt.Options) > 0 {
			return classOf(n.ExplainStmt.Query)
		}
	case *pg.Node_PrepareStmt:
		return classOf(n.PrepareStmt.Query)
	case *pg.Node_TransactionStmt, *pg.Node_VariableSetStmt, *pg.Node_VariableShowStmt, *pg.Node_DiscardStmt, *pg.Node_ExecuteStmt,
		*pg.Node_DeallocateStmt, *pg.Node_DeclareCursorStmt, *pg.Node_FetchStmt, *pg.Node_ClosePortalStmt, *pg.Node_ListenStmt,
		*pg.Node_UnlistenStmt, *pg.Node_NotifyStmt, *pg.Node_DoStmt, *pg.Node_CallStmt, *pg.Node_LockStmt, *pg.Node_ConstraintsSetStmt,
		*pg.Node_VacuumStmt:
	default:
		return classDDL
	}
	return classAll
}

func classOfSelect(n *pg.SelectStmt) statementClass {
	class := classAll
	for _, with := range n.GetWithClause().GetCtes() {
		class = min(class, classOf(with.GetCommonTableExpr().Ctequery))
	}
	return class
}
