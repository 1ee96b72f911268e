package exec

import (
	"errors"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/sequence"
)

// Drawn is a value of a sequence.
type Drawn struct {
	Sequence catalog.SequenceID
	Value    int64
}

// Sequence is a sequence's definition, ready for use.
type Sequence struct {
	*catalog.Sequence
	handle sequence.Handle
}

// NewSequence prepares a definition.
func NewSequence(def *catalog.Sequence) *Sequence { return &Sequence{def, sequence.HandleOf(def.OID)} }

func (s *Sequence) source(r *Run) sequence.Source {
	series, err := s.handle.Current(r.Tx)
	r.Check(err)
	return sequence.Source{Series: series, Range: s.Range}
}

// refuseInReadOnly spares the connection's own temporary sequences.
func (s *Sequence) refuseInReadOnly(r *Run, command string) {
	if s.Schema != r.Env.Scope().Temp {
		r.RefuseInReadOnly(command)
	}
}

// Next is nextval.
func (s *Sequence) Next(r *Run) int64 {
	r.Tick()
	s.requireOpen(r)
	s.refuseInReadOnly(r, "nextval()")
	s = s.newest(r)
	v, err := r.Env.Nextval(s.Sequence, s.source(r))
	switch exhausted := errors.Is(err, sequence.ErrExhausted); {
	case exhausted && s.Increment < 0:
		fail.With("2200H", "nextval: reached minimum value of sequence %q (%d)", s.Name, s.Min)
	case exhausted:
		fail.With("2200H", "nextval: reached maximum value of sequence %q (%d)", s.Name, s.Max)
	}
	return fail.Must(v, err)
}

// newest returns the sequence with the range that another has given it since the snapshot, unless this transaction has altered it too.
func (s *Sequence) newest(r *Run) *Sequence {
	if r.Newer == nil {
		return s
	}
	opened, now := r.Opened.SequenceByOID(s.OID), r.Newer.SequenceByOID(s.OID)
	// A change of direction begins a new series, which this snapshot lacks.
	if opened == nil || now == nil || opened.Range != s.Range || now.Range == s.Range || (now.Increment < 0) != (s.Increment < 0) {
		return s
	}
	def := *s.Sequence
	def.Range = now.Range
	return &Sequence{&def, s.handle}
}

// Current is currval.
func (s *Sequence) Current(r *Run) int64 {
	s.Require(r, catalog.Usage, catalog.Select)
	s.closeToSurveys(r)
	drawn, ok := r.Env.Currval(s.ID())
	if !ok {
		fail.With("55000", "currval of sequence %q is not yet defined in this session", s.Name)
	}
	return drawn.Value
}

// Set is setval.
func (s *Sequence) Set(r *Run, to sequence.Position) {
	s.refuseInReadOnly(r, "setval()")
	s.closeToSurveys(r)
	fail.If(r.Env.Setval(s.Sequence, s.source(r), to))
}

// Reached returns a position beyond which no value has been given.
func (s *Sequence) Reached(r *Run) sequence.Progress {
	s.closeToSurveys(r)
	return fail.Must(r.Env.Reached(s.Sequence, s.source(r), false))
}

// Shown is Reached for last_value.
func (s *Sequence) Shown(r *Run) sequence.Progress {
	s.closeToSurveys(r)
	return fail.Must(r.Env.Reached(s.Sequence, s.source(r), true))
}

// Create gives a new sequence its first position.
func (s *Sequence) Create(r *Run, from sequence.Position) { s.start(r, keys.Insert, from) }

// Restart moves the sequence, as of the transaction's commit.
func (s *Sequence) Restart(r *Run, from sequence.Position) {
	s.retire(r)
	s.start(r, keys.Update, from)
}

func (s *Sequence) retire(r *Run) { r.Check(r.Env.Retire(s.source(r).Series)) }

func (s *Sequence) start(r *Run, op keys.Op, from sequence.Position) {
	s.closeToSurveys(r)
	r.Check(s.handle.Start(r.Tx, op, sequence.Series{ID: r.Env.Random(), From: from}))
}

// Drop removes the sequence's position.
func (s *Sequence) Drop(r *Run) {
	s.closeToSurveys(r)
	s.retire(r)
	r.Check(s.handle.Drop(r.Tx))
}

func (s *Sequence) Require(r *Run, anyOf ...catalog.Privileges) { r.RequireAny(s.Object(), anyOf...) }

// RequireAny fails unless the role has one of some privileges on an object.
func (r *Run) RequireAny(o catalog.Object, anyOf ...catalog.Privileges) {
	if !r.HoldsAny(o, anyOf...) {
		fail.With("42501", "permission denied for %s", o)
	}
}

// HoldsAny reports whether RequireAny would pass.
func (r *Run) HoldsAny(o catalog.Object, anyOf ...catalog.Privileges) bool {
	if r.Roles != nil && r.Role != nil {
		o = r.Present(o)
	}
	for _, privilege := range anyOf {
		if r.Catalog.AllowsOn(r.Role, privilege, o) && !r.Revoked(privilege, o) {
			return true
		}
	}
	return false
}
