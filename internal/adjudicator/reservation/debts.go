package reservation

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
)

// A retry's reservation is charged for the time that commits have waited for it. The charge is a debt on the keys that
// they came to write, which time pays off, and the next request for those keys rests until it is paid. So a row that
// is merely warm is reserved back to back, and only a hot row, or a predicate over a busy table, rests. A rest is for
// the writers' sake, so it ends once they have gone.

// debtor is a kind of reservation. Each rests only for the debts of its own kind.
type debtor uint8

const (
	readers debtor = iota
	writers
	slowClients
	// The debt of a very slow retry can take half an hour to pay, which a client of two seconds must not wait for.
	verySlowClients
)

func (r *Request) debtorFor(l *lock.Lock) debtor {
	switch {
	case r.Slow && r.Explicit:
		return verySlowClients
	case r.Slow:
		return slowClients
	case l.Mode == lock.Shared:
		return readers
	}
	return writers
}

// tolerated is how many commits may be waiting for one lock, on average, before it rests. Whoever locks a row for
// writing has the right to change it. Anyone may read, or dawdle, and that must not cost even a lone writer much.
var tolerated = [...]float64{readers: 0.2, writers: 4, slowClients: 0.2}

const (
	// A charge is at most maxCharge times as long as its reservation, so reservations always get a fifth of the time.
	maxCharge = 5
	// A debt below allowance makes nobody rest, since one unlucky commit says little about a key.
	allowance = 500 * time.Millisecond
	maxDebt   = 30 * time.Second
	// A line of fail-fast requests does not rest as it goes. What it leaves must not outlast the wait of a retry.
	maxFailFastDebt = 5 * time.Second
	// The writers have gone when nothing that a request rests for has been written for idleAfter.
	idleAfter = 500 * time.Millisecond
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

type account struct {
	key string
	of  debtor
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
		if d.reservation.Explicit {
			continue
		}
		if d.lock.Table() == keys.SchemaTable {
			continue // A series of schema changes would have clients rest through the try that they are promised.
		}
		r := d.reservation
		of := r.debtorFor(d.lock)
		if r.bills == nil {
			r.bills = map[*lock.Lock]*bill{}
		}
		if r.bills[d.lock] == nil {
			r.bills[d.lock] = &bill{from: max(r.since, ds.paidAt(d.lock, of))}
		}
		b := r.bills[d.lock]
		b.amount = min(b.amount+time.Duration(float64(d.length)/tolerated[of]), maxCharge*r.length(now))
		if len(b.debts) < maxSamples {
			if owed := ds.on(d.Key, of); !slices.Contains(b.debts, owed) {
				b.debts = append(b.debts, owed)
			}
		}
		limit := maxDebt
		if r.FailFast && of == writers {
			limit = maxFailFastDebt
		}
		for _, owed := range b.debts {
			owed.paidAt = max(owed.paidAt, min(b.from+b.amount, now+limit))
		}
	}
	commit.delays = nil
}

// chargeLocks bills a very slow retry for all the time that it had its rows, since their other users may have given up meanwhile.
func (ds *debts) chargeLocks(r *Request, now time.Duration) {
	for i := 0; r.Explicit && r.Slow && i < min(len(r.Locks), maxSamples); i++ {
		if key := r.Locks[i].Key; key != nil {
			ds.on(key, verySlowClients).paidAt = r.since + maxCharge*r.length(now)
		}
	}
}

func (ds *debts) on(key keys.Key, of debtor) *debt {
	at := account{string(key), of}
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

// under calls visit for each debt of one kind that is under a lock.
func (ds *debts) under(l *lock.Lock, of debtor, visit func(*debt)) {
	ds.index.Find(l, lock.Last, func(e *lock.Entry[*debt]) bool {
		if e.Owner.of == of {
			visit(e.Owner)
		}
		return false
	})
}

// paidAt returns when the last of those is paid.
func (ds *debts) paidAt(l *lock.Lock, of debtor) (at time.Duration) {
	ds.under(l, of, func(d *debt) { at = max(at, d.paidAt) })
	return at
}

// clearAt returns when a request's locks may be reserved.
func (ds *debts) clearAt(r *Request) (at time.Duration) {
	for i := range r.Locks {
		l := &r.Locks[i]
		at = max(at, ds.paidAt(l, r.debtorFor(l))-allowance)
	}
	return at
}

// hasWriters reports whether what a request rests for is still being written, or would be but for another reservation.
func (q *Queue) hasWriters(r *Request, now time.Duration, stillWritten func(*Request, []*lock.Lock) bool) bool {
	if r.Explicit {
		return true // However rare they are, it would keep them out for long. If they have gone, it wins without its turn.
	}
	owing := q.debts.owing(r, now)
	return stillWritten(r, owing) || slices.ContainsFunc(owing, func(l *lock.Lock) bool {
		return q.commits.Find(l, lock.Last, func(*lock.Entry[*Request]) bool { return true }) != nil
	})
}

// owing returns those of a request's locks that are in debt.
func (ds *debts) owing(r *Request, now time.Duration) (locks []*lock.Lock) {
	for i := range r.Locks {
		if l := &r.Locks[i]; ds.paidAt(l, r.debtorFor(l)) > now {
			locks = append(locks, l)
		}
	}
	return locks
}

// forgive cancels the debts on the rows that a request wants to write. The others may stand for whole spans, and that
// one reader has seen no writes says nothing of those.
func (ds *debts) forgive(r *Request) {
	for i := range r.Locks {
		if l := &r.Locks[i]; l.Key != nil && r.debtorFor(l) == writers {
			ds.under(l, writers, func(d *debt) { d.paidAt = 0 })
		}
	}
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
