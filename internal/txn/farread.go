package txn

import (
	"errors"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// A read costs a round trip for its snapshot. While its site lacks a store it would cost a second to borrow the
// rows, so one that goes by keys is handed over like any transaction, and logged like one that declines.

// ErrReadHere ends a Run with Options.OnlyIfFar that is better done on a fresh snapshot of this site.
var ErrReadHere = errors.New("the read is not to be handed over")

// farReadLag is how long a stalled cluster may keep such a read from its ordinary way, and farReadWork how
// long its attempt may run.
const farReadLag, farReadWork = 700 * time.Millisecond, 50 * time.Millisecond

// LacksRows implements Database.
func (g *Gateway) LacksRows() bool {
	return (g.stores.Late() != "" || g.siteLacksRows.Load()) && g.mayHandOver()
}

// lacksRows reports whether some bucket is on no node of this site that answers.
func lacksRows(view *cluster.View) bool {
	var held keys.Set
	for _, peer := range view.Peers {
		if peer.Site == view.Self().Site && peer.Alive && !peer.Quiet && !peer.Status.Closing {
			held = held.Union(peer.Status.Store.Complete)
		}
	}
	return held != keys.All
}

// readFar hands a read over if its attempt meets a row that this site lacks.
func (r *runner) readFar() ([]byte, error) {
	if r.g.trouble(true) != "" {
		return nil, ErrReadHere
	}
	last := r.last
	defer func() { r.finish(last, false) }()
	r.opts.MaxLag, r.summary.Attempts = farReadLag, 1
	r.readAt(r.g.frontier())
	if _, err := r.runOrHandOver(r.program); err != errTooFar {
		return nil, ErrReadHere
	}
	switch answer, err := r.answerOf(r.decide(r.handOver(), func(outcome) outcome { return failure(ErrReadHere) })); {
	case err == nil:
		last = r.summary
		return answer, nil
	case r.waited < ordinaryWait:
		return nil, ErrReadHere
	}
	return nil, r.g.unavailable("read the rows")
}
