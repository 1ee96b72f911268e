package session

import (
	"context"
	"strings"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/parse"
	"tidewater/internal/txn"
)

// maxLocalText keeps admit short, since it compiles for all who send the text, and cannot be cancelled.
const maxLocalText = 256 << 10

// admit recognises a query that asks only about the connection or the node, such as one of
// tidewater.last_transaction() or set_config(). That is one which names such a function, and compiles without a catalog.
func (e *Engine) admit(st *statement) {
	if strings.EqualFold(st.Text, unlockAllQuery) {
		st.ifUnlocked = newStatement(st.Statement, nil, st.offset)
		st.ifUnlocked.makeLocal(e.planWithoutCatalog(st.ifUnlocked))
	}
	if st.Node.GetSelectStmt() == nil || !namesOnlyLocalFunctions(st.Text) {
		return
	}
	if st.Lifted {
		st.mayBeLocal = true
		return
	}
	if len(st.Text) > maxLocalText {
		return
	}
	if plan := e.planWithoutCatalog(st); plan != nil && answersLocally(plan) {
		st.makeLocal(plan)
	}
}

// planWithoutCatalog returns nil if the statement does not compile so.
func (e *Engine) planWithoutCatalog(st *statement) *engine.Plan {
	r := e.bareRunners.Get().(*runner)
	defer e.bareRunners.Put(r)
	if r.begin(noDatabase{ctx: context.Background()}, new(program), nil) != nil {
		return nil
	}
	plan, err := r.x.Plan(engine.NewQuery(st.Statement, readTypes(&reader{data: []byte(st.key)})))
	if err != nil {
		return nil
	}
	return plan
}

func (st *statement) makeLocal(plan *engine.Plan) {
	if plan != nil {
		st.local, st.fixed = plan, st.shapeOf(plan)
	}
}

// unlockAllQuery is what pools such as asyncpg's send, as a simple query, whenever they take a connection back. As a query of the
// database it would cost each of their requests a second round trip to another site.
const unlockAllQuery = "SELECT pg_advisory_unlock_all()"

// localIfUnlocked returns the statement that is to stand for one of a simple query. The locks of statements that have yet to
// run count too. In a block the query may be the one that takes the snapshot, and it takes a name that waits.
func (s *Session) localIfUnlocked(st *statement) *statement {
	if st.ifUnlocked == nil || s.locks.holder != nil || s.started || s.block != noBlock || s.nextName != "" {
		return st
	}
	return st.ifUnlocked
}

// localFunctions tell or change nothing but the connection's own state, and so need no catalog to authorize them.
var localFunctions = []string{
	"tidewater.last_transaction", "tidewater.status", "pg_catalog.set_config", "pg_catalog.current_setting",
	"pg_catalog.current_user", "pg_catalog.session_user", "pg_catalog.version", "pg_catalog.getdatabaseencoding",
}

// answersLocally goes by what a plan calls, which no spelling of a name can hide.
func answersLocally(plan *engine.Plan) bool {
	return plan.ReadOnly && !plan.ReadsCatalog() && plan.CallsOnly(localFunctions)
}

// namesOnlyLocalFunctions spares most queries a compilation.
func namesOnlyLocalFunctions(text string) (found bool) {
	lexer := parse.Lexer{Text: text}
	for t := lexer.Next(); t.Kind != parse.End; t = lexer.Next() {
		switch {
		case t.Is("tidewater") && lexer.Next().Is("."):
			if name := lexer.Next(); !name.Is("last_transaction") && !name.Is("status") {
				return false
			}
			found = true
		case t.Is("set_config"):
			found = true
		case t.Is("pg_catalog"):
		case t.Kind == parse.QuotedName && strings.Contains(t.Text, "tidewater"), t.Is("information_schema"),
			len(t.Text) > 3 && strings.EqualFold(t.Text[:3], "pg_"):
			return false
		}
	}
	return found
}

// runLocal answers a query that admit has recognised.
func (s *Session) runLocal(p *portal, limit int) {
	s.noteSettingsUsed()
	r := s.engine.bareRunners.Get().(*runner)
	r.serve(s)
	local := program{now: s.transactionTime(), ops: []op{s.newOp(opExecute, p.prepared.statement)}}
	local.ops[0].args, local.ops[0].argsBy = p.args, p.argsBy
	local.ops[0].holdsWhole, p.holdsWhole = p.declared, p.declared
	local.ops[0].preparedIn = p.prepared.otherZone(s.settings.identity)
	err := r.begin(noDatabase{s.ctx, s.db.TimeOfDay}, &local, r.own[:0])
	if err == nil {
		r.x.NoteOrigin(asBound{r}) // Its literals must not heed its own set_config.
		err = r.run(&local.ops[0])
	}
	if err != nil {
		s.fail(err)
	} else {
		s.answerLocally(p, limit, r.out)
	}
	r.release(&s.engine.bareRunners)
}

// noDatabase is a Tx in which nothing has ever been written.
type noDatabase struct {
	ctx   context.Context
	clock func() int64
}

var errNoDatabase = pgerr.New(pgerr.Internal, "a query that is answered locally asked for the database")

func (noDatabase) Get(keys.Key, txn.ReadMode) ([]byte, error)         { return nil, nil }
func (noDatabase) Prefetch([]keys.Key) error                          { return nil }
func (noDatabase) Prefetches() bool                                   { return false }
func (noDatabase) Write(keys.Op, keys.Key, []byte) error              { return errNoDatabase }
func (noDatabase) Rely([]keys.Definition)                             {}
func (noDatabase) Padded(int) error                                   { return nil }
func (noDatabase) Commutative(keys.Key, []byte)                       {}
func (noDatabase) Updated(keys.ColumnMask)                            {}
func (noDatabase) Remark([]byte) bool                                 { return false }
func (noDatabase) KeepsOrder() bool                                   { return true }
func (noDatabase) EachRemark(txn.RemarkVisitor) error                 { return nil }
func (noDatabase) Surveyor() txn.Surveyor                             { return nil }
func (noDatabase) Resources() txn.Resources                           { return nil }
func (noDatabase) Pending() any                                       { return nil }
func (noDatabase) SetPending(any)                                     {}
func (noDatabase) Savepoint() txn.Savepoint                           { return 0 }
func (noDatabase) RollbackTo(txn.Savepoint)                           {}
func (noDatabase) Changes(clock.Timestamp, int) ([]txn.Commit, error) { return nil, errNoDatabase }
func (noDatabase) Version(keys.Key) (clock.Timestamp, error)          { return 0, errNoDatabase }
func (noDatabase) Outcomes(...string) (txn.Committed, error)          { return nil, errNoDatabase }

func (noDatabase) GetColumns(keys.Key, txn.ReadMode, *txn.Use, txn.Command) ([]byte, error) {
	return nil, nil
}

func (noDatabase) Scan(keys.Span, txn.ScanOptions, func(keys.Key, []byte) (bool, error)) error {
	return nil
}

func (noDatabase) Command() txn.Command                    { return txn.Present }
func (noDatabase) WrittenSince(keys.Key, txn.Command) bool { return false }
func (noDatabase) HasWritten(keys.Table) bool              { return false }

func (noDatabase) WriteCounter(keys.Op, keys.Key, []byte) error { return errNoDatabase }
func (noDatabase) MayCount() bool                               { return false }
func (noDatabase) Snapshot() clock.Timestamp                    { return 0 }
func (noDatabase) UsedClaim(clock.Timestamp)                    {}
func (d noDatabase) Clock(began int64) int64                    { return max(d.clock(), began) }

func (d noDatabase) Step(int) error { return context.Cause(d.ctx) }

func (noDatabase) TryLock(keys.Key, txn.ReadMode, txn.LockPolicy) (bool, error) { return true, nil }
func (noDatabase) Skim(*txn.Skims, keys.Key, *txn.Use, txn.Command) ([]byte, error) {
	return nil, errNoDatabase
}
func (noDatabase) Skipped(*txn.Skims, keys.Key)       {}
func (noDatabase) Sorted([]keys.Key, txn.ScanOptions) {}
