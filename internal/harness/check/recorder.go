package check

import (
	"fmt"
	"sync"
	"time"

	"tidewater/internal/harness/check/history"
)

// recorder gathers a history from many goroutines.
type recorder struct {
	start time.Time

	mu sync.Mutex
	// txns is in order of id. Each element belongs to its client until the run is over.
	txns    []*history.Txn
	history history.History
}

func (r *recorder) now() history.Time { return time.Since(r.start) }

// begin enters a transaction, which stays Failed unless its client learns better.
func (r *recorder) begin(n *node, form history.Form, level history.Level) *history.Txn {
	t := &history.Txn{
		Node: n.Name, Site: n.Site, Form: form, Level: level, Result: history.Failed,
		Begin: r.now(), Snapshot: history.Never, Submitted: history.Never,
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.txns = append(r.txns, t)
	t.ID = history.TxnID(len(r.txns))
	return t
}

// notice records an answer that is wrong whatever else happened.
func (r *recorder) notice(promise history.Promise, format string, args ...any) {
	r.update(func(h *history.History) {
		h.Noticed = append(h.Noticed, history.Violation{Promise: promise, Detail: fmt.Sprintf(format, args...)})
	})
}

func (r *recorder) update(change func(*history.History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.history)
}

// finish returns the history. Every client must have stopped.
func (r *recorder) finish() *history.History {
	h := r.history
	h.Txns = make([]history.Txn, len(r.txns))
	for i, t := range r.txns {
		h.Txns[i] = *t
	}
	r.txns = nil
	return &h
}
