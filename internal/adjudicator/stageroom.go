package adjudicator

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/staged"
)

// A large commit takes room three times: in the log, as pieces in the stores, and as rows once it is linked. By then it cannot be
// refused. Only the adjudicator sees the stages of all gateways, so it reserves that room before it takes each piece.

// A row takes about rowOverhead bytes more in a store than in a piece. A deleted one also has its key in a queue, with queueOverhead.
const rowOverhead, queueOverhead = 12, 16

// roomOf returns what some pieces take on a disk at once, and what they will add when they are linked.
func (ss *stages) roomOf(pieces []keys.Write) (atOnce, linked int64) {
	for i := range pieces {
		size := int64(len(pieces[i].Key) + len(pieces[i].Value))
		if atOnce, linked = atOnce+2*size, linked+size; staged.IsFragment(pieces[i].Key) {
			continue
		}
		for _, w := range ss.decode(&pieces[i]) {
			if linked += rowOverhead; w.Op == keys.Delete {
				linked += int64(len(w.Key) + queueOverhead)
			}
		}
	}
	return atOnce, linked
}

func (t *term) reportedRoom() int64 {
	disk := t.board.View.Load().Tightest()
	return disk.RoomForWork()
}

func (t *term) hasRoomFor(pieces []keys.Write) bool {
	atOnce, linked := t.stages.roomOf(pieces)
	return atOnce+linked <= t.disks.Left(t.reportedRoom(), t.env.Now())
}

// takeRoom follows the commit of some pieces.
func (t *term) takeRoom(s *stage, pieces []keys.Write) {
	atOnce, linked := t.stages.roomOf(pieces)
	t.disks.Hold(atOnce + linked)
	t.disks.Release(atOnce, atOnce, t.reportedRoom(), t.env.Now())
	s.room += linked
}

// releaseRoom follows the end of a stage.
func (t *term) releaseRoom(s *stage, linked bool) {
	written := int64(0)
	if linked {
		written = s.room
	}
	t.disks.Release(s.room, written, t.reportedRoom(), t.env.Now())
}
