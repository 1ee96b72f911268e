package sim

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// client is a connection. It runs the gateway's own blocking session code, as a coroutine.
type client struct {
	*process
	session txn.Session
	resume  func()
	yield   func(struct{}) bool
	stop    func()
	// abandon, if not nil, cancels its SQL session. stopped says that its process has died.
	abandon func()
	stopped bool
	// watched, if not nil, is what it waits for, where that sends no word: see stir.
	watched func() bool
	// busy is its last operation, and reading says that its last call was for rows or changes.
	busy    *operation
	reading bool
	// crawls says that it is sending megabytes in fragments of a few bytes, which takes minutes.
	crawls bool
	// followed is how far it has read the change feed.
	followed clock.Timestamp
}

var errHungUp = errors.New("the process has died")

// hangUp unwinds a client whose process has died. Where SQL catches that, it takes it for an error and not for a bug.
func hangUp() { fail.Raise(errHungUp) }

// kill ends the coroutine of a client whose process has died.
func (c *client) kill() {
	if c.stopped = true; c.abandon != nil {
		c.abandon()
	}
	c.stop()
}

// spawn starts a client that runs body.
func (p *process) spawn(body func(*client)) {
	p.launch(func(c *client) {
		c.session = p.cores.Gateway.NewSession()
		body(c)
		c.session.Close()
	})
}

// launch starts a coroutine.
func (p *process) launch(body func(*client)) {
	c := &client{process: p}
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if failure := recover(); failure != nil && !c.stopped {
				p.fail("panic", "%v\n%s", failure, debug.Stack())
			}
		}()
		c.yield = yield
		body(c)
		c.watched = nil
	})
	c.stop = func() {
		p.current = c
		stop()
		p.current = nil
	}
	c.resume = func() {
		p.current = c
		next()
		p.current = nil
		p.stir()
	}
	p.clients = append(p.clients, c)
	p.later(0, c.resume)
}

func (c *client) wait(until func() bool) {
	for !until() {
		if !c.yield(struct{}{}) {
			hangUp()
		}
	}
}

func (c *client) sleep(d time.Duration) {
	end := c.now + d
	c.later(d, c.resume)
	c.wait(func() bool { return c.now >= end })
}

// parker implements txn.Parker.
type parker struct {
	client  *client
	unparks int
}

func (p *parker) Unpark() {
	p.unparks++
	p.client.later(p.client.between(0, p.client.lag), p.client.resume)
}

func (p *parker) Park(ctx context.Context) bool {
	c, since := p.client, p.client.now
	governor.Pause(ctx)
	if c.sql != nil {
		c.watched = func() bool { return ctx.Err() != nil }
	}
	c.wait(func() bool { return p.unparks > 0 || ctx.Err() != nil })
	if c.watched = nil; c.busy != nil && c.reading && c.now-since <= time.Second {
		c.busy.asked += c.now - since // A read or a piece that is answered soon is progress.
	}
	if p.unparks == 0 {
		return false
	}
	p.unparks--
	return true
}

// work sends transactions until the run is over.
func (c *client) work() {
	if c.sql != nil {
		c.workInSQL()
		return
	}
	for c.sleep(c.between(0, 2*c.think)); !c.resting; c.sleep(c.between(0, 2*c.think)) {
		switch kind := c.rand.IntN(100); {
		case kind < 3:
			c.followChanges()
		case kind < 6 && len(c.record.names) > 0:
			// The newest names may still be on their way, and the oldest have been lost in some fault.
			names := c.record.names
			c.askOutcome(oneOf(c.rand, names[len(names)-1], oneOf(c.rand, names...)))
		default:
			c.transact(c.drawRequest())
		}
	}
}

func (c *client) drawRequest() request {
	r := request{interactive: c.chance(c.interactive), local: c.chance(0.1)}
	for range oneOf(c.rand, 1, 1, 2, 2, 3, 5) {
		s := step{oneOf(c.rand, c.steps...), uint8(min(c.rand.IntN(c.cards), c.rand.IntN(c.cards))), uint8(c.rand.IntN(6))}
		if s.kind == history || s.kind == survey || s.kind == sift || s.kind == count {
			s.arg = uint8(c.rand.IntN(48))
		}
		r.steps = append(r.steps, s)
	}
	if c.crossed {
		c.crossRequest(&r)
	}
	if r.interactive && r.steps[0].kind == lock && c.chance(0.5) {
		r.steps = takeTurn(r.steps[0].row)
	}
	if c.chance(c.repeatable) {
		r.Isolation = txn.RepeatableRead
	}
	r.call = c.calling > 0 && c.chance(c.calling)
	r.Replays = c.replaying > 0 && c.chance(c.replaying)
	if c.chance(0.15) {
		r.Name = fmt.Sprint("n", len(c.record.names))
		c.record.names = append(c.record.names, r.Name)
	}
	if c.chance(0.03) {
		r.timeout = c.spread(ms, time.Second)
	}
	switch {
	case c.chance(0.04):
		r = request{interactive: true, steps: []step{{kind: get, row: r.steps[0].row}}, Options: txn.Options{MaxStaleness: time.Second}}
	case r.interactive && c.chance(0.1):
		r.pause = c.spread(100*ms, max(c.length/3, time.Second))
	case r.interactive:
		r.pause = c.between(0, 20*ms)
	default:
		r.age = time.Nanosecond // A real request carries its age, which bounds all its waits together.
	}
	return r
}

// transact sends a request, and mostly does what the contract advises after an error.
func (c *client) transact(r request) {
	for r.tries = 1; !c.resting; r.tries++ {
		switch op := c.send(r); {
		case op.err == nil || c.chance(0.2):
			return // After a 40001 that abandons its reservation.
		case op.code() == pgerr.SerializationFailure:
		case op.code() == pgerr.CompletionUnknown && r.Name != "":
		default:
			c.sleep(200 * ms)
			return
		}
	}
}

// request is a transaction, and how it is to be sent.
type request struct {
	txn.Options
	steps       []step
	interactive bool
	// local keeps a transaction from being run again beside an adjudicator.
	local bool
	// pause comes before each step of an interactive transaction, and before its commit.
	// linger is added before the commit.
	pause, linger time.Duration
	timeout       time.Duration
	// age, if not 0, is how long its request has already waited for something else.
	age time.Duration
	// commitsAtOnce puts the commit of an interactive transaction in one request with its last step.
	commitsAtOnce bool
	// call lets a one-message transaction make its first attempt beside the adjudicator.
	call bool
	// tries counts the times that it has been sent, from 1.
	tries int
}

// send makes one try at a transaction, and records it.
func (c *client) send(r request) *operation {
	op := c.begin(r)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if arrived := c.now - r.age; r.age > 0 {
		ctx = txn.WithAge(ctx, func() time.Duration { return c.now - arrived })
	}
	if r.timeout > 0 {
		c.later(r.timeout, func() { cancel(); c.resume() })
	}
	if !r.interactive {
		var encoded []byte
		if !r.local {
			encoded = wire.Append(nil, &op.program)
		}
		if r.call {
			r.TemplateBytes = templateBytes(encoded)
		}
		answer, err := c.session.Run(ctx, r.Options, encoded, func(tx txn.Tx) ([]byte, bool, error) { return op.run(tx, nil, func() {}) })
		if op.answer, op.shown = answer, err == nil; op.brokeOff {
			c.reach(brokenScan)
		}
		return c.end(op, err)
	}
	r.FirstLocks = op.firstLocks()
	tx, err := c.session.Begin(ctx, r.Options)
	if err != nil {
		return c.end(op, err)
	}
	begins := r.FirstLocks != nil
	pause := func() {
		if begins { // Begin has been part of this statement.
			begins = false
			return
		}
		c.answered(op)
		c.dawdle(op, r.pause)
		op.asked = c.now
		tx.SetContext(ctx)
	}
	answer, commit, err := op.run(&holder{Open: tx, client: c, op: op}, nil, pause)
	op.answer, op.shown, op.partial = answer, true, err != nil
	c.checkDurable(op)
	if err == nil && commit {
		if r.pause += r.linger; r.commitsAtOnce {
			tx.SetContext(txn.WithAge(ctx, func() time.Duration { return c.now - op.asked }))
		} else {
			pause()
		}
		if err = c.goesOn(tx, op); err == nil {
			err = c.commit(tx, op)
		}
	}
	tx.Rollback()
	return c.end(op, err)
}

func (c *client) commit(tx txn.Open, op *operation) error {
	if !op.Replays {
		return tx.Commit()
	}
	var encoded []byte
	if sent := op.program; !op.local {
		sent.shownAnswer = op.answer
		encoded = wire.Append(nil, &sent)
	}
	return tx.CommitOrReplay(encoded, func(tx txn.Tx) ([]byte, bool, error) {
		same, err := op.replay(tx, op.answer)
		if same {
			c.reach("a gateway replayed an interactive transaction")
		}
		return nil, same, err
	})
}

func (c *client) askOutcome(name string) *operation {
	return c.ask(func(op *operation, tx txn.Tx) error {
		committed, err := tx.Outcomes(name)
		op.outcome = &outcome{name, committed[name]}
		return err
	})
}

func (c *client) followChanges() *operation {
	op := c.ask(func(op *operation, tx txn.Tx) (err error) {
		op.changes = &changes{after: c.followed, limit: oneOf(c.rand, 1, 5, 1000)}
		op.changes.commits, err = readChanges(tx, op.changes.after, op.changes.limit)
		return err
	})
	if op.code() == pgerr.SnapshotTooOld {
		c.followed = op.Start
	} else if op.err == nil && len(op.changes.commits) > 0 {
		c.followed = op.changes.commits[len(op.changes.commits)-1].Timestamp
	}
	return op
}

// readChanges reads on, as SQL does, after a call that was large enough to stop early. Any other must have given all.
func readChanges(tx txn.Tx, after clock.Timestamp, limit int) (all []txn.Commit, _ error) {
	const stopsEarly = 4 << 20
	for {
		commits, err := withStaged(tx.Changes(after, limit-len(all)))
		size := 0
		for i := range commits {
			size, after = size+commits[i].Size(), commits[i].Timestamp
		}
		if all = append(all, commits...); err != nil || size < stopsEarly || len(all) == limit {
			return all, err
		}
	}
}

// ask puts a question in a transaction that only reads.
func (c *client) ask(question func(*operation, txn.Tx) error) *operation {
	op := c.begin(request{interactive: true})
	tx, err := c.session.Begin(context.Background(), txn.Options{})
	if err == nil {
		c.answered(op)
		err = question(op, tx)
		tx.Rollback()
	}
	return c.end(op, err)
}
