package cluster

import (
	"tidewater/internal/base/clock"
)

// Comparison is what a node knows of the comparison of copies.
type Comparison struct {
	// Whole is when the last pass that reached every copy began, or 0.
	Whole clock.Timestamp
	// Share is how much of the stores the present pass has been through.
	Share float64
	// Disputed counts the rows whose copies differ with no clear majority.
	Disputed int
}

// QuarantineWatch tells whoever keeps rows that it has read from stores when some of those may have been wrong.
type QuarantineWatch struct{ seen map[NodeID]quarantines }

type quarantines struct {
	boot  Boot
	count int
}

// Fired reports whether any store has put rows in quarantine since the last call.
func (w *QuarantineWatch) Fired(view *View) (fired bool) {
	for i := range view.Peers {
		peer := &view.Peers[i]
		if now := (quarantines{peer.Boot, peer.Status.Store.Quarantines}); now.count > 0 && now != w.seen[peer.Node] {
			if w.seen == nil {
				w.seen = map[NodeID]quarantines{}
			}
			w.seen[peer.Node], fired = now, true
		}
	}
	return fired
}
