package session

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tidewater/internal/base/governor"
	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
)

// crew implements engine.Crew for a build that began at some time. opts are those of the build's next transaction.
type crew struct {
	session *Session
	opts    *txn.Options
	began   time.Time
	// failed is called once the workers have ended, if one has failed.
	failed func()
}

func (c *crew) Now() time.Time { return c.session.engine.env.Now() }

func (c *crew) Run(n int, work func(i int, transact engine.Transact) error) error {
	s, env := c.session, c.session.engine.env
	s.task.Pause()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	workers, failures := make([]worker, n), make(chan error, n)
	for i := range workers {
		w := &workers[i]
		*w = worker{crew: c, opts: *c.opts, ended: make(chan struct{})}
		w.program = program{ops: slices.Clone(s.program.ops), now: s.program.now}
		w.task.SetRole(c.opts.Role)
		w.ctx = w.task.Attach(ctx)
		env.Go(func() {
			defer close(w.ended)
			w.txn = s.db.NewSession()
			defer w.txn.Close()
			if err := work(i, w.transact); err != nil {
				failures <- err
				cancel()
			}
		})
	}
	for i := range workers {
		env.Wait(context.Background(), workers[i].ended)
		c.opts.Since = max(c.opts.Since, workers[i].opts.Since)
	}
	if close(failures); len(failures) > 0 {
		c.failed()
	}
	return <-failures
}

// worker runs some of a build's batches. Like a rerun, it has the statement's role and settings, and nothing else of the session.
type worker struct {
	crew    *crew
	ctx     context.Context
	task    governor.Task
	txn     txn.Session
	opts    txn.Options
	program program
	ended   chan struct{}
}

func (w *worker) transact(step func(*engine.Executor) error) error {
	e := w.crew.session.engine
	var refused error
	attempt := func(tx txn.Tx) (_ []byte, commit bool, _ error) {
		r := e.runners.Get().(*runner)
		defer r.release(&e.runners)
		r.x.Govern(&w.task)
		if refused = r.begin(tx, &w.program, nil); refused == nil {
			refused = r.assume()
		}
		if refused == nil {
			refused = step(r.x)
		}
		return nil, refused == nil, r.x.TxErr()
	}
	w.opts.MaxLag = maxLagOfBuild(e.env, w.crew.began)
	_, err := runStep(w.ctx, e.env, w.opts, func() ([]byte, error) { return w.txn.Run(w.ctx, w.opts, nil, attempt) })
	w.opts.Since = max(w.opts.Since, w.txn.Last().Commit)
	return cmp.Or(err, refused)
}
