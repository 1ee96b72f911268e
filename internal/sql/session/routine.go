package session

import (
	"bytes"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// A call that overruns, or comes to what needs a watchdog, is run again by the watchdog's runner. A few such are only threads that the system did not run. But if more than
// one in overrunWeight is, so that they add up to maxOverruns, a routine leaves that runner the next restAfterOverruns untried.
const overrunWeight, maxOverruns, restAfterOverruns = 4, 16, 256

// maxKeyArgument bounds the parameters that Keys reads, since nothing counts its work.
const maxKeyArgument = 256

// routine implements adjudicator.Routine. It is a runner that keeps one template decoded, and reads the adjudicator's rows directly.
type routine struct {
	engine   *Engine
	template []byte
	decoder  programDecoder
	// runner is nil until the template has been decoded.
	runner *runner
	tx     txn.CallTx
	// plans has the plan that each op had when it last ran, or nil.
	plans []*engine.Plan
	// schema is the number that the last call was given.
	schema uint64
	flat   flatTemplate
	// overruns says which calls it is to give up untried.
	overruns wariness

	answer []byte
	params []types.Value
	fused  fusedTemplate
}

// OpenRoutine returns what runs the calls of a template beside an adjudicator.
func (e *Engine) OpenRoutine(template []byte) adjudicator.Routine { return e.openRoutine(template) }

func (e *Engine) openRoutine(template []byte) *routine {
	t := &routine{engine: e, template: template, decoder: programDecoder{engine: e.sql, statements: &e.rerunStatements}}
	t.tx.Elapsed = func() time.Duration { return sched.Since(e.env, e.started) }
	t.flat.tx.Watch = &t.tx.Stopwatch
	return t
}

// RoutineOf is for tests. It takes a program as a call, whatever a gateway would do. The routine is nil if the program has a preamble.
func (e *Engine) RoutineOf(program []byte) (_ adjudicator.Routine, arguments []byte) {
	decoder := programDecoder{engine: e.sql, statements: &e.rerunStatements}
	program = bytes.TrimPrefix(program, []byte{programHasDrawn})
	r := reader{data: program}
	if len(decoder.program.decodePreamble(program)) < len(program) || !decoder.readTemplate(&r) {
		return nil, nil
	}
	return e.OpenRoutine(program[:len(program)-len(r.data)]), r.data
}

// UseShortcuts is that of an engine.Engine.
func (e *Engine) UseShortcuts(s exec.Shortcuts) { e.sql.UseShortcuts(s) }

// UseOnlyClosures leaves out typed programs. It gains nothing, and is for comparing the two ways: see journal/typed-programs.md.
func (e *Engine) UseOnlyClosures() { e.UseShortcuts(exec.UsualShortcuts().Without(exec.TypedPrograms)) }

// Program implements adjudicator.Routine.
func (t *routine) Program(dst, arguments []byte) []byte {
	return append(append(dst, t.template...), arguments...)
}

// Run implements adjudicator.Routine.
func (t *routine) Run(source adjudicator.Source, schema uint64, arguments []byte, allowed time.Duration) *adjudicator.Result {
	if t.overruns.rests() {
		return nil
	}
	if schema == t.schema && t.runner != nil && t.runner.repeats {
		if result, ended := t.runFlat(source, arguments, allowed); ended {
			return result
		}
	}
	if err := t.tx.Begin(source, schema, arguments, allowed); err != nil {
		return t.tx.Result(nil, err)
	}
	commit, err := t.attempt(schema, arguments)
	result := t.noteTime(t.tx.Result(t.answer, err), allowed, err)
	if result.Ending == adjudicator.Finished && !commit {
		result.Ending = adjudicator.NeedsGateway
	}
	return result
}

// noteTime follows a run, and returns its result.
func (t *routine) noteTime(result *adjudicator.Result, allowed time.Duration, err error) *adjudicator.Result {
	exhausted := result.Ending == adjudicator.OutOfWork && allowed >= adjudicator.MaxWork
	t.overruns.note(exhausted || err == exec.ErrNeedsWatchdog || t.tx.Overran(), overrunWeight, maxOverruns, restAfterOverruns)
	return result
}

func (t *routine) attempt(schema uint64, arguments []byte) (commit bool, err error) {
	if err := t.load(arguments); err != nil {
		return false, err
	}
	r, p := t.runner, &t.decoder.program
	r.repeats, t.schema = r.repeats && schema == t.schema, schema
	if t.answer, commit, err = r.attempt(&t.tx, p, poison.Reuse(t.answer)); !commit {
		r.x.Finish()
	} else if !r.repeats {
		r.repeats = !t.tx.Missed()
	}
	return commit, err
}

// load completes the program with a call's arguments.
func (t *routine) load(arguments []byte) error {
	if t.runner == nil {
		if err := t.decode(); err != nil {
			return err
		}
	}
	p := &t.decoder.program
	if p.decodePreamble(nil); !p.decodeArguments(arguments) {
		return errNeedsGateway
	}
	return nil
}

func (t *routine) decode() error {
	p, r := &t.decoder.program, reader{data: t.template}
	switch ok := t.decoder.readTemplate(&r); {
	case len(t.decoder.unknown) > 0:
		return t.decoder.unprepared()
	case !ok || len(r.data) > 0 || p.alters || p.replays || p.copies:
		return errNeedsGateway
	}
	t.runner, t.plans = newRunner(t.engine.sql, t.engine.env), make([]*engine.Plan, len(p.ops))
	t.runner.x.CompiledOnly, t.runner.x.Unwatched = true, true
	for i := range p.ops {
		p.ops[i].planned = &t.plans[i]
	}
	return nil
}

// Keys implements adjudicator.Routine. It goes by the plans of the last call, since a key too many does no harm.
func (t *routine) Keys(arguments []byte, l *keys.List) {
	p := &t.decoder.program
	if t.runner == nil || t.overruns.resting > 0 || t.listFused(arguments, l) || !p.decodeArguments(arguments) {
		return
	}
	for i, plan := range t.plans {
		if plan == nil || len(plan.Keys) == 0 {
			continue
		}
		t.readKeyParams(plan, p.ops[i].args)
		for k := range plan.Keys {
			if key := plan.Keys[k].Append(l.Draft()[:0], t.params); len(key) > 0 {
				l.Add(key, nil)
			}
		}
	}
}

// readKeyParams sets t.params. Those that no key needs, or that are bad, are NULL.
func (t *routine) readKeyParams(plan *engine.Plan, args arguments) {
	_, in := args.split()
	t.params = t.params[:0]
	for i, inKey := range plan.InKeys {
		v := types.Null
		if header := in.uvarint(); header != 0 {
			if data := in.take(header>>1 - 1); inKey && len(data) <= maxKeyArgument {
				v, _ = t.runner.slab.Parse(plan.Params[i], data, header&1 != 0, t.decoder.program.ops[0].identity.zone())
			}
		}
		t.params = append(t.params, v)
	}
}
