package advisory

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// Holder is one connection, from when it asks for a lock until it has none. Its methods are for one goroutine.
type Holder struct {
	manager *Manager
	db      txn.Database
	role    string
	lease   *lease
	lost    func()

	state  holderState
	claims map[Claim]standing
	// commits is the fence of the client's transactions, and requests that of the holder's own. Its ID is that of commits.
	commits, requests Fence
	// answeredAt is the timestamp of its last request that was answered. inheritedAt is that of the holder that had its ID before, or 0.
	answeredAt, inheritedAt clock.Timestamp
	// doubted has the fences of the transactions whose outcome is unknown, until they have been closed.
	doubted []Fence
	// released is closed when the last release is over. It is nil if there has been none.
	released chan struct{}
}

type holderState uint8

const (
	// asking is a holder whose client has yet to be given a lock.
	asking holderState = iota
	holding
	dispossessed
	closed
)

// standing says what a lock's row has of a holder.
type standing uint8

const (
	// asked is for a claim that may be in the row, as held or as waiting. None outlasts its Acquire.
	asked standing = iota + 1
	granted
)

// releaseWait is how long a client is kept waiting for a release, which otherwise goes on without it.
const releaseWait = 900 * time.Millisecond

var errUnavailable = pgerr.New(pgerr.CannotServe, "this node cannot get locks at the moment, since it has been cut off from the cluster")

// Fence returns what the client's transactions must find open.
func (h *Holder) Fence() Fence {
	h.manager.mu.Lock()
	defer h.manager.mu.Unlock()
	return h.commits
}

// Holds reports whether a claim has been granted.
func (h *Holder) Holds(c Claim) bool {
	h.manager.mu.Lock()
	defer h.manager.mu.Unlock()
	return h.claims[c] == granted
}

// Grant describes a claim for which Acquire has returned a timestamp.
func (h *Holder) Grant(c Claim, at clock.Timestamp) txn.Grant {
	id := h.Fence().holder
	return txn.Grant{At: at, Row: c.key(), HasRival: func(value []byte, version clock.Timestamp) bool {
		var line queue
		return value != nil && (wire.Decode(value, &line) != nil || slices.ContainsFunc(line.held, func(e entry) bool {
			return e.mode.Excludes(c.Mode) && (e.holder != id || version <= h.inheritedAt)
		}))
	}}
}

// Doubt says that the client's last transaction may yet commit. It will not once any lock has been released.
func (h *Holder) Doubt() { h.doubt(&h.commits) }

func (h *Holder) doubt(f *Fence) {
	h.manager.mu.Lock()
	defer h.manager.mu.Unlock()
	h.doubted = append(slices.DeleteFunc(h.doubted, func(old Fence) bool { return old.holder == f.holder }), *f)
	f.serial++
}

// Lose ends the lease, of which the caller has found a fence closed.
func (h *Holder) Lose() { h.manager.lose(h.lease) }

func (h *Holder) send(ctx context.Context, action action, claims ...Claim) (outcome, clock.Timestamp, error) {
	m := h.manager
	m.mu.Lock()
	q := &request{action: action, holder: h.commits.holder, claims: claims, fence: h.requests, closes: slices.Clone(h.doubted)}
	m.mu.Unlock()
	result, at, err := q.sendUnlessCancelled(ctx, h.db)
	switch {
	case err == txn.ErrRefused:
	case err != nil:
		h.doubt(&h.requests)
		if e := pgerr.From(err); e.Code == pgerr.CompletionUnknown { // but that of the client's own transaction is not
			err = pgerr.New(pgerr.CannotServe, "%s", e.Detail)
		}
	case result == revoked:
		h.Lose()
		err = errUnavailable
	default:
		m.mu.Lock()
		h.doubted = slices.DeleteFunc(h.doubted, func(f Fence) bool { return slices.Contains(q.closes, f) })
		h.answeredAt = max(h.answeredAt, at)
		m.mu.Unlock()
	}
	return result, at, err
}

// Acquire gets a lock, or if it is not to wait, reports whether it did. If it did, every snapshot from
// at on has all that the lock's earlier holders committed. Otherwise the holder leaves the lock's queue.
func (h *Holder) Acquire(ctx context.Context, c Claim, wait bool) (ok bool, at clock.Timestamp, err error) {
	if h.released != nil {
		select {
		case <-h.released:
		case <-ctx.Done():
			return false, 0, context.Cause(ctx)
		}
	}
	action, err := h.ask(c, wait)
	if err != nil {
		return false, 0, err
	}
	defer h.startRelease(func(Claim) bool { return true })
	result, at, err := h.send(ctx, action, c)
	if err == nil && result == refused && wait {
		result = done
		at, err = h.await(ctx, c, action, at)
	}
	if err != nil {
		return false, 0, err
	}
	return result == done, at, h.note(c, result)
}

func (h *Holder) ask(c Claim, wait bool) (action, error) {
	m := h.manager
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case h.lease.ctx.Err() != nil:
		return 0, errUnavailable
	case h.claims[c] != 0:
	case len(h.claims) >= maxClaims:
		return 0, pgerr.New(pgerr.LimitExceeded, "a connection may have %d advisory and table locks", maxClaims)
	case m.claims.Take(h.role, 1) != quota.Granted:
		return 0, pgerr.New(pgerr.Overloaded, "role %q has its share of this node's %d advisory and table locks; release some", h.role, m.claims.Limit())
	default:
		h.claims[c] = asked
	}
	switch {
	case !wait:
		return tryLock, nil
	case len(h.claims) > 1:
		return joinHolding, nil
	}
	return joinQueue, nil
}

func (h *Holder) note(c Claim, result outcome) error {
	m := h.manager
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case result == crowded:
		return pgerr.New(pgerr.LimitExceeded, "%d connections hold this lock or wait for it, which is the limit", maxEntries)
	case result == refused: // Only a try is refused, and it has left nothing in the row.
		delete(h.claims, c)
		m.claims.Return(h.role, 1)
	case h.lease.ctx.Err() != nil:
		return errUnavailable
	default:
		h.claims[c], h.state = granted, holding
	}
	return nil
}

// Keep releases all locks but those that are wanted.
func (h *Holder) Keep(wanted func(Claim) bool) {
	if h.startRelease(wanted); h.hasReleased() {
		return
	}
	timer := time.NewTimer(releaseWait)
	defer timer.Stop()
	select {
	case <-h.released:
	case <-timer.C:
	}
}

func (h *Holder) hasReleased() bool {
	select {
	case <-h.released:
		return true
	default:
		return h.released == nil
	}
}

// startRelease begins to give up every claim but those that have been granted and are wanted.
func (h *Holder) startRelease(wanted func(Claim) bool) {
	m := h.manager
	m.mu.Lock()
	var spare []Claim
	for c, standing := range h.claims {
		if standing == asked || !wanted(c) {
			spare = append(spare, c)
			delete(h.claims, c)
		}
	}
	m.claims.Return(h.role, len(spare))
	m.mu.Unlock()
	if len(spare) == 0 {
		return
	}
	earlier, released := h.released, make(chan struct{})
	h.released = released
	go func() {
		defer close(released)
		if earlier != nil {
			<-earlier
		}
		h.release(spare)
	}()
}

// release tries until it succeeds, or until the lease ends, which frees the locks as well.
func (h *Holder) release(claims []Claim) {
	const batch, pause = 256, 100 * time.Millisecond
	for some := range slices.Chunk(claims, batch) {
		for h.lease.ctx.Err() == nil {
			if _, _, err := h.send(h.lease.ctx, release, some...); err == nil {
				break
			}
			time.Sleep(pause)
		}
	}
}

// Close ends a holder that has no locks, and reports whether it did. One that has lost its locks stays.
func (h *Holder) Close() bool {
	m := h.manager
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(h.claims) > 0 || h.state == dispossessed {
		return false
	}
	if h.state != closed {
		h.state, h.lost = closed, nil
		h.lease.former = append(h.lease.former, h)
	}
	delete(h.lease.holders, h)
	return true
}
