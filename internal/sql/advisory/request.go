package advisory

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

type action uint8

const (
	tryLock action = iota
	joinQueue
	// joinHolding is joinQueue for one that holds locks, and so may come to be in a deadlock.
	joinHolding
	release
	renew
	retire
)

type outcome uint8

const (
	done outcome = iota
	// refused says that others have the lock. After joinQueue the holder is in line.
	refused
	crowded
	revoked
)

// request is a transaction on locks. To make it twice is the same as to make it once.
type request struct {
	action action
	holder holderID
	claims []Claim
	now    moment
	// fence is the request's own, and closes are those of earlier transactions that may still be on their way.
	fence  Fence
	closes []Fence
}

type moment clock.Timestamp

func (m *moment) Fields(c *wire.Codec) { wire.Fixed(c, m) }

func (q *request) Fields(c *wire.Codec) {
	wire.Int(c, &q.action)
	q.holder.Fields(c)
	wire.Slice(c, &q.claims)
	q.now.Fields(c)
	q.fence.Fields(c)
	wire.Slice(c, &q.closes)
}

// send returns the outcome, and a timestamp at which it was so.
func (q *request) send(ctx context.Context, db txn.Database) (outcome, clock.Timestamp, error) {
	session := db.NewSession()
	defer session.Close()
	q.now = moment(db.Now())
	program := wire.Append([]byte{ProgramMark}, q)
	// To refuse what keeps or frees a lock would only add to an overload.
	opts := txn.Options{Upkeep: q.action >= release}
	answer, err := session.Run(ctx, opts, program, func(tx txn.Tx) ([]byte, bool, error) { return Rerun(tx, program, nil) })
	if err != nil {
		return 0, 0, err
	}
	return outcome(answer[0]), max(session.Last().Start, session.Last().Commit), nil
}

// sendUnlessCancelled does not wait for the fate of a request whose statement has been cancelled, which at a site that
// is cut off takes seconds. The caller must then doubt it. A lock_timeout is for waits behind others, and lets it finish.
func (q *request) sendUnlessCancelled(ctx context.Context, db txn.Database) (outcome, clock.Timestamp, error) {
	var (
		result outcome
		at     clock.Timestamp
		sent   = make(chan error, 1)
	)
	go func() {
		var err error
		result, at, err = q.send(ctx, db)
		sent <- err
	}()
	select {
	case err := <-sent:
		return result, at, err
	case <-ctx.Done():
	}
	if cause := context.Cause(ctx); pgerr.From(cause).Code != pgerr.LockNotAvailable {
		return 0, 0, cause
	}
	err := <-sent
	return result, at, err
}

// ProgramMark is the first byte of a request's program, and of no other.
const ProgramMark = 0xfc

// Rerun is the txn.Rerun of requests.
func Rerun(tx txn.Tx, program, buf []byte) (answer []byte, commit bool, err error) {
	var q request
	if err := wire.Decode(program[1:], &q); err != nil {
		return nil, false, err
	}
	result, err := q.apply(tx)
	return append(buf, byte(result)), err == nil, err
}

func (q *request) apply(tx txn.Tx) (outcome, error) {
	if open, err := q.fence.Open(tx); !open {
		return revoked, err
	}
	for _, f := range q.closes {
		if err := f.close(tx); err != nil {
			return 0, err
		}
	}
	switch q.action {
	case renew:
		return done, save(tx, beatKey(q.holder.lease), wire.Append(nil, &q.now))
	case retire:
		return done, q.retire(tx)
	case release:
		return done, q.release(tx)
	}
	return q.acquire(tx, q.claims[0])
}

// retire removes a lease's rows. If any fence of a holder up to the request's was closed, the lease's own stands for it.
func (q *request) retire(tx txn.Tx) error {
	lease := q.holder.lease
	var fences []keys.Key
	for number := range q.holder.number {
		fences = append(fences, Fence{holder: holderID{lease, number + 1}}.key())
	}
	if err := tx.Prefetch(fences); err != nil {
		return err
	}
	for _, key := range fences {
		found, err := load(tx, key, new(serial))
		if found && err == nil {
			err = cmp.Or(leaseFence(lease).close(tx), save(tx, key, nil))
		}
		if err != nil {
			return err
		}
	}
	return save(tx, beatKey(lease), nil)
}

func (q *request) release(tx txn.Tx) error {
	wanted := []keys.Key{q.holder.waitKey()}
	for _, c := range q.claims {
		wanted = append(wanted, c.key())
	}
	if err := tx.Prefetch(wanted); err != nil {
		return err
	}
	for _, c := range q.claims {
		line, err := loadQueue(tx, c.Name)
		if err != nil {
			return err
		}
		line.remove(func(e entry) bool { return e == entry{q.holder, c.Mode} })
		if err := line.save(tx, c.Name); err != nil {
			return err
		}
	}
	return save(tx, q.holder.waitKey(), nil)
}

func loadQueue(tx txn.Tx, name Name) (line queue, err error) {
	if _, err = load(tx, name.key(), &line); err == nil {
		err = tx.Step(1 + (len(line.held)+1)*(len(line.waiting)+1)/16)
	}
	return line, err
}

func (q *request) acquire(tx txn.Tx, c Claim) (result outcome, err error) {
	if err := q.startLease(tx); err != nil {
		return 0, err
	}
	line, err := loadQueue(tx, c.Name)
	if err != nil {
		return 0, err
	}
	me := entry{q.holder, c.Mode}
	if !line.admits(me, line.waiting) {
		if err := q.revokeSilent(tx, &line); err != nil {
			return 0, err
		}
	}
	switch {
	case slices.Contains(line.held, me):
	case slices.Contains(line.waiting, me):
		result = refused
	case len(line.held)+len(line.waiting) >= maxEntries:
		result = crowded
	case line.admits(me, line.waiting):
		line.held = append(line.held, me)
	case q.action == tryLock:
		result = refused
	default:
		result, line.waiting = refused, append(line.waiting, me)
	}
	if result == refused && q.action == joinHolding {
		if err := save(tx, q.holder.waitKey(), wire.Append(nil, &c.Name)); err != nil {
			return 0, err
		}
	}
	return result, line.save(tx, c.Name)
}

// startLease writes the first beat. It does not depend on later ones, so that it conflicts with none.
func (q *request) startLease(tx txn.Tx) error {
	key := beatKey(q.holder.lease)
	if beat, err := tx.GetColumns(key, txn.Guard, txn.Existence, txn.Present); beat != nil || err != nil {
		return err
	}
	return tx.Write(keys.Insert, key, wire.Append(nil, &q.now))
}

func silent(tx txn.Tx, lease uint64, now moment) (bool, error) {
	return silentBy(tx, txn.Guard, lease, now)
}

func silentBy(tx txn.Tx, mode txn.ReadMode, lease uint64, now moment) (bool, error) {
	var beat moment
	value, err := tx.Get(beatKey(lease), mode)
	if value != nil && err == nil {
		err = wire.Decode(value, &beat)
	}
	return err == nil && (value == nil || clock.Timestamp(now).Sub(clock.Timestamp(beat)) > revokeAfter), err
}

// revokeSilent takes the lock from the leases that have not been renewed.
func (q *request) revokeSilent(tx txn.Tx, line *queue) error {
	for _, lease := range line.leases() {
		if lease == q.holder.lease {
			continue
		}
		gone, err := silent(tx, lease, q.now)
		if gone {
			line.remove(func(e entry) bool { return e.holder.lease == lease })
			if err = leaseFence(lease).close(tx); err == nil {
				err = save(tx, beatKey(lease), nil)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
