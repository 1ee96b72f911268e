package cluster

import (
	"slices"
	"sync"
	"time"
)

// What has been committed shows in the disks' reports within reportedAfter, and the time that it takes at leastWriteRate bytes a second.
const reportedAfter, leastWriteRate = 2 * time.Second, 16 << 20

// Ledger counts the room that has been promised to work in flight, and that no report of a disk shows yet. It is safe for concurrent use.
type Ledger struct {
	mu sync.Mutex
	// held has been reserved and not released.
	held int64
	// landing has what was written lately, oldest first.
	landing []landing
}

type landing struct {
	// left is the room that a report will give once it has this write and those before. So none counts twice, whatever the reports show already.
	left  int64
	until time.Duration
}

// Reserve takes so many bytes, if that leaves spared of the room that is reported.
func (l *Ledger) Reserve(bytes, spared, reported int64, now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held+bytes+spared > l.room(reported, now) {
		return false
	}
	l.held += bytes
	return true
}

// Left returns how many bytes could be reserved.
func (l *Ledger) Left(reported int64, now time.Duration) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.room(reported, now) - l.held
}

// Hold is Reserve for one who has asked Left, and can no longer be refused.
func (l *Ledger) Hold(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.held += bytes
}

// HoldWithin takes so many bytes whatever the room, if all that is held then stays within a limit, or nothing else is held.
func (l *Ledger) HoldWithin(bytes, limit int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held > 0 && l.held+bytes > limit {
		return false
	}
	l.held += bytes
	return true
}

// Held returns how many bytes have been reserved and not released.
func (l *Ledger) Held() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.held
}

// Release ends a reservation. The bytes that have been written count until the reports must show them.
func (l *Ledger) Release(bytes, written, reported int64, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held -= bytes; l.held < 0 {
		panic("cluster: more room was released than reserved")
	}
	if written == 0 {
		return
	}
	l.forgetReported(now)
	for i := range l.landing {
		l.landing[i].left -= written
	}
	const step = reportedAfter / 8 // It bounds the list.
	next := landing{reported - written, (now + reportedAfter + time.Duration(written/leastWriteRate)*time.Second).Truncate(step)}
	if last := len(l.landing) - 1; last >= 0 && l.landing[last].until == next.until {
		l.landing[last].left = min(l.landing[last].left, next.left)
	} else {
		l.landing = append(l.landing, next)
	}
}

func (l *Ledger) forgetReported(now time.Duration) {
	l.landing = slices.DeleteFunc(l.landing, func(w landing) bool { return w.until <= now })
}

func (l *Ledger) room(reported int64, now time.Duration) int64 {
	l.forgetReported(now)
	for _, w := range l.landing {
		reported = min(reported, w.left)
	}
	return reported
}

// ReserveForChore takes room on the node's own disk for bytes that are about to be written, and can wait if there is none.
// The reservation ends by itself, once the reports must show them.
func (b *Board) ReserveForChore(bytes int64, now time.Duration) bool {
	room := b.roomForChores()
	reserved := b.ownDisk.Reserve(bytes, 0, room, now)
	if reserved {
		b.ownDisk.Release(bytes, bytes, room, now)
	}
	return reserved
}

// NoteWritten keeps chores out of the room that more urgent work has just taken of the node's own disk.
func (b *Board) NoteWritten(bytes int64, now time.Duration) {
	b.ownDisk.Release(0, bytes, b.roomForChores(), now)
}

func (b *Board) roomForChores() int64 {
	switch space, room := b.Space.Load(), b.Room.Load(); {
	case space.Level != SpaceAmple:
		return space.beforeLastPart()
	case room.Total < leastDisk:
		return unmeasured.Spare
	default:
		return room.Free + leastReserve(room.Total, 0)
	}
}
