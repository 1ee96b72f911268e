package sequence

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// block is count values from first on. It never wraps around.
type block struct {
	first, count int64
	// wrapped says that it is of a later lap than the first.
	wrapped bool
}

func (b block) last(r Range) int64 { return b.first + (b.count-1)*r.Increment }

func (b *block) Fields(c *wire.Codec) {
	wire.Int(c, &b.first)
	wire.Int(c, &b.count)
	wire.Bool(c, &b.wrapped)
}

// tail is the values after used, up to end, that a node has claimed and will never hand out.
type tail struct {
	used, end Position
	wrapped   bool
}

// claim is the transaction that takes a block.
type claim struct {
	Source
	want int64
	// waiters each get a value, however small the blocks have become.
	waiters int64
	// unused is given back, if nobody has claimed beyond it and it begins within the Range. It is of the first lap, or zero.
	unused tail
}

func (q *claim) Fields(c *wire.Codec) {
	q.Source.Fields(c)
	wire.Int(c, &q.want)
	wire.Int(c, &q.waiters)
	q.unused.used.Fields(c)
	q.unused.end.Fields(c)
}

// ProgramMark is the first byte of a claim's program, and of no other.
const ProgramMark = 0xff

// Rerun is the txn.Rerun of claims. With it the nodes that claim at one moment need not take turns.
// The answer is a block, which is empty if the range is exhausted.
func Rerun(tx txn.Tx, program, buf []byte) (answer []byte, commit bool, err error) {
	var q claim
	if err := wire.Decode(program[1:], &q); err != nil {
		return nil, false, err
	}
	c, err := q.firstLap(tx, txn.Plain)
	if err != nil {
		return nil, false, err
	}
	if c.exists && c.Position == q.unused.end && q.Contains(q.unused.used.Last) {
		c.Position = q.unused.used
	}
	first, more := q.after(c.Position)
	if !more && !q.Cycle {
		return wire.Append(buf, &block{}), false, nil
	}
	if !more {
		if c, err = q.laterLaps(tx, txn.Plain); err != nil {
			return nil, false, err
		}
		if first, more = q.after(c.Position); !more {
			first, _ = q.ends()
		}
	}
	needed := int64(min(uint64(max(q.waiters, 1))-1, q.stepsAfter(first))) + 1
	taken, op := block{first, max(needed, min(q.want, q.largestBlock(first))), c.Wrapped}, keys.Insert
	if c.exists {
		op = keys.Update
	}
	err = tx.Write(op, c.key, wire.Append(nil, &Position{Last: taken.last(q.Range), Called: true}))
	return wire.Append(buf, &taken), true, err
}
