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

// Announcement is what a stage says of itself.
type Announcement struct {
	// Room is about what all of it will take on a disk, or 0.
	Room int64
	// Frees says that it only deletes, and frees more than it leaves.
	Frees bool
}

// admitsPieces reports whether the disks have room for some pieces of a stage, which is nil if they are its first. Stages that do not all
// fit would otherwise run out together, so none begins in room that others have announced. One that cannot fit keeps nobody out, and
// one that is alone is let in to try, since an announcement is an estimate.
func (t *term) admitsPieces(s *stage, x *txn) bool {
	disk := t.board.View.Load().Tightest()
	left := t.disks.Left(disk.RoomForWork(), t.env.Now())
	if t.stages.admitted = x.announced; x.announced.Frees {
		left += disk.MoreForDeletions()
	}
	if s == nil {
		unclaimed := left
		for _, other := range t.stages.open {
			if rest := max(other.announced-other.taken, 0); rest <= unclaimed && !other.spoiled {
				unclaimed -= rest
			}
		}
		if unclaimed < left && x.announced.Room > unclaimed {
			return false
		}
	}
	atOnce, linked := t.stages.roomOf(x.writes)
	return atOnce+linked <= left
}

// takeRoom follows the commit of some pieces.
func (t *term) takeRoom(s *stage, pieces []keys.Write) {
	atOnce, linked := t.stages.roomOf(pieces)
	t.disks.Hold(atOnce + linked)
	t.disks.Release(atOnce, atOnce, t.reportedRoom(), t.env.Now())
	s.room, s.taken, s.announced = s.room+linked, s.taken+atOnce+linked, t.stages.admitted.Room
}

// releaseRoom follows the end of a stage.
func (t *term) releaseRoom(s *stage, linked bool) {
	written := int64(0)
	if linked {
		written = s.room
	}
	t.disks.Release(s.room, written, t.reportedRoom(), t.env.Now())
}
