package session

import (
	"errors"
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// plainSQL implements txn.PlainSQL.
type plainSQL struct {
	engine  *Engine
	runner  *runner
	decoder *programDecoder
}

// NewPlainSQL returns what repeats commits for spot checks. It has an engine of its own, so it shares no compiled plan with them.
// Its plans are the usual ones, since another might meet rows in another order, but closures run them.
func (e *Engine) NewPlainSQL() txn.PlainSQL {
	plain := e.newTwin()
	plain.FollowShortcuts(shortcut.New(shortcut.All(shortcut.Off), 0))
	plain.UseShortcuts(exec.UsualShortcuts().Without(exec.TypedPrograms | exec.Patches | exec.Deltas))
	return plain.repeater()
}

func (s *plainSQL) WithShortcuts() txn.PlainSQL { return s.engine.newTwin().repeater() }

func (e *Engine) newTwin() *Engine {
	twin := NewEngineIn(e.env)
	twin.FollowFormat(e.sql.Format)
	return twin
}

// repeater needs no watchdog: nobody waits for it, and a client's own attempt has taken as long.
func (e *Engine) repeater() *plainSQL {
	r := newRunner(e.sql, e.env)
	r.x.CompiledOnly = true
	return &plainSQL{e, r, &programDecoder{engine: e.sql, statements: &e.rerunStatements}}
}

var errNotRepeatable = errors.New("the transaction may rightly have another outcome each time")

func (s *plainSQL) Repeat(tx txn.Tx, program, buf []byte) (answer []byte, commit bool, err error) {
	if len(program) == 0 || program[0] == sequence.ProgramMark || program[0] == advisory.ProgramMark {
		return nil, false, errNotRepeatable
	}
	p, ok := s.decoder.decode(program)
	switch {
	case len(s.decoder.unknown) > 0:
		return nil, false, s.decoder.unprepared()
	case !ok || p.alters || p.replays || p.copies:
		return nil, false, errNotRepeatable
	}
	r := s.runner
	defer r.x.Finish()
	if answer, commit, err = r.attempt(tx, p, buf); err == nil && r.seeded {
		return nil, false, errNotRepeatable
	}
	return answer, commit, err
}

func (s *plainSQL) Drew() bool {
	p := &s.decoder.program
	return p.hasDrawn || len(p.draws.latest)+len(p.draws.counters) > 0
}

// nodeErrors are the classes of errors that tell of a node's limits, or of its state.
var nodeErrors = []pgerr.Code{"08", "40", "53", "54", "55", "57", "58", "72", "XX"}

func (*plainSQL) Follows(answer []byte) bool {
	for len(answer) > 0 {
		kind, body, rest := nextRecord(answer)
		if answer = rest; kind.repeats() {
			return false
		}
		if kind == recordError || kind == recordRefusal {
			if _, report := decodeReport(body); slices.Contains(nodeErrors, report.Code[:min(2, len(report.Code))]) {
				return false
			}
		}
	}
	return true
}
