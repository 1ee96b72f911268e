package store

import (
	"maps"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/staged"
)

// linkFilter is a Bloom filter of a link's keys. Without one, each read of its tables decodes a piece until the link has been moved.
// A nil one may have any key.
type linkFilter []uint64

func newLinkFilter(hashes []uint64) linkFilter {
	const keysPerWord = 3
	f := make(linkFilter, 1+len(hashes)/keysPerWord)
	for _, hash := range hashes {
		word, bits := f.place(hash)
		*word |= bits
	}
	return f
}

func (f linkFilter) place(hash uint64) (word *uint64, bits uint64) {
	return &f[hash>>32*uint64(len(f))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f linkFilter) mayHave(key keys.Key) bool {
	if f == nil {
		return true
	}
	word, bits := f.place(key.StableHash())
	return *word&bits == bits
}

// maxStageHashes bounds the hashes of all open stages.
const maxStageHashes = 4 << 20

// stageHashes gathers the keys of open stages for their filters. A stage gets one only if all its pieces have come in layers.
type stageHashes struct {
	// All pieces above since, unless that is 0, have come so. The store has had just the buckets in held meanwhile, and all of them whole.
	since clock.Timestamp
	held  keys.Set
	open  map[staged.ID][]uint64
	// writes is reused from one piece to the next.
	writes []keys.Write
}

// note is given each piece of a layer.
func (h *stageHashes) note(row recent.Row) {
	if h.since == 0 || staged.IsFragment(row.Key) {
		return
	}
	id := staged.IDOf(row.Key)
	if id.After() < h.since {
		return
	}
	writes, err := staged.Piece(row.Value).AppendAll(h.writes[:0])
	if err != nil {
		*h = stageHashes{}
		return
	}
	hashes := h.open[id]
	for i := range writes {
		hashes = append(hashes, writes[i].Key.StableHash())
	}
	clear(writes)
	h.open[id], h.writes = hashes, writes
}

// endLayer returns the filter of the layer's link, or nil.
func (h *stageHashes) endLayer(l *layer, p *checkpoint) (filter linkFilter) {
	steady := l.held == h.held && l.held.Without(p.complete).Empty()
	if l.link != nil && steady && h.open[l.link.ID] != nil {
		filter = newLinkFilter(h.open[l.link.ID])
		delete(h.open, l.link.ID)
	}
	gathered := 0
	maps.DeleteFunc(h.open, func(id staged.ID, hashes []uint64) bool {
		gathered += len(hashes)
		return id.Epoch() < p.epoch || slices.Contains(l.abandoned, id)
	})
	if h.since == 0 || !steady || gathered > maxStageHashes {
		*h = stageHashes{since: l.end, held: l.held, open: map[staged.ID][]uint64{}}
	}
	return filter
}
