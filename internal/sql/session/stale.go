package session

import (
	"time"

	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
)

// A program is run after its message has been read, when the session's settings may be those of a later SET.
// So whatever is decided for a whole program goes by the settings of its ops.

// firstSettings returns those of the first statement that the program runs.
func (s *Session) firstSettings() *settings {
	for i := range s.program.ops {
		if o := &s.program.ops[i]; o.statement != nil && (o.kind != opDescribe || s.executes == 0) {
			return o.settings
		}
	}
	return s.settings
}

// maxStaleness returns how old a snapshot all the program's statements allow.
func (s *Session) maxStaleness() time.Duration {
	bound := s.firstSettings().staleness()
	for i := 0; i < len(s.program.ops) && bound > 0; i++ {
		if o := &s.program.ops[i]; o.statement != nil {
			bound = min(bound, o.settings.staleness())
		}
	}
	if bound == 0 || !s.isSureToRead(s.engine.sql.Latest()) {
		return 0
	}
	return bound
}

// stalenessOf is maxStaleness for a portal that is not yet in the program.
func (s *Session) stalenessOf(p *portal) time.Duration {
	bound := s.settings.staleness()
	if bound == 0 || s.readOnly {
		return bound
	}
	s.catchUp()
	for _, st := range [...]*statement{p.argsBy, p.prepared.statement} {
		if st == nil {
			continue
		}
		if plan, err := s.guessPlan(p, st); err != nil || !plan.StaysReadOnly() {
			return 0
		}
	}
	return bound
}

// isSureToRead reports whether a catalog that may be old is enough to tell that the program only reads. A statement that
// does not compile in it, or whose function has been replaced since, may be one that writes.
func (s *Session) isSureToRead(schema *engine.Schema) bool {
	for i := range s.program.ops {
		o := &s.program.ops[i]
		for _, part := range [...]*op{{statement: o.argsBy}, o} {
			if part.statement == nil || o.readOnly {
				continue
			}
			if plan, err := s.plan(part, s.guessIn(o.identity.sees(schema))); err != nil || !plan.StaysReadOnly() {
				return false
			}
		}
	}
	return true
}

// beginReading takes the snapshot of a program that seems only to read. It keeps a stale one only if that one's catalog agrees.
func (s *Session) beginReading(opts txn.Options, begin func(txn.Options) (txn.Open, error)) (txn.Open, error) {
	tx, err := begin(opts)
	if err != nil || opts.MaxStaleness == 0 {
		return tx, err
	}
	if schema, err := s.engine.sql.SchemaOf(tx); err == nil && s.isSureToRead(schema) {
		return tx, nil
	}
	tx.Rollback()
	opts.MaxStaleness, opts.Continues, opts.Resumes = 0, true, false
	return begin(opts)
}
