package adjudicator

import (
	"bytes"
	"runtime/debug"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// routine is a Routine, and what the adjudicator knows of it.
type routine struct {
	Routine
	state routineState
	// costly says that its last run took more than cheapWork.
	costly bool
	// rests counts the calls that are to take the ordinary way untried. nextRest is how many follow the next run that needs more than keys.
	rests, nextRest int
	// waiting are the calls that have been set aside while it is being prepared.
	waiting []call
}

type routineState uint8

const (
	runs routineState = iota
	// While it is preparing, on another goroutine, only its Program is called.
	preparing
	// A routine that has panicked is broken, and its calls take the ordinary way. If that panics too, it loses its Routine.
	broken
)

// routines has those of the templates that gateways have sent. Gateways that send the same share one.
type routines struct {
	byTemplate map[string]*routine
	bytes      int
	// running is the one that is being called, or nil.
	running *routine
	// programs has the memory of those that were made lately, which is never used again.
	programs recent.Arena
	scratch  []byte
}

// templates are those of one CallEncoder, by their numbers. One that cannot be run here has no routine.
type templates struct {
	routines []*routine
	bytes    int
}

func (t *term) templatesOf(gateway *transport.Stream) *templates {
	known := t.calls.callers[gateway]
	if known == nil {
		known = new(templates)
		t.calls.callers[gateway] = known
	}
	return known
}

func (t *term) receiveTemplate(known *templates, in *wire.Codec) {
	var number int
	var template []byte
	wire.Int(in, &number)
	if wire.Bytes(in, &template); number == 0 {
		*known = templates{}
	}
	known.bytes += len(template)
	in.Require(number == len(known.routines) && number < maxTemplates)
	if in.Require(len(template) <= MaxTemplateBytes && known.bytes <= streamTemplateBytes); in.Err() == nil {
		known.routines = append(known.routines, t.calls.routines.open(t.reruns.Open, template))
	}
}

func (s *routines) open(open func([]byte) Routine, template []byte) *routine {
	if r, known := s.byTemplate[string(template)]; known || open == nil {
		return r
	}
	if s.bytes += len(template); s.byTemplate == nil || len(s.byTemplate) == maxTemplates || s.bytes > streamTemplateBytes {
		s.byTemplate, s.bytes = map[string]*routine{}, len(template)
	}
	var r *routine
	if opened := open(bytes.Clone(template)); opened != nil {
		r = &routine{Routine: opened}
	}
	s.byTemplate[string(template)] = r
	return r
}

// program returns a call as a Runner needs it, or nil.
func (s *routines) program(r *routine, arguments []byte) []byte {
	if r.Routine == nil {
		return nil
	}
	s.scratch = r.Program(s.scratch[:0], arguments)
	return s.programs.Copy(s.scratch)
}

// prepare does a routine's slow work in the background. Its calls wait, since the ordinary way would cost them more.
func (t *term) prepare(r *routine, work func()) {
	r.state = preparing
	t.env.Background(actor.Compiles, work, func() {
		if r.state == preparing {
			r.state = runs
		}
		t.resumeCalls(r.waiting)
		r.waiting = nil
	})
}

// surviveRoutine is deferred, and keeps a bug in a routine from ending the node. The adjudicator's own state may be torn by any other panic.
func (t *term) surviveRoutine() {
	r := t.calls.routines.running
	if r == nil {
		return
	}
	t.env.Logger().Error("a call met a bug", "panic", recover(), "stack", string(debug.Stack()))
	if r.state == broken {
		r.Routine = nil
	}
	r.state, t.calls.routines.running = broken, nil
}
