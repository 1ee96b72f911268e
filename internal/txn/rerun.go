package txn

import (
	"errors"

	"tidewater/internal/adjudicator"
	"tidewater/internal/clock"
	"tidewater/internal/keys"
	"tidewater/internal/recent"
	"tidewater/internal/store"
	"tidewater/internal/wire"
)

// These bound a rerun to about a millisecond, since every other transaction waits meanwhile. What
// does not fit is tried again at its gateway, and takes turns like an interactive transaction.
const (
	maxRerunSteps = 16 << 10
	maxRerunBytes = 512 << 10
	maxScanned    = 4096
)

var errNotHere = errors.New("the transaction cannot be run beside an adjudicator")

// accepted is the backing of an attempt beside an adjudicator.
type accepted struct{ source adjudicator.Source }

// NewRunner returns the function with which an adjudicator runs requests again.
func NewRunner(rerun Rerun) adjudicator.Runner {
	var (
		a       attempt
		backing accepted
		writes  []keys.Write
		buf     []byte
	)
	return func(source adjudicator.Source, program []byte) ([]keys.Write, []byte, bool) {
		backing.source = source
		a.reset(&backing)
		var name string
		c := wire.Decoder(program)
		if wire.String(&c, &name); c.Err() != nil || a.checkName(name) != nil {
			return nil, nil, false
		}
		answer, commit, err := rerun(&a, c.Buffer(), buf[:0])
		if err != nil || len(answer)+a.writeBytes > maxRerunBytes || commit && a.claimName(name) != nil {
			return nil, nil, false
		}
		for _, d := range a.relies {
			source.Rely(d)
		}
		buf, writes = answer, writes[:0]
		for i := 0; commit && i < len(a.rows); i++ {
			if r := &a.rows[i]; r.op != 0 {
				writes = append(writes, keys.Write{Op: r.op, Key: r.Key, Value: r.written})
			}
		}
		return writes, answer, true
	}
}

// appendProgram appends what a Runner needs: the transaction's name, and then SQL's own program.
func appendProgram(buf []byte, name string, program []byte) []byte {
	c := wire.Encoder(buf)
	wire.String(&c, &name)
	return append(c.Buffer(), program...)
}

// rerunnable reports whether the attempt was small enough to be run again beside an adjudicator.
func (a *attempt) rerunnable(program, answer []byte) bool {
	if program == nil || a.needsGateway || a.steps > maxRerunSteps/2 || a.brought > maxScanned || len(a.rows)+len(a.spans) > maxBrought {
		return false
	}
	return len(program)+len(answer)+a.requestBytes()+a.valueBytes <= maxRerunBytes/2
}

func (b *accepted) fill(rows []recent.Row) error {
	for i := range rows {
		rows[i].Value = b.source.Get(rows[i].Key)
	}
	return nil
}

func (b *accepted) fillWithin(rows []recent.Row, _ int) error { return b.fill(rows) }

// Prefetches implements Tx. A row that a rerun does not need must not be counted as missing.
func (b *accepted) Prefetches() bool { return false }

func (b *accepted) foresee(wanted []keys.Key) []keys.Key { return wanted }

func (b *accepted) peek(rows []recent.Row) error {
	for i := range rows {
		rows[i].Value = b.source.Peek(rows[i].Key)
	}
	return nil
}

func (b *accepted) scan(q *store.Scan, filter []byte) (store.Page, error) {
	return b.source.Scan(q, filter), nil
}

func (b *accepted) proceed(steps int) error {
	if steps > maxRerunSteps {
		return errNotHere
	}
	return nil
}

// A rerun's memory is bounded by its steps.
func (b *accepted) reserve(int) error { return nil }
func (b *accepted) release(int)       {}

func (b *accepted) Changes(clock.Timestamp, int) ([]Commit, error) { return nil, errNotHere }
func (b *accepted) Outcomes(...string) (Committed, error)          { return nil, errNotHere }
