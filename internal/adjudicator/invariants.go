package adjudicator

import (
	"bytes"
	"fmt"
	"slices"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/keys"
)

// CheckInvariants returns an error if the adjudicator's state contradicts itself. It is slow, and for the
// simulator, which calls it after each Flush.
func (a *Adjudicator) CheckInvariants() error {
	t := a.term
	if t == nil || a.doubleCheck.err != nil {
		return a.doubleCheck.err
	}
	if horizon := t.history.Horizon(); horizon > max(t.epoch.Start, t.board.Store.Load().Frontier) {
		return fmt.Errorf("the history has forgotten writes up to %v, which the stores have yet to apply [R4]", horizon)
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
	for _, h := range t.foreign {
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

// doubleCheck compares deciding in parallel with deciding one by one.
type doubleCheck struct {
	on  bool
	err error
}

// DoubleCheck has the adjudicator also make each rerun that it takes from another thread. CheckInvariants then
// reports one that would have put something else in the log.
func (a *Adjudicator) DoubleCheck() { a.doubleCheck.on = true }

func (t *term) compareWithSerial(s *speculation) {
	if !t.doubleCheck.on || s.result.Ending != Finished || s.Missed() {
		return
	}
	fresh := &source{t: t, x: s.x, readOnly: true}
	serial := t.reruns.Run(fresh, s.x.program, s.allowed)
	if fresh.Missed() || fresh.lost || serial.Ending == Stopped {
		return // The cache has lost a range meanwhile, or the machine is busy.
	}
	same := func(a, b keys.Write) bool {
		return a.Op == b.Op && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
	}
	if !slices.EqualFunc(serial.Writes, s.result.Writes, same) || !bytes.Equal(serial.Answer, s.result.Answer) {
		t.doubleCheck.err = fmt.Errorf("in a parallel batch, transaction %d wrote %x and answered %x; at its turn it writes %x and answers %x",
			s.x.id, s.result.Writes, s.result.Answer, serial.Writes, serial.Answer)
	}
}

// willGoOn reports whether something is going to advance the transaction.
func (x *txn) willGoOn() bool {
	if x.scheduled || x.batched {
		return true
	}
	if x.parkedOn != nil || x.isBlocked() {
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
	case h.state != granted || h.txn != nil:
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
