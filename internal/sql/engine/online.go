package engine

import (
	"errors"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/monitor"
)

// A batch of a backfill costs a wide-area round trip, so batches are large, or grow for as long as they
// commit at the first attempt. One that meets a conflict is made again at a fraction of its size. But
// every commit waits behind a batch that goes whole, so those stay well below the limit on a transaction.
var firstContestedBatch, largestBatch = 2000, 12000

const (
	maxBuilds = 4
	// What a table has beyond its first batch is divided among workers, whose batches go in pieces: journal/online-indexes.md.
	workers, largestStagedBatch = 8, 256 << 10
	// A worker's batches shrink if they take longer than slowBatch. They would outlast the adjudicator's memory, and lose much to a conflict.
	slowBatch = 3 * time.Second
)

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

// Crew lets a build run transactions side by side.
type Crew interface {
	// Run calls work n times at once, each with a Transact of its own. The first error cancels the others, and is returned
	// when all have ended. Later transactions see what they have committed.
	Run(n int, work func(i int, transact Transact) error) error
	Now() time.Time
}

// RunOnline runs an Online plan's statement as a series of short transactions, so that traffic goes
// on. If one fails, what has been built is removed. builder names the build for AbandonBuilds. crew may be nil.
func (q *Query) RunOnline(builder string, crew Crew, transact Transact) (tag Tag, err error) {
	if q.Statement.Node.GetRefreshMatViewStmt() != nil {
		return q.populate(transact)
	}
	for range maxBuilds {
		// If the same index was made meanwhile, the statement now says so.
		if tag, err = q.build(builder, crew, transact); err == nil || pgerr.From(err).Code != ddl.ErrOvertaken.Code {
			break
		}
	}
	return tag, err
}

// populate runs the REFRESH of a view that is unpopulated.
func (q *Query) populate(transact Transact) (tag Tag, err error) {
	var filled keys.Table
	err = transact.do(func(x *Executor) {
		filled = ddl.Prefill(x.run, x.host.current(x.viewer.SearchPath).Schema, q.Statement.Node.GetRefreshMatViewStmt())
	})
	if err != nil {
		return tag, err
	}
	err = transact.change(func(c *ddl.Change) {
		c.Prefilled = filled
		tag.Command = ddl.Compile(q.Statement)(c)
	})
	if err != nil {
		// If this fails too, the rows stay, unseen, until the next REFRESH.
		_ = transact.change(func(c *ddl.Change) { c.AbandonPrefill(filled) })
	}
	return tag, err
}

// AbandonBuilds removes the unfinished builds of some builders.
func (x *Executor) AbandonBuilds(builders []string) error {
	defer x.run.Finish()
	return fail.Try(func() { x.change(func(c *ddl.Change) { c.AbandonBuilds(builders) }) })
}

func (q *Query) build(builder string, crew Crew, transact Transact) (tag Tag, err error) {
	var build *ddl.Build
	f := filler{transact: transact, crew: crew}
	err = transact.do(func(x *Executor) {
		f.unannounced, f.meter, f.wholeRows = x.run.Tx.Snapshot(), x.run.Meter, largestBatch
		if v := x.run.Tx.Surveyor(); v != nil {
			f.wholeRows = min(largestBatch, max(v.WholeWrites(), workers))
		}
		x.change(func(c *ddl.Change) {
			c.Staging, c.Builder = ddl.Always, builder
			tag.Command = ddl.Compile(q.Statement)(c)
			build = c.Build
		})
	})
	if err != nil || build == nil {
		return tag, err
	}
	for parts, i := build.Parts(), 0; i < len(parts) && err == nil; i++ {
		f.meter.Begin(monitor.Progress{Phase: monitor.Indexing, Command: tag.Command, Table: parts[i].Table(), Parts: len(parts), PartsDone: i})
		var publish func(*ddl.Change)
		if f.part = parts[i]; i == len(parts)-1 {
			publish = build.Publish
		}
		if err = f.fill(); err == nil {
			err = f.repair(publish)
		}
	}
	if err != nil {
		// If this fails too, the build stays, unseen, until AbandonBuilds is called.
		_ = transact.change(build.Abandon)
	}
	return tag, err
}

// filler makes one pass through a part of a build.
type filler struct {
	transact    Transact
	crew        Crew
	meter       *monitor.Meter
	unannounced clock.Timestamp
	// wholeRows bounds a batch that does not go in pieces.
	wholeRows int

	part *ddl.Build
	rest exec.Pass
	// limit is for the next batch.
	limit int
	// divisible says that the last batch could have gone in pieces, and have been a worker's.
	divisible bool
}

func (f filler) fill() error {
	if f.limit = f.wholeRows; f.part.Contested {
		f.limit = min(f.limit, firstContestedBatch)
	}
	for !f.rest.Done && !f.divisible {
		if err := f.fillBatch(f.wholeRows); err != nil {
			return err
		}
	}
	if f.rest.Done {
		return nil
	}
	shares := f.rest.Split(workers)
	err := f.crew.Run(workers, func(i int, transact Transact) error {
		worker := f
		worker.transact, worker.rest = transact, shares[i]
		return worker.work()
	})
	if err != nil || f.part.Contested {
		return err
	}
	f.rest.Done = true
	return f.fillBatch(f.wholeRows) // It has no rows, and tells the writers that the filling is over.
}

func (f *filler) work() error {
	for !f.rest.Done {
		began := f.crew.Now()
		if err := f.fillBatch(largestStagedBatch); err != nil {
			return err
		}
		if took := f.crew.Now().Sub(began); took > slowBatch/2 {
			f.limit = max(1, int(time.Duration(f.limit)*(slowBatch/2)/took))
		}
	}
	return nil
}

func (f *filler) fillBatch(largest int) error {
	left := f.rest.BucketsLeft()
	rows, err := f.batch(exec.Batch{InPieces: largest > f.wholeRows}, largest, nil)
	f.meter.Add(monitor.Counts{Rows: rows, Buckets: left - f.rest.BucketsLeft()})
	return err
}

// repair makes the change then, unless that is nil, in the transaction of its last batch. That saves a commit.
func (f filler) repair(then func(*ddl.Change)) (err error) {
	f.meter.Enter(monitor.Repairing)
	f.rest.Done = then == nil && f.part.Contested
	for f.limit = f.wholeRows; !f.rest.Done && err == nil; {
		_, err = f.batch(exec.Batch{Repairs: true}, largestStagedBatch, then)
	}
	return err
}

func (f *filler) batch(kind exec.Batch, largest int, last func(*ddl.Change)) (rows int, err error) {
	var filled ddl.Filled
	attempts := 0
	err = f.transact.do(func(x *Executor) {
		v, batch := x.run.Tx.Surveyor(), kind
		takesPieces := v != nil && v.TakesPieces()
		if f.limit = min(f.limit, largest); !takesPieces {
			f.limit = min(f.limit, f.wholeRows)
		}
		if attempts++; attempts > 1 {
			f.limit = max(1, f.limit/4)
		}
		batch.From, batch.Limit, batch.Unannounced, batch.Hopeful = f.rest, f.limit, f.unannounced, attempts == 1
		batch.InPieces = kind.InPieces && f.limit*workers > f.wholeRows // A small one would only stay open to conflicts for longer.
		filled = f.part.Fill(x.run, x.schema.Schema, batch)
		if f.divisible = takesPieces && filled.Detachable && f.crew != nil; last != nil && filled.Rest.Done {
			x.change(last)
		}
	})
	switch {
	case err == nil:
		f.rest, f.limit = filled.Rest, 2*f.limit
		return filled.Rows, nil
	case pgerr.From(err).Code == pgerr.CompletionUnknown && (last == nil || !filled.Rest.Done):
		// Whatever became of the batch, the build will not be published.
		return 0, pgerr.New(pgerr.CannotServe, "%s", pgerr.From(err).Detail)
	}
	return 0, err
}
