package exec

import (
	"bytes"
	"errors"
	"time"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

const (
	// A Reducer stops after reducerWork. Each group earns it groupWork more, so that it sends far fewer rows than it has read.
	reducerWork, groupWork = 8 << 20, 4 << 10
	// It also stops once it has reducedBytes to send.
	reducedBytes = 1 << 20
	// reducedRowWork is that of reading a row. One that takes more than maxRowWork is left to the gateway, which can be cancelled.
	reducedRowWork, maxRowWork = 96, 64 << 10
)

// Reducer is a store's side of a Summary. It raises no error: it sends a row as it is if anything is wrong with it, or unusual. So
// the query fails only where it would have, and with the same words.
type Reducer struct {
	// Key and Value are those of the current row, for the expressions to read.
	Key   keys.Key
	Value []byte
	// Where picks rows, and those whose Keys are the same to the bit are one group. Without Where, every row is sent as it is.
	Where      Step
	Keys       []Expr
	Aggregates []*Aggregate
	// Ungrouped sends each row that is picked by itself.
	Ungrouped bool

	frame   *Frame
	meter   reducerMeter
	numbers map[string]int
	// groups has a row of each, and states their accumulators, end to end. singles stand for themselves.
	groups, singles []recent.Row
	states          []builtin.Merger
	bytes           int
	key             []byte
	// inputs has an argument for each aggregate, which is NULL if that skips the row.
	inputs []types.Value
}

// reducerMeter is the Tx of a Reducer's expressions, which only report their work.
type reducerMeter struct {
	txn.Tx
	work, beforeRow int
}

var errLeftToGateway = errors.New("the row is left to the gateway")

func (m *reducerMeter) Step(n int) error {
	if m.work += n * int(txn.StepWork); m.work-m.beforeRow > maxRowWork {
		m.work = m.beforeRow + maxRowWork
		return errLeftToGateway
	}
	return nil
}

// zoneOnly is the environment of a Reducer's functions.
type zoneOnly struct{ zone *time.Location }

func (e zoneOnly) Zone() *time.Location { return e.zone }
func (zoneOnly) TransactionTime() int64 { return leaveToGateway() }
func (zoneOnly) ClockTime() int64       { return leaveToGateway() }
func (zoneOnly) StatementTime() int64   { return leaveToGateway() }
func (zoneOnly) Random() uint64         { return uint64(leaveToGateway()) }

func leaveToGateway() int64 {
	fail.Raise(errLeftToGateway)
	return 0
}

// nobody is whose memory a Reducer takes.
type nobody struct{ Env }

func (nobody) User() string { return "" }

// Column returns the expression that reads a column of the current row.
func (r *Reducer) Column(place types.Place, t types.Type) Expr {
	varies := t.Len() < 0
	return func(f *Frame) types.Value {
		if varies {
			f.Spend(place.Work(r.Key, r.Value))
		}
		v, ok := place.Read(r.Key, r.Value)
		if !ok {
			leaveToGateway()
		}
		return v
	}
}

// Begin follows the compiling of the expressions.
func (r *Reducer) Begin(layout *Layout, zone *time.Location) {
	run := meteredRun(&r.meter, nobody{}, zoneOnly{zone})
	r.frame, r.numbers, r.inputs = run.Push(layout), map[string]int{}, make([]types.Value, len(r.Aggregates))
}

// Add implements store.Summary.
func (r *Reducer) Add(key keys.Key, value []byte) bool {
	if wanted, err := r.evaluate(key, value); err != nil || wanted && r.Ungrouped {
		r.singles = append(r.singles, r.keep())
	} else if wanted {
		group := r.group()
		for i := range r.inputs {
			if !r.inputs[i].IsNull() {
				_ = group[i].Add(nil, r.inputs[i:i+1]) // It cannot fail: see Func.Merges.
			}
		}
		r.meter.work += aggregateWork * (len(r.Keys) + len(r.inputs))
	}
	return r.bytes < reducedBytes && r.meter.work < reducerWork+groupWork*len(r.groups)
}

// Classify returns the encoded Keys of a row that is picked. They last until the next call.
func (r *Reducer) Classify(key keys.Key, value []byte) (encoded []byte, picked bool) {
	picked, _ = r.evaluate(key, value)
	return r.key, picked
}

// TrialFrame returns a frame apart from the statement's, whose expressions may do as much work in all as a Reducer's for one row.
func (r *Run) TrialFrame(layout *Layout) *Frame {
	trial := meteredRun(&reducerMeter{Tx: r.Tx}, r.Env, r.Builtin)
	trial.Actor, trial.Catalog = r.Actor, r.Catalog
	return trial.Push(layout)
}

func meteredRun(meter *reducerMeter, env Env, functions builtin.Env) *Run {
	run := NewRun(governor.NewBudget(StatementMemory, "expressions outside a statement"))
	run.Tx, run.Env, run.Builtin, run.Spender = meter, env, functions, run.Spend
	return run
}

// evaluate sets key and inputs, if the row is wanted.
func (r *Reducer) evaluate(key keys.Key, value []byte) (wanted bool, err error) {
	r.meter.work += reducedRowWork + len(value)/4
	r.Key, r.Value, r.meter.beforeRow = key, value, r.meter.work
	if r.Where == nil {
		return false, errLeftToGateway
	}
	defer fail.Catch(&err)
	f := r.frame
	if !r.Where(f) {
		return false, nil
	}
	r.key = r.key[:0]
	for _, e := range r.Keys {
		if r.key = types.AppendValue(r.key, e(f)); len(r.key) > MaxKeyBytes {
			return false, errLeftToGateway
		}
	}
	for i, a := range r.Aggregates {
		v := types.NewBool(true)
		if a.Filter != nil && !a.Filter(f).Bool() {
			v = types.Null
		} else if len(a.Inputs) > 0 {
			v = a.Inputs[0](f)
		}
		if r.inputs[i] = v; v.Size() > smallValue {
			return false, errLeftToGateway
		}
	}
	return true, nil
}

// group returns the accumulators for key.
func (r *Reducer) group() []builtin.Merger {
	n, known := 0, len(r.groups) > 0
	if len(r.Keys) > 0 {
		n, known = r.numbers[string(r.key)]
	}
	if !known {
		n = len(r.groups)
		r.numbers[string(r.key)], r.groups = n, append(r.groups, r.keep())
		r.bytes += len(r.key)
		for i, a := range r.Aggregates {
			r.states = append(r.states, a.Func.Aggregate().(builtin.Merger))
			r.bytes += r.inputs[i].Size() / 4
		}
	}
	return r.states[n*len(r.Aggregates):]
}

func (r *Reducer) keep() recent.Row {
	r.bytes += len(r.Key) + len(r.Value)
	return recent.Row{Key: bytes.Clone(r.Key), Value: pack(r.Value, len(r.Aggregates))}
}

// Rows implements store.Summary.
func (r *Reducer) Rows() []recent.Row {
	for i, state := range r.states {
		row := &r.groups[i/len(r.Aggregates)]
		row.Value = appendState(row.Value, state.Partial())
	}
	return append(r.groups, r.singles...)
}
