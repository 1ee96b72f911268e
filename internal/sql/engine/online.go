package engine

import (
	"tidewater/internal/pgerr"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
)

// A batch of a backfill costs a wide-area round trip, so batches grow for as long as they commit at
// the first attempt. One that meets a conflict is made again at a fraction of its size. But every
// commit waits behind a batch in the log, so they stay well below the limit on a transaction.
const (
	firstBatch   = 2000
	largestBatch = 12000

	maxBuilds = 4
)

// Transact runs step in a RepeatableRead transaction of its own, and commits if it returns nil. It
// may make many attempts, of which the last is the one that counts.
type Transact func(step func(x *Executor) error) error

func (t Transact) do(step func(x *Executor)) error {
	return t(func(x *Executor) error {
		defer x.run.Finish()
		return fail.Try(func() { step(x) })
	})
}

func (t Transact) change(edit func(c *ddl.Change)) error {
	return t.do(func(x *Executor) { x.change(edit) })
}

// RunOnline runs an Online plan's statement as a series of short transactions, so that traffic goes
// on. If one fails, what has been built is removed.
func (q *Query) RunOnline(transact Transact) (tag Tag, err error) {
	for range maxBuilds {
		// If the same index was made meanwhile, the statement now says so.
		if tag, err = q.build(transact); err == nil || pgerr.From(err).Code != ddl.ErrOvertaken.Code {
			break
		}
	}
	return tag, err
}

func (q *Query) build(transact Transact) (tag Tag, err error) {
	var build *ddl.Build
	err = transact.change(func(c *ddl.Change) {
		c.Online = true
		tag.Command = ddl.Compile(q.Statement)(c)
		build = c.Build
	})
	if err != nil || build == nil {
		return tag, err
	}
	if err = transact.fill(build); err == nil {
		err = transact.change(build.Publish)
	}
	if err != nil {
		// If this fails too, the build stays, unseen, until its name is used or dropped.
		_ = transact.change(build.Abandon)
	}
	return tag, err
}

func (t Transact) fill(build *ddl.Build) error {
	var last, batch *exec.Batch
	for limit := firstBatch; ; last, limit = batch, min(2*limit, largestBatch) {
		attempts := 0
		err := t.do(func(x *Executor) {
			if attempts++; attempts > 1 {
				limit = max(1, limit/4)
			}
			batch = build.Fill(&x.run, x.schema.Schema, last, limit)
		})
		if err != nil || batch == nil {
			return err
		}
	}
}
