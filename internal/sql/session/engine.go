// Package session is the SQL side of a client's connection: its settings, prepared statements,
// portals and transactions.
//
// Whether a transaction is one-message or interactive shows only when it ends, or when the client
// waits for a result. So a session is lazy. It carries out at once what concerns only itself, such
// as BEGIN, SET or Bind, and adds each statement that needs the database to a program, as if it had
// succeeded. The replies wait in line behind it.
//
//   - If the transaction ends first, the program is run whole, here or beside an adjudicator, and the
//     answer of the attempt that counted fills the gaps in the replies (decide.go).
//   - If the client waits first, the session takes a snapshot and runs the program in it (stream.go).
//
// After an error PostgreSQL skips the rest of the message. So when a statement turns out to have
// failed, the session only has to go back to the state that it had at that statement (reply.go).
package session

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/sched"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/notify"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// Engine is what the sessions of a node share.
type Engine struct {
	// shortcuts is set by FollowShortcuts.
	shortcuts *shortcut.Switches
	env       sched.Env
	// started is what the times of requests are counted from.
	started time.Time
	sql     *engine.Engine
	runners sync.Pool
	// bare has an empty catalog for ever. It runs the queries that are answered locally.
	bare        *engine.Engine
	bareRunners sync.Pool
	// Reruns have statements of their own, so that they never wait for a session.
	statements, rerunStatements statementCache
	buffered, kept              *governor.Budget
	sequences                   sequence.Allocator
	locks                       *advisory.Manager
	hub                         *notify.Hub
	janitor                     janitor
	monitor                     *monitor.Monitor
}

// NewEngine returns the SQL engine of a node.
func NewEngine() *Engine { return NewEngineIn(sched.Real{}) }

// NewEngineIn is NewEngine for the simulator. env must be that of the sessions' txn.Database.
func NewEngineIn(env sched.Env) *Engine {
	e := &Engine{env: env, started: env.Now(), sql: engine.New(), bare: engine.New(), hub: notify.NewHub(), locks: advisory.NewManager()}
	e.sql.Random = env.Random
	e.NameNode("")
	e.SetMonitor(monitor.New(monitor.Options{}))
	e.buffered = governor.NewBudget(maxBuffered, "unfinished requests")
	e.kept = governor.NewBudget(maxKeptByAll, "prepared statements, portals and savepoints")
	e.runners.New = func() any { return newRunner(e.sql, e.env) }
	e.bareRunners.New = func() any { return newRunner(e.bare, e.env) }
	return e
}

// FollowFormat tells the engine where to ask for the cluster's format. It must come before the engine is used.
func (e *Engine) FollowFormat(format func() wire.Format) { e.sql.Format = format }

// NewRerun returns a txn.Rerun for one goroutine at a time.
func (e *Engine) NewRerun() txn.Rerun {
	r, decoder := newRunner(e.sql, e.env), &programDecoder{engine: e.sql, statements: &e.rerunStatements}
	return func(tx txn.Tx, program, buf []byte) (answer []byte, commit bool, err error) {
		if len(program) > 0 && program[0] == sequence.ProgramMark {
			return sequence.Rerun(tx, program, buf)
		}
		if len(program) > 0 && program[0] == advisory.ProgramMark {
			return advisory.Rerun(tx, program, buf)
		}
		p, ok := decoder.decode(program)
		switch {
		case len(decoder.unknown) > 0:
			return nil, false, decoder.unprepared()
		case !ok && isReplay(decoder.program.decodePreamble(program)):
			return nil, false, errNeedsGateway
		case !ok:
			return appendRecord(buf, recordNeedsGateway, ""), false, nil
		}
		// What follows a schema change is planned for a catalog that only this attempt has.
		r.x.CompiledOnly = !p.alters
		defer r.x.Finish()
		if p.replays {
			answer, err = buf, r.replay(tx, p)
			commit = err == nil
		} else {
			answer, commit, err = r.attempt(tx, p, buf)
		}
		if named, ok := tx.(txn.Named); ok && commit && err == nil && !ownersHold(r, named.NameOwners()) {
			return nil, false, errNeedsGateway
		}
		return answer, commit, err
	}
}

// parse returns the statements of the query that key names.
func (s *Session) parse(key []byte) ([]*statement, error) {
	e := s.engine
	if len(key) > maxCachedText {
		s.task.Pause()
		parsing := e.Buffer()
		if err := parsing.Set(s.User(), min(treeFactor*len(key), parse.MemoryLimit(len(key)))); err != nil {
			return nil, err
		}
		defer parsing.Close()
	}
	list, err := e.statements.get(parse.For(s.task.Caller()), key, e.admit)
	if err != nil && pgerr.From(err).Code == pgerr.QueryCanceled {
		err = context.Cause(s.ctx)
	}
	return list, err
}

// treeFactor is about how much larger than its text a query is while it is being parsed.
const treeFactor = 128
