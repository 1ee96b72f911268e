package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

const (
	unpinned = math.MaxInt
	// lostPinAge is how long the pins of a node that is out of reach hold. Only their gateway ever ends them,
	// and until then no store frees the room of a deleted row. No transaction may be older than this.
	lostPinAge = time.Hour
)

// forget drops the layers that nobody should need, or that there is no room for.
func (s *Store) forget(view *cluster.View, now time.Duration) {
	type candidate struct{ index, rank int }
	var pinned []candidate
	keep, size := make([]bool, len(s.layers)), 0
	for i, l := range slices.Backward(s.layers) {
		switch {
		case i == len(s.layers)-1 || s.layers[i+1].base == nil: // Its writes are not yet in the Engine.
		case now < l.closed+minKept && size < maxPinnedSize:
		case now < l.closed+maxUnpinned && size < plentyBytes && !s.wantsRoom(view):
		default:
			if rank := l.rank(view, now); rank != unpinned {
				pinned = append(pinned, candidate{i, rank})
			}
			continue
		}
		keep[i], size = true, size+l.writes.Size()
	}
	s.keepsForPins = len(pinned) > 0
	slices.SortStableFunc(pinned, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	for _, c := range pinned {
		if size < maxPinnedSize {
			keep[c.index], size = true, size+s.layers[c.index].writes.Size()
		}
	}

	kept := make([]*layer, 0, len(s.layers))
	for i, l := range s.layers {
		if keep[i] {
			kept = append(kept, l)
		} else {
			defer l.base.release()
		}
	}
	s.mu.Lock()
	s.layers = kept
	s.mu.Unlock()
}

// rank returns the lowest rank of any node's pin in the layer.
func (l *layer) rank(view *cluster.View, now time.Duration) int {
	rank := unpinned
	for _, peer := range view.Peers {
		if lost := !peer.Alive && peer.Since != 0; lost && now > peer.Since+lostPinAge {
			continue
		}
		pins := peer.Status.Pins
		i, _ := slices.BinarySearchFunc(pins, cluster.PinOf(l.start), func(p cluster.Pin, second int64) int { return cmp.Compare(p.Second, second) })
		for ; i < len(pins) && pins[i].Second <= cluster.PinOf(l.end); i++ {
			rank = min(rank, pins[i].Rank)
		}
	}
	return rank
}
