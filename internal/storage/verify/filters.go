package verify

import (
	"time"

	"tidewater/internal/base/cluster"
)

// filterShares is how many parts of the buckets are walked one after another. A table may grow far faster than the walk
// goes, but one such part of it does not, so the walk gets on to the other tables and nodes.
const filterShares = 32

// filterWalk checks in the background that no filter denies a key that has a row. Each filter stands for all keys of its
// table, on all of a site's nodes, so that can take much longer than a pass over the stores. A pass therefore does not wait for it.
type filterWalk struct {
	position
	// share is the part that is being walked, and sharesLeft counts those that follow it before a rest.
	share, sharesLeft int
	stepping          bool
	due               time.Duration
}

func (v *Verifier) tendFilters(view *cluster.View, now time.Duration) {
	w := &v.filters
	if w.stepping || now < w.due {
		return
	}
	if w.due = now + v.pace.Pause; !leads(view) {
		return
	}
	if len(w.memories) == 0 {
		if w.memories = keepers(view.Epoch); len(w.memories) == 0 {
			return
		}
		if w.sharesLeft == 0 {
			// The walk's place is not saved. It begins anywhere, so that restarts starve no share.
			w.share, w.sharesLeft = int(v.progress.steps%filterShares), filterShares
		}
		w.share, w.sharesLeft = (w.share+1)%filterShares, w.sharesLeft-1
	}
	if !w.place.inFilters() {
		w.place = Place{Share: w.share, Shares: filterShares, Table: 1}
	}
	w.stepping = true
	p := &pass{Verifier: v, position: w.position, at: v.store.Frontier(), report: new(Report)}
	p.checkMemory(func() {
		pause := v.pauseAfter(v.env.Now()-now, p.report, len(p.report.Unreached) > 0)
		if w.position = p.position; len(w.memories) == 0 && w.sharesLeft == 0 {
			pause = max(pause, v.pace.Rest)
		}
		w.stepping, w.due = false, v.env.Now()+pause
	})
}
