package reservation

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/keys"
	"tidewater/internal/lock"
)

// A reservation is charged for the time that commits have waited for it. The charge is a debt on the keys that
// they came to write, which time pays off, and the next request for those keys rests until it is paid. So a row that
// is merely warm is reserved back to back, and only a hot row, or a predicate over a busy table, rests.

// tolerated is how many commits may be waiting for one lock, on average, before it rests. Whoever locks a row for
// writing has the right to change it. Anyone may read, so a reader must not cost even a lone writer much.
var tolerated = [...]float64{lock.Shared: 0.2, lock.Exclusive: 4}

const (
	// A charge is at most maxCharge times as long as its reservation, so reservations always get a fifth of the time.
	maxCharge = 5
	// A debt below allowance makes nobody rest, since one unlucky commit says little about a key.
	allowance = 500 * time.Millisecond
	maxDebt   = 30 * time.Second
	// A request that may not wait cannot rest either. It is refused instead, but only once the debt is more than any
	// one reservation can leave, since its client will take that to mean that somebody has the row.
	overdraft = 8 * time.Second
	// The charge for a span is put on maxSamples of the keys that were wanted in it. A later request that covers
	// as much then finds one, and one for a few rows mostly does not.
	maxSamples = 4
)

// billing is a request's part in charges.
type billing struct {
	// A reservation was in force from since to until, and that is when a commit last waited.
	since, until time.Duration
	// bills are a reservation's, for each of its locks that has delayed a commit.
	bills map[*lock.Lock]*bill
	// delays are a commit's. The last one's length is not yet filled in.
	delays []delay
}

type delay struct {
	Obstacle
	length time.Duration
}

type bill struct {
	// from is when earlier debts on the lock are paid.
	from, amount time.Duration
	debts        []*debt
}

type debt struct {
	account
	paidAt  time.Duration
	entries []lock.Entry[*debt]
}

// account keeps apart the debts of those who read a key and of those who write it.
type account struct {
	key  string
	mode lock.Mode
}

type debts struct {
	byAccount map[account]*debt
	index     lock.Index[*debt]
	all       []*debt
}

func (b *billing) noteDelay(o Obstacle, now time.Duration) {
	b.closeDelay(now)
	o.Key = bytes.Clone(o.Key)
	b.delays, b.since, b.until = append(b.delays, delay{Obstacle: o}), now, 0
}

func (b *billing) closeDelay(now time.Duration) {
	if len(b.delays) > 0 {
		b.delays[len(b.delays)-1].length = b.length(now)
	}
}

func (b *billing) length(now time.Duration) time.Duration {
	if b.until != 0 {
		return b.until - b.since
	}
	return now - b.since
}

// charge bills the reservations that have delayed a commit.
func (ds *debts) charge(commit *Request, now time.Duration) {
	commit.closeDelay(now)
	for _, d := range commit.delays {
		r := d.reservation
		if r.bills == nil {
			r.bills = map[*lock.Lock]*bill{}
		}
		if r.bills[d.lock] == nil {
			r.bills[d.lock] = &bill{from: max(r.since, ds.paidAt(d.lock))}
		}
		b := r.bills[d.lock]
		b.amount = min(b.amount+time.Duration(float64(d.length)/tolerated[d.lock.Mode]), maxCharge*r.length(now))
		if len(b.debts) < maxSamples {
			if owed := ds.on(d.Key, d.lock.Mode); !slices.Contains(b.debts, owed) {
				b.debts = append(b.debts, owed)
			}
		}
		for _, owed := range b.debts {
			owed.paidAt = max(owed.paidAt, min(b.from+b.amount, now+maxDebt))
		}
	}
	commit.delays = nil
}

func (ds *debts) on(key keys.Key, mode lock.Mode) *debt {
	at := account{string(key), mode}
	if ds.byAccount[at] == nil {
		if ds.byAccount == nil {
			ds.byAccount = map[account]*debt{}
		}
		d := &debt{account: at}
		d.entries = ds.index.Insert([]lock.Lock{{Mode: lock.Exclusive, Key: key}}, lock.Rank{}, d)
		ds.byAccount[at], ds.all = d, append(ds.all, d)
	}
	return ds.byAccount[at]
}

// paidAt returns when the last debt under a lock is paid.
func (ds *debts) paidAt(l *lock.Lock) (at time.Duration) {
	ds.index.Find(l, lock.Last, func(e *lock.Entry[*debt]) bool {
		if e.Owner.mode == l.Mode {
			at = max(at, e.Owner.paidAt)
		}
		return false
	})
	return at
}

// Overdrawn reports whether reservations that did not rest have had more than their share of a row.
func (q *Queue) Overdrawn(l *lock.Lock, now time.Duration) bool {
	return q.debts.paidAt(l) > now+overdraft
}

// clearAt returns when the locks may be reserved.
func (ds *debts) clearAt(locks []lock.Lock) (at time.Duration) {
	for i := range locks {
		at = max(at, ds.paidAt(&locks[i])-allowance)
	}
	return at
}

func (ds *debts) forgetPaid(now time.Duration) {
	ds.all = slices.DeleteFunc(ds.all, func(d *debt) bool {
		if now < d.paidAt {
			return false
		}
		ds.index.Remove(d.entries)
		delete(ds.byAccount, d.account)
		return true
	})
}
