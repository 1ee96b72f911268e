package exec

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/interrupt"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// All work is counted, in about nanoseconds. So a statement can be cancelled, a long one gives way to others,
// and an adjudicator can give a rerun back before it is stalled. One call of a built-in function is paid for
// beforehand, by an estimate. Its slow steps heed a cancellation whatever that was: see Interruptible.
const (
	// maxWork bounds one call.
	maxWork = 1 << 33
	// refusedWork stands for what it has taken to find that a call is beyond that.
	refusedWork = 1 << 20
	// reportEvery is how much work is done between calls of Tx.Step, and checkStackEvery between looks at the stack.
	reportEvery, checkStackEvery = 64 * builtin.TickWork, 1 << 20

	writeWork, scanWork = 256, 1024
	smallValue          = 512
	// A call of more than largeCall may need memory in proportion, up to a statement's.
	largeCall, bytesPerWork = 1 << 20, 2
)

// Tick is called in every turn of a loop, and for every row that is made or visited.
func (r *Run) Tick() { r.Spend(builtin.TickWork) }

// Spend comes before about this much work.
func (r *Run) Spend(work int) {
	if r.unreported += work; uint(r.unreported) >= reportEvery {
		r.report()
	}
}

func (r *Run) report() {
	// An estimate from arguments that the call will refuse may be negative.
	work := max(r.unreported, 0)
	r.unreported = 0
	var refusal error
	if work > maxWork {
		refusal = pgerr.New(pgerr.LimitExceeded, "one call of a function could take %d steps, and the limit is %d; use smaller values", work, maxWork)
		work = refusedWork
	}
	if r.memory.passing > 0 {
		refusal = cmp.Or(refusal, fail.Try(func() { r.Passing(0) }))
	}
	// A handler can catch a refusal and try again for ever. So none may come before the slot, or before the Tx has had its say.
	refusal = cmp.Or(refusal, r.Task.Spend(time.Duration(work)))
	r.Check(r.Tx.Step(work / int(txn.StepWork)))
	fail.If(refusal)
	if work > largeCall {
		r.Passing(min(bytesPerWork*work, StatementMemory))
	}
	if r.sinceStackCheck += work; r.sinceStackCheck > checkStackEvery {
		r.sinceStackCheck = 0
		checkStack()
	}
}

// Interrupt raises the Tx's error if the statement has been cancelled. It is for work that is paced in another way.
func (r *Run) Interrupt() { r.Check(r.Tx.Step(0)) }

// Interruptible lets a cancellation end what follows at any slow step, until the scope's End. It takes the size of the values,
// or an estimate of the work, which is no less. Values that are too small for a scope can have only a few slow steps.
func (r *Run) Interruptible(size int) *interrupt.Scope {
	const worthAScope = 128 << 10
	if size < worthAScope {
		return nil
	}
	return interrupt.Begin(r.Interrupt)
}

// Handle comes with decoding, comparing or keeping this many bytes. A row's own Tick pays for a small one.
func (r *Run) Handle(bytes int) {
	if bytes > smallValue {
		r.grow(bytes)
		r.Spend(bytes)
	}
}

// Made follows whatever makes a value that may be large, and returns that.
func (r *Run) Made(v types.Value) types.Value {
	if size := v.Size(); size > smallValue {
		RequireSize(size)
		r.noteMade(v, size)
		r.Handle(size)
	}
	return v
}

// Call calls a function that has an estimate of its Work. It clears args, which would keep their values alive.
func (r *Run) Call(fn *builtin.Func, args []types.Value) types.Value {
	work := r.Prepay(fn, args)
	defer r.Interruptible(work).End()
	v := types.Null
	if fn.Meter != nil {
		v = fn.Meter(args, r.Spender)
	}
	if v.IsNull() {
		v = fail.Must(fn.Call(r.Builtin, args))
	}
	clear(args)
	// A short result may be part of a long argument, all of which it would keep unseen.
	if v.Kind() == types.KindText && work > 4*smallValue && len(v.Text()) < work/4 {
		v = types.NewText(strings.Clone(v.Text()))
	}
	return r.Made(v)
}

// ErrNeedsWatchdog ends an attempt that is Unwatched.
var ErrNeedsWatchdog = errors.New("the statement can run only under a watchdog")

// OnlyWatched is for an expression whose time cannot be told from its count of work.
func OnlyWatched(e Expr) Expr {
	return func(f *Frame) types.Value {
		if f.Unwatched {
			f.Check(ErrNeedsWatchdog)
		}
		return e(f)
	}
}

// Prepay comes before a call of a function that has an estimate of its Work, and returns that.
func (r *Run) Prepay(fn *builtin.Func, args []types.Value) (work int) {
	if work = fn.Work(args); work > types.MaxSize {
		RequireSize(types.NewArray(args).Size())
	}
	r.Spend(work)
	return work
}

// Parsed follows the reading of a value from a client's text, which may be far shorter.
func (r *Run) Parsed(v types.Value) {
	const workPerByte = 16
	if size := v.Size(); size > smallValue && v.Kind() != types.KindText && v.Kind() != types.KindBytes {
		r.Spend(workPerByte * size)
	}
}

// Convert pays for a cast, and makes it. estimate is from builtin.CastWork.
func (r *Run) Convert(env builtin.Env, convert builtin.Unary, estimate func(types.Value) int, v types.Value) types.Value {
	if estimate != nil {
		work := estimate(v)
		r.Spend(work)
		defer r.Interruptible(work).End()
	}
	return r.Made(fail.Must(convert(env, v)))
}

// accumulate adds a row to an aggregate's state. stateWork is the greatest Work of its rows so far if it Revisits, and otherwise their sum.
func (r *Run) accumulate(fn *builtin.Func, state builtin.Accumulator, stateWork *int, args []types.Value) {
	if fn.Work != nil {
		work := fn.Work(args)
		if fn.Revisits {
			*stateWork = max(*stateWork, work)
			work = *stateWork
		} else {
			*stateWork += work
		}
		if work > smallValue {
			r.Spend(min(work, maxWork/2))
			defer r.Interruptible(work).End()
		}
	}
	fail.If(state.Add(r.Builtin, args))
}
