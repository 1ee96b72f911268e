package engine

import (
	"errors"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
)

// A batch of a backfill costs a wide-area round trip, so batches are large, or grow for as long as they
// commit at the first attempt. One that meets a conflict is made again at a fraction of its size. But
// every commit waits behind a batch in the log, so they stay well below the limit on a transaction.
var firstContestedBatch, largestBatch = 2000, 12000

const maxBuilds = 4

// ErrLarge ends the attempt of an Executor with SmallBuildsOnly. The statement is for RunOnline.
var ErrLarge = errors.New("the table is too large to be indexed in one transaction")

// Transact runs step in a transaction of its own, and commits if it returns nil. It may make many
// attempts, of which the last is the one that counts. After the first, the transactions must be
// RepeatableRead, and see all those before.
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
// on. If one fails, what has been built is removed. builder names the build for AbandonBuilds.
func (q *Query) RunOnline(builder string, transact Transact) (tag Tag, err error) {
	for range maxBuilds {
		// If the same index was made meanwhile, the statement now says so.
		if tag, err = q.build(builder, transact); err == nil || pgerr.From(err).Code != ddl.ErrOvertaken.Code {
			break
		}
	}
	return tag, err
}

// AbandonBuilds removes the unfinished builds of some builders.
func (x *Executor) AbandonBuilds(builders []string) error {
	defer x.run.Finish()
	return fail.Try(func() { x.change(func(c *ddl.Change) { c.AbandonBuilds(builders) }) })
}

func (q *Query) build(builder string, transact Transact) (tag Tag, err error) {
	var build *ddl.Build
	err = transact.change(func(c *ddl.Change) {
		c.Staging, c.Builder = ddl.Always, builder
		tag.Command = ddl.Compile(q.Statement)(c)
		build = c.Build
	})
	if err != nil || build == nil {
		return tag, err
	}
	for parts := build.Parts(); len(parts) > 0 && err == nil; parts = parts[1:] {
		var unrepaired *exec.Batch
		if unrepaired, err = transact.fill(parts[0]); err != nil || unrepaired == nil && len(parts) > 1 {
			continue
		}
		err = transact.do(func(x *Executor) {
			if unrepaired != nil {
				parts[0].Fill(x.run, x.schema.Schema, unrepaired, 0)
			}
			if len(parts) == 1 {
				x.change(build.Publish)
			}
		})
	}
	if err != nil {
		// If this fails too, the build stays, unseen, until AbandonBuilds is called.
		_ = transact.change(build.Abandon)
	}
	return tag, err
}

// fill returns the last batch, if that has yet to be repaired. Publishing does so, which saves a commit.
func (t Transact) fill(build *ddl.Build) (*exec.Batch, error) {
	var last, batch *exec.Batch
	limit := largestBatch
	if build.Contested {
		limit = firstContestedBatch
	}
	for ; ; last, limit = batch, min(2*limit, largestBatch) {
		attempts := 0
		err := t.do(func(x *Executor) {
			if attempts++; attempts > 1 {
				limit = max(1, limit/4)
			}
			batch = build.Fill(x.run, x.schema.Schema, last, limit)
		})
		if err != nil && pgerr.From(err).Code == pgerr.CompletionUnknown {
			// Whatever became of the batch, the build will not be published.
			return nil, pgerr.New(pgerr.CannotServe, "%s", pgerr.From(err).Detail)
		}
		if err != nil || batch == nil || batch.Final() {
			return batch, err
		}
	}
}
