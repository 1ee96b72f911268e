package txn

import (
	"bytes"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/keys"
)

const (
	// A call has a rerun's allowance. But no watchdog stands behind the count, and the clock is read only between
	// two Steps. So none of those may be for more than maxUnwatchedSteps.
	maxUnwatchedSteps = int(250 * time.Microsecond / StepWork)
	// maxUnwatchedTime ends a call whose count is far too low.
	maxUnwatchedTime = adjudicator.MaxWork
	// These bound what a CallTx remembers of keys.SchemaTable: the catalog's version, and some barriers.
	maxSchemaRows, maxSchemaRowBytes = 32, 64
)

// Stopwatch ends a call whose count of work is far too low.
type Stopwatch struct {
	// Elapsed gives the time since any fixed moment.
	Elapsed func() time.Duration
	// due is when the call must end, or 0 before its first Step. So one that is too short to report its work never reads the clock.
	due time.Duration
}

func (w *Stopwatch) restart() { w.due = 0 }

// charge returns how many steps to count for a Step.
func (w *Stopwatch) charge(n int) int {
	now := w.Elapsed()
	if w.due == 0 {
		w.due = now + maxUnwatchedTime
	}
	if now > w.due || n > maxUnwatchedSteps {
		n += maxRerunSteps + 1
	}
	return n
}

// Overran reports whether the attempt has passed its time. Its last work may have, with no Step left to end it.
func (w *Stopwatch) Overran() bool { return w.due != 0 && w.Elapsed() > w.due }

// CallTx is the Tx of a routine's calls, one after another.
type CallTx struct {
	Stopwatch
	attempt
	accepted accepted
	result   adjudicator.Result

	// schemaRows are as the source gave them while it had this number.
	schema     uint64
	schemaRows []keys.Write
}

// Begin starts an attempt, with the arguments of adjudicator.Routine.Run.
func (c *CallTx) Begin(source adjudicator.Source, schema uint64, arguments []byte, allowed time.Duration) error {
	c.accepted = accepted{source: source, attempt: &c.attempt, allowed: int(allowed / StepWork), isCall: true}
	c.restart()
	if c.reset(&c.accepted); schema != c.schema {
		c.schema, c.schemaRows = schema, nil
	}
	return c.accepted.spend(len(arguments) / bytesPerStep)
}

// Step implements Tx.
func (c *CallTx) Step(n int) error { return c.attempt.Step(c.charge(n)) }

// Get implements Tx. A call is decided on the spot, so its reads of the schema need not be recorded.
func (c *CallTx) Get(key keys.Key, mode ReadMode) ([]byte, error) {
	if key.Table() != keys.SchemaTable {
		return c.GetColumns(key, mode, nil, Present)
	}
	for i := range c.schemaRows {
		if r := &c.schemaRows[i]; bytes.Equal(r.Key, key) {
			return r.Value, nil
		}
	}
	value := c.accepted.source.Get(key)
	if !c.Missed() && len(c.schemaRows) < maxSchemaRows && len(value) <= maxSchemaRowBytes {
		c.schemaRows = append(c.schemaRows, keys.Write{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	}
	return value, c.accepted.spend(stepsPerGet)
}

// Write implements Tx. Get would not see a write to the schema.
func (c *CallTx) Write(op keys.Op, key keys.Key, value []byte) error {
	if key.Table() == keys.SchemaTable {
		return errNotHere
	}
	return c.attempt.Write(op, key, value)
}

// Result ends the attempt, given what a Rerun returns. It lasts until the next Begin.
func (c *CallTx) Result(answer []byte, err error) *adjudicator.Result {
	deltas := c.result.Deltas[:0]
	c.accepted.conclude(&c.result, answer, err)
	for i := range c.result.Writes {
		if at := c.find(c.result.Writes[i].Key); at >= 0 && c.rows[at].onlyAddedTo() {
			deltas = append(deltas, adjudicator.Delta{Write: i, Code: c.rows[at].delta})
		}
	}
	c.result.Deltas = deltas
	return &c.result
}

// onlyAddedTo is for a row of a CallTx, whose read counts as a use only if it locked the row.
func (r *row) onlyAddedTo() bool {
	return r.delta != nil && r.op == keys.Update && (r.read && r.uses == 2 || !r.read && r.uses == 1)
}

// Rely implements Tx. A call has the newest definitions.
func (*CallTx) Rely([]keys.Definition) {}

// Prefetches implements Tx.
func (*CallTx) Prefetches() bool { return false }

// GetColumns implements Tx. Nothing will check a call's reads, so only those that lock are recorded.
func (c *CallTx) GetColumns(key keys.Key, mode ReadMode, use *Use, asOf Command) ([]byte, error) {
	if mode.Locks() {
		return c.attempt.GetColumns(key, mode, use, asOf)
	}
	if i := c.find(key); i >= 0 {
		c.rows[i].uses++
		if value, own := c.valueAsOf(&c.rows[i], asOf); own {
			return value, nil
		} else if c.rows[i].fetched {
			return c.rows[i].Value, nil
		}
	}
	return c.accepted.source.Get(key), c.accepted.spend(stepsPerGet)
}
