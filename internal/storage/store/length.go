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
	// A long layer has longLayer times the age or the bytes. One of less than busyBytes would gain next to nothing by that.
	longLayer, busyBytes = 3, 1 << 20
)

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

// length returns how many times the usual age and bytes the layer may have.
func (l *layer) length() int {
	if l.long {
		return longLayer
	}
	return 1
}
