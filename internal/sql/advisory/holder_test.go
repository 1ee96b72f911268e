package advisory

import (
	"context"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

func TestOneRoleCannotTakeAllOfANodesLocks(t *testing.T) {
	m := NewManager()
	m.current = &lease{holders: map[*Holder]bool{}, ctx: context.Background()}
	askForAll := func(role string) (given int, code pgerr.Code) {
		for h := m.NewHolder(nil, role, nil); ; given++ {
			if _, err := h.ask(Claim{Name: Name{ID: int64(given)}}, false); err != nil {
				return given, pgerr.From(err).Code
			}
		}
	}
	code := pgerr.LimitExceeded
	for connections := 0; code == pgerr.LimitExceeded && connections <= maxClaimsInAll/maxClaims; connections++ {
		_, code = askForAll("hostile")
	}
	if given, _ := askForAll("migrator"); code != pgerr.Overloaded || given != maxClaims {
		t.Errorf("the first role ended with %q, and another then got %d locks", code, given)
	}
}

var someLock = Claim{Name{ID: 1}, Exclusive}

func mustTry(t *testing.T, h *Holder, want bool) {
	t.Helper()
	if ok, _, err := h.Acquire(t.Context(), someLock, false); ok != want || err != nil {
		t.Fatalf("a try gave %v and %v, want %v", ok, err, want)
	}
}

// giveUp has a holder join the lock's queue, and lose patience.
func giveUp(t *testing.T, h *Holder) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for waiting := false; !waiting; time.Sleep(time.Millisecond) {
			h.manager.mu.Lock()
			waiting = len(h.manager.waiters) > 0 || ctx.Err() != nil
			h.manager.mu.Unlock()
		}
		cancel()
	}()
	if _, _, err := h.Acquire(ctx, someLock, true); err != context.Canceled {
		t.Fatalf("the wait ended with %v", err)
	}
}

func releaseAll(h *Holder) {
	if h.Keep(func(Claim) bool { return false }); h.released != nil {
		<-h.released
	}
}

func TestWaiterThatGivesUpLeavesTheQueue(t *testing.T) {
	db, m := txntest.New(txntest.Options{}), NewManager()
	owner, waiter, newcomer := m.NewHolder(db, "", func() {}), m.NewHolder(db, "", func() {}), m.NewHolder(db, "", func() {})
	defer owner.Lose()
	mustTry(t, owner, true)
	giveUp(t, waiter)
	mustTry(t, waiter, false)
	releaseAll(owner)
	mustTry(t, newcomer, true)
}

func TestRequestsInDoubtLeaveFewRowsBehind(t *testing.T) {
	db, m := txntest.New(txntest.Options{}), NewManager()
	fences := func() (rows int) {
		err := db.Peek(t.Context(), func(tx txn.Tx) error {
			return tx.Scan(keys.Span{Table: keys.FenceTable}, txn.ScanOptions{}, func(keys.Key, []byte) (bool, error) {
				rows++
				return true, nil
			})
		})
		if err != nil {
			t.Fatal(err)
		}
		return rows
	}
	var last *Holder
	for range 50 {
		last = m.NewHolder(db, "", func() {})
		mustTry(t, last, true)
		last.Doubt()
		last.doubt(&last.requests)
		releaseAll(last)
		last.Close()
	}
	if rows := fences(); rows != 2 {
		t.Errorf("50 holders in turn have left %d rows, want 2", rows)
	}
	m.retire(db, last.lease)
	if rows := fences(); rows != 1 {
		t.Errorf("their lease has left %d rows, want 1", rows)
	}
	_ = db.Peek(t.Context(), func(tx txn.Tx) error {
		if open, _ := (Fence{last.commits.holder, 1}).Open(tx); open {
			t.Error("a fence that was closed is open again")
		}
		return nil
	})
}
