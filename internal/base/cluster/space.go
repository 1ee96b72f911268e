package cluster

import (
	"cmp"
	"maps"
	"slices"

	"tidewater/internal/base/wire"
)

// SpaceLevel says how close a disk is to full.
type SpaceLevel uint8

const (
	// SpaceAmple is also what a node reports that cannot tell.
	SpaceAmple SpaceLevel = iota
	// SpaceLow means that roles have shares of what is left above the reserve.
	SpaceLow
	// SpaceCritical means that half of the reserve is gone. Even updates take room, until old versions are compacted away.
	SpaceCritical
	// SpaceGone means that next to nothing is left.
	SpaceGone
)

// Space describes a node's disk. The zero value is for one with room.
type Space struct {
	Level SpaceLevel
	// Spare is how many bytes are free beyond the reserve, or 0.
	Spare int64
	// Reserve is how many are kept for what may still be written once nothing is spare.
	Reserve int64
	// Rows says that the node's own store takes most of the disk.
	Rows bool
	// Left is how much of the reserve is free. It is 0 until the cluster has format 10.
	Left int64
}

// storeSlack is the part of a full reserve that is for what is on its way to the disk, or being compacted, when rows are first refused.
const storeSlack = 1 << 30

// The compactions of a large store are larger, and may rewrite one part in compactedPart of it before they free anything.
const compactedPart = 32

// leastReserve is that of a disk with an empty store.
func leastReserve(total, history int64) int64 { return min(history+storeSlack, total/4) }

// ampleFree returns how many bytes must be free for SpaceAmple.
func ampleFree(total, stored, history int64) int64 {
	return leastReserve(total, history)*3/2 + stored/15
}

// ReserveOf returns the reserve of a disk that has a store of some size, and logs that may grow to history bytes.
func ReserveOf(total, stored, history int64) int64 {
	return min(leastReserve(total, history)+stored/compactedPart, total/4)
}

// divide returns all of a disk's Space but the level.
func divide(total, free, stored, history int64) Space {
	reserve := ReserveOf(total, stored, history)
	return Space{Spare: max(free-reserve, 0), Reserve: reserve, Rows: stored > total/2, Left: min(free, reserve)}
}

// leastDisk is smaller than any on which a node can run. The simulator's Room is, so that logs are trimmed early.
const leastDisk = 1 << 20

// unmeasured limits nothing.
var unmeasured = Space{Spare: 1 << 60}

// SpaceOf returns a node's Space, with its figures even if it is ample.
func (v *View) SpaceOf(peer *Peer) Space {
	room := &peer.Status.Room
	switch {
	case peer.Status.Space.Level != SpaceAmple:
		return peer.Status.Space
	case room.Total < leastDisk:
		return unmeasured
	}
	history := int64(v.Settings().HistoryMiB) << 20
	return divide(room.Total, room.Free+ampleFree(room.Total, room.Stored, history), room.Stored, history)
}

// MeasureSpace judges a disk that has a store of some size, and logs that may grow to history bytes.
func MeasureSpace(total, free, stored, history int64) Space {
	space := divide(total, free, stored, history)
	switch reserve := space.Reserve; {
	case free >= ampleFree(total, stored, history):
		return Space{}
	case free >= reserve/2:
		space.Level = SpaceLow
	case free >= reserve/16:
		space.Level = SpaceCritical
	default:
		space.Level = SpaceGone
	}
	return space
}

// Everybody's updates are refused once half of the reserve is gone. A small disk has less than a full one, so what may
// take it is measured in parts of it.

// RoomForLogs returns how many bytes of logs the disk can keep, of the history bytes that are asked for.
func (s *Space) RoomForLogs(history int64) int64 {
	if s.Level == SpaceAmple || s.Spare > 0 {
		return history
	}
	return min(history, max(s.Reserve-storeSlack, s.Reserve/8))
}

// RoomForUpdates returns how much of the reserve one role's old versions may take.
func (s *Space) RoomForUpdates() int64 { return s.Reserve / 8 }

// RoomForTombstones returns how much of the reserve's second half deleted keys may take at a time. Three such lots can be there at once.
func (s *Space) RoomForTombstones() int64 { return s.Reserve / 16 }

// RoomForWork returns how much commits and scratch files may take while they are under way. They may borrow from the reserve,
// or no rows could be deleted in bulk once nothing is spare.
func (s *Space) RoomForWork() int64 {
	if s.Level >= SpaceCritical {
		return s.Reserve / 32
	}
	return s.Spare + s.Reserve/4
}

// The last of lastPart parts of the reserve is for a DROP, and for the compaction that follows it.
const lastPart = 8

// HasRoomForChores reports whether a store may go on with work that can wait: to copy rows, or to move those of a large commit.
// It is for a node's own disk.
func (s *Space) HasRoomForChores() bool {
	return s.Level < SpaceCritical || s.Left >= s.Reserve/lastPart
}

// MoreForDeletions returns what deletions that free room may take beyond RoomForWork.
func (s *Space) MoreForDeletions() int64 {
	return max(s.beforeLastPart()-s.RoomForWork(), 0)
}

// beforeLastPart returns how much is free beside the reserve's last part.
func (s *Space) beforeLastPart() int64 { return max(s.Spare+s.Left-s.Reserve/lastPart, 0) }

// leastLeft returns Left, or what the rest of a report of format 9 implies of it.
func (s *Space) leastLeft() int64 {
	switch {
	case s.Spare > 0:
		return s.Reserve
	case s.Level == SpaceLow:
		return max(s.Left, s.Reserve/2)
	}
	return s.Left
}

// Fields implements wire.Value.
func (s *Space) Fields(c *wire.Codec) {
	wire.Int(c, &s.Level)
	wire.Int(c, &s.Spare)
	wire.Int(c, &s.Reserve)
	wire.Bool(c, &s.Rows)
	if c.Since(wire.Format10) {
		wire.Int(c, &s.Left)
	}
}

// Shortage is the Space that limits what the cluster takes, and whose it is.
type Shortage struct {
	Space
	Node NodeID
}

// compareShortages puts the milder first.
func compareShortages(a, b Shortage) int {
	return cmp.Or(cmp.Compare(a.Level, b.Level), cmp.Compare(b.Spare, a.Spare), cmp.Compare(b.Node, a.Node))
}

// Shortage returns the disk by which new rows are limited. Its level is SpaceAmple if there is none.
func (v *View) Shortage() Shortage {
	if disk := v.Tightest(); disk.Level != SpaceAmple {
		return disk
	}
	return Shortage{}
}

// Tightest returns the disk that limits the cluster, or would be the first to.
//
// A disk that rows have filled counts by itself: if its node dropped out, others would be given its rows, and fill in turn.
// One that something else has filled is a fault like any other, which the cluster can do without, and so is one that has
// a damaged store and its replacement. It counts only if fewer than two sites are better off, and once it is full,
// and so has lost its roles, only if fewer than two have any other.
func (v *View) Tightest() Shortage {
	counted, sites := []Shortage{{Space: unmeasured}}, map[Site]Shortage{}
	var full []Shortage
	for i := range v.Peers {
		peer := &v.Peers[i]
		if !peer.Alive {
			continue
		}
		disk := Shortage{v.SpaceOf(peer), peer.Node}
		disk.Left = disk.leastLeft()
		if disk.Rows && !peer.Status.Store.Damaged {
			counted = append(counted, disk)
		}
		if disk.Level == SpaceGone {
			full = append(full, disk)
		} else if worst, known := sites[peer.Site]; !known || compareShortages(disk, worst) > 0 {
			sites[peer.Site] = disk
		}
	}
	if len(sites) >= 2 {
		counted = append(counted, slices.SortedFunc(maps.Values(sites), compareShortages)[1])
	} else {
		counted = append(counted, full...)
	}
	return slices.MaxFunc(counted, compareShortages)
}
