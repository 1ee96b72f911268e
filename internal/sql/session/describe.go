package session

import (
	"slices"
	"time"

	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
)

// Some drivers prepare each query in a message of its own. A statement that has the shape which it had last time is described from this
// site's newest catalog, with no round trip. That shape is checked when the statement runs, like any that was prepared a moment earlier.

// describedWithin is how old that catalog may be. A healthy site's is under half of that.
const describedWithin = 400 * time.Millisecond

// describeOnly answers a program that runs no statement. Its snapshot is not one of the client's
// transactions, so it keeps out of the connection's own txn.Session and its place in line.
func (s *Session) describeOnly() {
	if len(s.replies) == 0 || s.describeHere() {
		return
	}
	var opts txn.Options
	if s.firstSettings().maxStaleness > 0 && s.judge() == readsOnly {
		opts.MaxStaleness = s.maxStaleness()
	}
	if !s.confirmLogin(opts.MaxStaleness) {
		return
	}
	aside := s.db.NewSession()
	defer aside.Close()
	s.startStatement(s.firstSettings())
	tx, err := s.beginReading(opts, func(opts txn.Options) (txn.Open, error) { return aside.Begin(s.ctx, opts) })
	if err != nil {
		s.giveUp(err)
		return
	}
	s.describeIn(tx)
}

// describeIn ends the transaction that it is given.
func (s *Session) describeIn(tx txn.Open) {
	defer tx.Rollback()
	r := s.takeRunner()
	r.spill = s.spillFunc
	err := r.begin(tx, &s.program, r.own[:0])
	if err == nil {
		err = s.runOps(r)
	}
	s.deliverAll(r, asLostSnapshot(r, err))
}

// describeHere reports whether it has answered the program, which it does only if that would tell nothing new.
func (s *Session) describeHere() bool {
	isMore := func(o op) bool {
		return o.kind != opDescribe || o.prepared == nil || o.binds != nil || o.announced != nil
	}
	if s.provisional != nil || slices.ContainsFunc(s.program.ops, isMore) || !s.hasKnownShapes(s.engine.sql.Latest()) {
		return false
	}
	aside := s.db.NewSession()
	defer aside.Close()
	s.startStatement(s.firstSettings())
	tx, err := aside.Begin(s.ctx, txn.Options{Role: s.User(), ReadOnly: true, MaxStaleness: describedWithin})
	if err != nil {
		s.giveUp(err)
		return true
	}
	if schema, err := s.engine.sql.SchemaOf(tx); err != nil || !s.hasKnownShapes(schema) {
		tx.Rollback()
		return false
	}
	s.describeIn(tx)
	return true
}

// hasKnownShapes reports whether a schema gives each statement the shape that some client was last told.
func (s *Session) hasKnownShapes(schema *engine.Schema) bool {
	for i := range s.program.ops {
		o := &s.program.ops[i]
		described := o.statement.described.Load()
		if described == 0 {
			return false
		}
		if plan, err := s.plan(o, s.guessIn(o.identity.sees(schema))); err != nil || o.statement.shapeOf(plan).wholeHash != described {
			return false
		}
	}
	return true
}
