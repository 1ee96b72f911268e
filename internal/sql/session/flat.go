package session

import (
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// Once a runner has taken a call to its commit, all that does not depend on the arguments is known to hold until the schema's keys
// change: the role, the plans, and the shapes that the client has been told. Later calls then only bind, run a flat program, and answer.

// A call that gives up has been run in vain. If more than one in giveUpWeight does, so that they add up to maxGiveUps,
// the next restAfterGiveUps are not tried.
const giveUpWeight, maxGiveUps, restAfterGiveUps = 4, 32, 256

// maxFlatSize bounds the instructions of a template, and so the time that it takes to make them after each change of the schema's keys.
const maxFlatSize = 4096

// flatTemplate is a template as flat programs.
type flatTemplate struct {
	tx txn.FlatTx
	// schema is the number for which ops have been made. They are nil if the template is not flat.
	schema uint64
	ops    []flatOp
	// last is the program of the last opExecute.
	last *engine.Flat
	wariness
}

// flatOp is an opExecute, or else the answer of an opDescribe.
type flatOp struct {
	program *engine.Flat
	shape   []byte
}

// runFlat is Run for a routine whose runner repeats. It reports false if that runner is to have the call.
func (t *routine) runFlat(source adjudicator.Source, arguments []byte, allowed time.Duration) (_ *adjudicator.Result, ended bool) {
	flat, shortcuts := &t.flat, t.engine.shortcuts
	if flat.schema != t.schema {
		flat.tx.Begin(source, nil, adjudicator.MaxWork)
		if flat.ops = t.flatten(); source.Missed() {
			return nil, false
		}
		flat.schema = t.schema
		t.fuse()
	}
	if flat.ops == nil || !shortcuts.Takes(shortcut.FlatPrograms, !flat.rests()) {
		return nil, false
	}
	if t.fused.ops != nil && shortcuts.Takes(shortcut.FusedPrograms, !t.fused.rests()) {
		if result := t.runFused(source, arguments, allowed); result != nil || source.Missed() {
			return result, true
		}
	}
	if t.load(arguments) != nil {
		return nil, false
	}
	flat.tx.Begin(source, arguments, allowed)
	r := t.runner
	err := t.runOps()
	r.x.EndFlat(flat.last, err != nil)
	if t.answer, r.out = r.out, nil; len(r.x.TakeOverrides()) > 0 {
		flat.tx.GiveUp()
	}
	if err == nil && r.needsGateway {
		err = errNeedsGateway
	}
	result := flat.tx.Result(t.answer, err)
	if flat.note(result == nil, giveUpWeight, maxGiveUps, restAfterGiveUps); result == nil {
		return nil, false
	}
	return t.noteTime(result, allowed, r.x.TxErr()), true
}

// flatten returns nil unless each op can do without the runner's other steps.
func (t *routine) flatten() (ops []flatOp) {
	r, p := t.runner, &t.decoder.program
	if p.endsOtherwise || r.begin(&t.flat.tx, p, nil) != nil {
		return nil
	}
	t.flat.last = nil
	size := 0
	for i := range p.ops {
		var made flatOp
		switch o, plan := &p.ops[i], t.plans[i]; {
		case o.kind == opDescribe && r.run(o) == nil:
			made.shape, r.out = r.out, nil
		case o.kind != opExecute || o.argsBy != nil || o.readOnly && !plan.ReadOnly:
			return nil
		case t.flat.last != nil && t.flat.last.Plan == plan && !o.readOnly:
			made.program = t.flat.last
		default:
			r.op = o
			if fail.Try(func() { made.program = r.x.Flatten(plan) }) != nil || made.program == nil {
				return nil
			}
			if t.flat.last, size = made.program, size+made.program.Size(); size > maxFlatSize {
				return nil
			}
		}
		ops = append(ops, made)
	}
	if t.flat.last == nil {
		return nil
	}
	return ops
}

// runOps is runner.attempt, but an error is no answer.
func (t *routine) runOps() (err error) {
	defer fail.Catch(&err)
	r, p, tx := t.runner, &t.decoder.program, &t.flat.tx
	fail.If(r.begin(tx, p, poison.Reuse(t.answer)))
	drawn := &p.draws
	drawn.beginAttempt(finalAtCommit, true)
	for i, o := range t.flat.ops {
		if r.op = &p.ops[i]; o.program == nil {
			r.out = append(r.out, o.shape...)
			continue
		}
		r.x.Spend(opWork + argumentWork*len(r.op.args))
		fail.If(r.bindParams(o.program.Plan))
		r.columns, r.rows = o.program.Columns, 0
		r.endResult(r.x.RunFlat(o.program, r.params, r))
	}
	if tx.Pending() != nil {
		if exec.PendingOf(tx).HasStableTrigger() { // What that sees goes by the command counter, which flat programs do not keep.
			tx.GiveUp()
			return nil
		}
		fail.If(r.settleAndFinish())
	}
	if len(drawn.latest) > 0 {
		r.out = drawn.appendLatest(r.out)
	}
	return drawn.writeCounters(tx)
}

// wariness gives a way a rest once it has failed too often.
type wariness struct{ failures, resting int }

// rests reports whether the way is not to be tried this time.
func (w *wariness) rests() bool {
	if w.resting == 0 {
		return false
	}
	w.resting--
	return true
}

// note follows a try. Each success makes up for one, and each failure adds its weight.
func (w *wariness) note(failed bool, weight, most, rest int) {
	if w.failures = max(w.failures-1, 0); !failed {
		return
	}
	if w.failures = min(w.failures+weight, most); w.failures == most {
		w.resting = rest
	}
}
