package store

import (
	"time"

	"tidewater/internal/base/cluster"
)

// A row is merged once more each time that the store is eight times as large as a layer. So a busy store's layers are
// longer, unless somebody would pay for that. This only schedules. See journal/cost-of-the-stores.md.
const (
	layerAge     = time.Second
	idleLayerAge = 10 * time.Second
	layerBytes   = 16 << 20
	// A long layer has from leastLong to mostLong times the age or the bytes, by chance, or all stores would write theirs at the same moment.
	leastLong, mostLong = 2.5, 3.5
	// One of less than busyBytes would gain next to nothing by that.
	busyBytes = 1 << 20
)

// reviewLength sets that of the open layer.
func (s *Store) reviewLength(view *cluster.View) {
	if l := s.open(); !s.mayBeLong(view) {
		l.longer = 0
	} else if l.longer == 0 {
		l.longer = leastLong - 1 + (mostLong-leastLong)*s.env.Rand().Float64()
	}
}

// mayBeLong reports whether the open layer may go on beyond the usual length.
func (s *Store) mayBeLong(view *cluster.View) bool {
	l := s.open()
	switch {
	case l.writes.Size() < busyBytes, l.writes.burdensScans():
		return false
	case s.keepsForPins: // Each pinned snapshot keeps a whole layer.
		return false
	case l.staged, len(l.dropped) > 0, s.written.links() > 0, s.wantsRoom(view), s.condition != sound: // Work waits for its end.
		return false
	}
	return true
}

func (l *layer) mostAge() time.Duration { return time.Duration((1 + l.longer) * float64(layerAge)) }
func (l *layer) mostBytes() int         { return int((1 + l.longer) * layerBytes) }
