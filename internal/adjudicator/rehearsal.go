package adjudicator

import (
	"bytes"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport"
)

// A template's first call has its SQL parsed and planned, and reads keys of the schema that no later call does. A successor that did all
// that with a backlog waiting lost as much time as the council takes. So the adjudicator now and then sends its keepers a call of each
// template, which they run and throw away. The plans stay with their node, and the keys in their tables. This only schedules.

func init() { transport.Register[rehearsal](69, transport.Normal) }

const (
	// A template is rehearsed every rehearseEvery, since a schema change outdates its plans. Any two rehearsals are rehearsalGap apart.
	rehearseEvery, rehearsalGap = 2 * time.Second, 20 * time.Millisecond
	// A rehearsal is given up after maxRehearsalSteps of compiling or fetching. The next goes on from there.
	maxRehearsalSteps = 8
)

// rehearsal is a call that has committed.
type rehearsal struct{ template, arguments []byte }

func (m *rehearsal) Fields(c *wire.Codec) {
	wire.Bytes(c, &m.template)
	wire.Bytes(c, &m.arguments)
	c.Require(len(m.template) <= MaxTemplateBytes && len(m.arguments) <= MaxArgumentBytes)
}

// sendRehearsal is for a call whose routine is due one.
func (t *term) sendRehearsal(c *call) {
	if t.appended < t.calls.rehearseAt || t.epoch.ActiveFormat() < wire.Format12 {
		return
	}
	c.routine.rehearseAt, t.calls.rehearseAt = t.appended+rehearseEvery, t.appended+rehearsalGap
	m := &rehearsal{c.routine.template, bytes.Clone(c.Arguments)}
	for _, keeper := range t.board.View.Load().Epoch.Keepers() {
		t.env.Send(keeper.Node, actor.Adjudicator, m)
	}
}

func (a *Adjudicator) takeRehearsal(m *rehearsal) {
	if a.reruns.Open == nil {
		return
	}
	if opened := a.reruns.Open(bytes.Clone(m.template)); opened != nil {
		a.rehearse(&instance{Routine: opened, logger: a.env.Logger()}, bytes.Clone(m.arguments), maxRehearsalSteps)
	}
}

// rehearse runs a call, and again once it has what it lacked.
func (a *Adjudicator) rehearse(r *instance, arguments []byte, steps int) {
	if a.term != nil || a.rows == nil || steps == 0 {
		return
	}
	source := &rehearsalSource{rows: a.rows}
	switch result := r.run(source, 1, arguments, MaxWork); {
	case len(source.missing.Rows) > 0:
		a.readForRows(&source.missing, func() {
			if source.missing.Err != nil || a.term != nil {
				return
			}
			for _, row := range source.missing.Rows {
				a.rows.Fill(row.Key, row.Value, source.missing.At)
			}
			a.rehearse(r, arguments, steps-1)
		})
	case result != nil && result.Ending == Unprepared:
		a.env.Background(actor.Compiles, result.Prepare, func() { a.rehearse(r, arguments, steps-1) })
	}
}

// rehearsalSource implements Source. No answer rests on it, so its scans simply find nothing.
type rehearsalSource struct {
	rows    *resident
	missing store.Read
}

func (s *rehearsalSource) Find(key keys.Key, hash uint64) []byte {
	value, known := s.rows.Get(key, hash)
	if !known && len(s.missing.Rows) < maxListed {
		s.missing.Rows = append(s.missing.Rows, recent.Row{Key: bytes.Clone(key)})
	}
	return bytes.Clone(value)
}

func (s *rehearsalSource) Get(key keys.Key) []byte           { return s.Find(key, key.Hash()) }
func (s *rehearsalSource) Peek(key keys.Key) []byte          { return s.Get(key) }
func (s *rehearsalSource) Missed() bool                      { return len(s.missing.Rows) > 0 }
func (*rehearsalSource) Scan(*store.Scan, []byte) store.Page { return store.Page{} }
func (*rehearsalSource) Rely(keys.Definition)                {}
func (*rehearsalSource) Taken(lock.Lock) bool                { return false }
func (*rehearsalSource) Clock(began int64) int64             { return began }
