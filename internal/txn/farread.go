package txn

import (
	"errors"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// A read costs a round trip for its snapshot. While its site lacks a store it would cost a second to fetch the
// rows, so one that goes by keys is forwarded like any transaction, and logged like one that declines.

// ErrReadHere ends a Run with Options.OnlyIfFar that is better done on a fresh snapshot of this site.
var ErrReadHere = errors.New("the read is not to be forwarded")

// LacksRows implements Database.
func (g *Gateway) LacksRows() bool {
	copies := g.leastCopies.Load()
	if !g.mayForward() {
		return false
	}
	return copies == 0 || copies == 1 && g.stores.Late() != ""
}

// leastCopies returns how many nodes of this site that answer have its rarest bucket, counting up to two.
func leastCopies(view *cluster.View) int32 {
	var once, twice keys.Set
	for _, peer := range view.Peers {
		if answers := peer.Alive && !peer.Quiet && !peer.Status.Closing; answers && peer.Site == view.Self().Site {
			held := peer.Status.Store.Complete
			once, twice = once.Union(held), twice.Union(once.Intersect(held))
		}
	}
	switch keys.All {
	case twice:
		return 2
	case once:
		return 1
	}
	return 0
}

// readFar forwards a read if its attempt meets a row that this site lacks.
func (s *session) readFar(program []byte, attempt Attempt) ([]byte, error) {
	if s.g.trouble(true) != "" {
		return nil, ErrReadHere
	}
	t, last := oneMessageTxn{program: program, summary: Summary{Attempts: 1}}, s.last
	defer func() { s.finish(last, false) }()
	s.opts.MaxLag = farReadLag
	s.readAt(s.g.frontier())
	if _, _, err := s.runOrForward(program, attempt); err != errTooFar {
		return nil, ErrReadHere
	}
	s.forward(&t)
	switch {
	case s.decide(&t) == answered:
		last = t.summary
		return t.answer, nil
	case s.waited < ordinaryWait:
		return nil, ErrReadHere
	}
	return nil, s.g.unavailable("read the rows")
}
