package workload

import (
	"slices"
	"time"
)

// In an aged run, recentShare of the reads ask for a card's last recentEntries, as an app that shows a journey's history would.
const (
	recentShare   = 0.1
	recentEntries = 20
	recentQuery   = "SELECT request_id, kind, amount, balance_after FROM entries WHERE card_id = $1 ORDER BY request_id DESC LIMIT 20"
)

// A listing is the answer to such a read of a sampled card.
type listing struct {
	Card     uint32
	Requests []int64
	Ran      stretch
	// Floor is the least id of the periods that were still to be kept when it ended.
	Floor int64
}

// noteListing books the answer that the client has just been given.
func (c *client) noteListing() {
	r, t, now := &c.request, &c.tallies[c.site], c.clock.now()
	if !t.ledger.sampled(r.card) {
		return
	}
	oldest := periodOf(c.Aging.tagAt(c.tag, now+2*clockError)) - period(c.Aging.Keep)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ledger.Listings = append(t.ledger.Listings, listing{r.card, slices.Clone(c.conn.answers), stretchOf(c.taken, now), oldest.firstID()})
}

func stretchOf(from, to time.Duration) stretch {
	return stretch{int32(from.Milliseconds()), int32(to.Milliseconds() - from.Milliseconds())}
}

// A timedListing is one by the clock that all records share.
type timedListing struct {
	listing
	interval
}

// checkListings holds the listings of a span's cards against all their entries.
func (a *siteAudit) checkListings(first, end int64, entries []entry) {
	requests := map[int64][]int64{}
	for _, e := range entries {
		if a.sampled(e.Card) && a.listings[e.Card] != nil {
			requests[e.Card] = append(requests[e.Card], e.Request)
		}
	}
	for card := first; card < end; card++ {
		if a.data.PastEntries > 0 && a.listings[card] != nil {
			for _, e := range a.data.past().entriesOf(card) {
				requests[card] = append(requests[card], e.Request)
			}
		}
		slices.Sort(requests[card])
		for _, l := range a.listings[card] {
			if !a.explains(requests[card], l) {
				a.add(clauseAnswers, "card %d was shown %v as its last entries, which it never had", card, l.Requests)
			}
		}
	}
}

// explains reports whether a listing has the last of a card's requests, which are in order. It may lack only those that were under way or shed,
// and those of a Past never are.
func (a *siteAudit) explains(requests []int64, l timedListing) bool {
	shown := l.Requests
	for _, id := range slices.Backward(requests) {
		ran, timed := a.ran[a.timeless(id)]
		switch {
		case len(shown) == 0 && len(l.Requests) >= recentEntries:
			return len(l.Requests) == recentEntries
		case len(shown) > 0 && shown[0] == id && (!timed || ran.start <= l.end+a.slack):
			shown = shown[1:]
		case id < 0, id >= l.Floor && (!timed || ran.end+a.slack < l.start):
			return false
		}
	}
	return len(shown) == 0 && len(l.Requests) <= recentEntries
}
