package adjudicator

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/commitlog"
)

// Invariants implements actor.Checked.
func (a *Adjudicator) Invariants() func() error { return a.CheckInvariants }

// CheckInvariants returns an error if the adjudicator's state contradicts itself.
func (a *Adjudicator) CheckInvariants() error {
	if err := a.checkRows(); err != nil {
		return fmt.Errorf("in the table of rows, %w", err)
	}
	t := a.term
	if t == nil {
		return nil
	}
	unowned := t.disks.Held()
	for _, s := range t.stages.open {
		unowned -= s.room
	}
	if unowned != 0 {
		return fmt.Errorf("%d bytes of the disks are reserved for no stage", unowned)
	}
	var intents []*intent
	var delayed []*reservation.Request
	for _, x := range t.undecided {
		if !x.willGoOn() {
			return fmt.Errorf("transaction %d waits for nothing, and so for ever", x.id)
		}
		if intents = append(intents, &x.intent); x.delayed != nil {
			delayed = append(delayed, x.delayed)
		}
		if x.isBlocked() && (x.state != idle || len(x.asked) > 0) {
			return fmt.Errorf("transaction %d keeps intents while it waits for a client", x.id)
		}
	}
	for _, h := range t.foreignIntents {
		intents = append(intents, h)
	}
	entries := 0
	for _, h := range intents {
		if err := t.checkIntent(h); err != nil {
			return fmt.Errorf("the intent of transaction %d of log %d %w", h.id, h.coordinator, err)
		}
		entries += len(h.entries)
	}
	if entries != t.intents.index.Len() {
		return fmt.Errorf("the table has %d locks, and the intents have %d", t.intents.index.Len(), entries)
	}
	return t.queue.Check(delayed)
}

// checkRows walks the table only after a rewind. The table checks each other change as it makes it.
func (a *Adjudicator) checkRows() error {
	switch r := a.rows; {
	case r == nil || a.rowsBreach != nil:
		return a.rowsBreach
	case max(r.began, r.readAt) > r.Through():
		return errors.New("the beginning or a read of the stores is above its timestamp")
	case r.checked:
		return r.Breach()
	default:
		r.checked = true
		return r.Check()
	}
}

func (x *txn) isBlocked() bool { return x.delayed != nil && x.delayed.State() == reservation.Blocked }

// willGoOn reports whether something is going to advance the transaction.
func (x *txn) willGoOn() bool {
	if x.scheduled || x.parkedOn != nil || x.isBlocked() {
		return true
	}
	return x.fetching > 0 || x.awaiting > 0 || x.resumeAt != 0
}

func (t *term) checkIntent(h *intent) error {
	switch on := h.parkedOn; {
	case h.state == ended:
		return fmt.Errorf("has ended, and is still kept")
	case h.state == idle && len(h.entries)+len(h.waiters) > 0:
		return fmt.Errorf("is idle, and in the way of others")
	case on != nil && !slices.Contains(on.waiters, h):
		return fmt.Errorf("will not be woken")
	case h.state != granted || len(t.peers) == 1:
		return nil
	}
	// This is what safety rests on [R2]. Spans are left out, since a rerun may change what a predicate was tried on.
	for i := range h.entries {
		l := h.entries[i].Lock
		rival := t.intents.index.Find(l, lock.Rank{Age: schemaAge}, func(e *lock.Entry[*intent]) bool {
			return e.Owner != h && e.Lock.Key != nil && !h.poolsWith(e.Owner)
		})
		if l.Key != nil && rival != nil {
			return fmt.Errorf("is granted, and so is another on %x", l.Key)
		}
	}
	return nil
}

// Believes returns what the table of rows would say of a key, as of the row's Version in an epoch. It changes nothing.
// It knows nothing while the table has commits that are in no entry of the log yet.
func (a *Adjudicator) Believes(key keys.Key) (row recent.Row, epoch cluster.EpochNumber, known bool) {
	if a.rows == nil || a.term != nil && len(commitlog.Entry(a.term.entry.Buffer()).Commits()) > 0 {
		return row, 0, false
	}
	value, known := a.rows.Peek(key)
	return recent.Row{Key: key, Version: a.rows.Through(), Value: value}, a.rows.epoch, known
}
