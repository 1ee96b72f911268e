package adjudicator

import (
	"bytes"
	"log/slog"
	"runtime/debug"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// routine is what the adjudicator knows of a template.
type routine struct {
	template []byte
	// class is as in a Request.
	class uint16
	// onlyReads is as in a Reader.
	onlyReads bool
	// instances has each thread's, or nil.
	instances []*instance
	// preparing says that slow work is being done for it on another goroutine. Meanwhile only its Program is called.
	preparing bool
	// weight is that of its heavier recent calls. Until one has committed it is high, so that no round turns out far too long.
	weight int
	// light says that those were flat programs of up to lightWeight.
	light bool
	// rests counts the calls that are to take the ordinary way untried. nextRest is how many follow the next run that needs more than keys.
	rests, nextRest int
	// waiting are the calls that have been set aside while it is being prepared.
	waiting   []call
	screening screening
	// rehearseAt is when the keepers are due another of its calls.
	rehearseAt time.Duration
}

// noteCommit counts a call's commit, and tells its routine.
func (t *term) noteCommit(c *call, commit *commitlog.Commit) {
	if t.calls.typed++; c.flat {
		t.calls.flat++
	}
	if c.fused {
		t.calls.fused++
	}
	r := c.routine
	if t.appended >= r.rehearseAt {
		t.sendRehearsal(c)
	}
	r.nextRest, r.weight = 0, max(2*len(commit.Writes)-2, int(c.work/workPerWeight), r.weight*3/4, leastWeight)
	t.ranges.done += r.weight
	r.light = c.flat && r.weight <= lightWeight
}

// instance is one thread's Routine for a template.
type instance struct {
	Routine
	logger *slog.Logger
	// One that has panicked is broken, and its calls take the ordinary way. If that panics too, it loses its Routine.
	broken bool
	// costly says that its last run took more than cheapWork.
	costly bool
	meter  costMeter
	// untimed counts the runs that need not be timed.
	untimed int
	_       cacheLine
}

func (th *thread) instance(r *routine) *instance {
	own := &r.instances[th.number]
	if *own == nil {
		opened := th.t.reruns.Open(r.template)
		*own = &instance{Routine: opened, logger: th.t.env.Logger(), broken: opened == nil}
	}
	return *own
}

func (r *instance) keys(arguments []byte, l *keys.List) {
	if !r.broken {
		defer r.survive()
		r.Keys(arguments, l)
	}
}

func (r *instance) run(source Source, schema uint64, arguments []byte, allowed time.Duration) *Result {
	defer r.survive()
	return r.Run(source, schema, arguments, allowed)
}

// survive is deferred, and keeps a bug in a routine from ending the node. The adjudicator's own state may be torn by any other panic.
func (r *instance) survive() {
	cause := recover()
	if cause == nil {
		return
	}
	r.logger.Error("a call met a bug", "panic", cause, "stack", string(debug.Stack()))
	if r.broken {
		r.Routine = nil
	}
	r.broken = true
}

// routines has those of the templates that gateways have sent. Gateways that send the same share one.
type routines struct {
	byTemplate map[string]*routine
	bytes      int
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
	s := &t.calls
	if gateway != s.lastCaller {
		if s.callers[gateway] == nil {
			s.callers[gateway] = new(templates)
		}
		s.lastCaller, s.lastTemplates = gateway, s.callers[gateway]
	}
	return s.lastTemplates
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
		known.routines = append(known.routines, t.openRoutine(template))
	}
}

func (t *term) openRoutine(template []byte) *routine {
	s := &t.calls.routines
	if r, known := s.byTemplate[string(template)]; known || t.reruns.Open == nil {
		return r
	}
	if s.bytes += len(template); s.byTemplate == nil || len(s.byTemplate) == maxTemplates || s.bytes > streamTemplateBytes {
		s.byTemplate, s.bytes = map[string]*routine{}, len(template)
	}
	r := &routine{template: bytes.Clone(template), class: uint16(keys.Key(template).Hash()), instances: make([]*instance, len(t.threads)), weight: roundWeight / maxBatch}
	if t.own.instance(r).broken {
		r = nil
	} else {
		r.onlyReads = onlyReads(t.own.instance(r).Routine)
	}
	s.byTemplate[string(template)] = r
	return r
}

// program returns a call as a Runner needs it, or nil.
func (s *routines) program(r *instance, arguments []byte) []byte {
	if r.Routine == nil {
		return nil
	}
	defer r.survive()
	s.scratch = r.Program(s.scratch[:0], arguments)
	return s.programs.Copy(s.scratch)
}

// prepare does a routine's slow work in the background. Its calls wait, since the ordinary way would cost them more.
func (t *term) prepare(r *routine, work func()) {
	if r.preparing {
		return // Another thread has asked too.
	}
	r.preparing = true
	t.env.Background(actor.Compiles, work, func() {
		r.preparing = false
		t.resumeCalls(r.waiting)
		r.waiting = nil
	})
}
