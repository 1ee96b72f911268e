package cluster

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// Room is what a disk can give to things that the cluster could do without: second copies of rows, and logs that
// only spare an absent store a copy. The zero value is for a disk that has not been measured.
type Room struct {
	// Stored is the size of the node's store, and Free how many bytes can be added before the disk's Space is low.
	Stored, Free int64
	// Total is the size of the disk.
	Total int64
}

// MeasureRoom takes the arguments of MeasureSpace.
func MeasureRoom(total, free, stored, history int64) Room {
	return Room{Stored: stored, Free: max(free-ampleFree(total, stored, history), 0), Total: total}
}

// Logs that are kept for a replay take one part in replayPart of a disk at most, and leave as much Free.
const replayPart = 10

// ForReplay returns how large logs of some size may become for the sake of stores that are behind. It goes by what is
// free, so the logs shrink again if rows, or other nodes on the same disk, need the room.
func (r *Room) ForReplay(logs int64) int64 {
	part := r.Total / replayPart
	return max(min(part, logs+r.Free-part), 0)
}

// ForReaders is ForReplay for slots and the archive. A store that has missed some logs can still copy its rows, but a reader
// would have a gap. So its logs leave free only what may be written before the next trimming.
func (r *Room) ForReaders(logs int64) int64 {
	part := r.Total / replayPart
	return max(min(part, logs+r.Free-part/replayPart), 0)
}

// Fields implements wire.Value.
func (r *Room) Fields(c *wire.Codec) {
	wire.Int(c, &r.Stored)
	wire.Int(c, &r.Free)
	wire.Int(c, &r.Total)
}

// BucketBytes estimates the room that a bucket takes. It goes by the leanest store, since others may
// have parts of buckets that they are copying, or have given up.
func (v *View) BucketBytes() (least int64) {
	for i := range v.Peers {
		status := v.Peers[i].Status
		if buckets := int64(status.Store.Complete.Len()); v.Peers[i].Alive && status.Ready && buckets > 0 {
			if each := status.Room.Stored / buckets; least == 0 || each > 0 && each < least {
				least = each
			}
		}
	}
	return least
}

// NeededAfter returns the timestamp after which some member's store would replay the logs, if it started now. One that is out
// of reach counts as it was last heard, and one that has not been heard may need all. One that is behind trimmed is past helping.
func (v *View) NeededAfter(trimmed clock.Timestamp) clock.Timestamp {
	needed := Never
	for i := range v.Epoch.Members {
		member := &v.Epoch.Members[i]
		if store := &v.Peer(member.ID).Status.Store; !member.Abandoned && !member.Leaving && store.Frontier >= trimmed {
			needed = min(needed, store.Flushed)
		}
	}
	return needed
}

// Doubled reports whether each bucket is given to two nodes of a site.
func (e *Epoch) Doubled(site Site) bool {
	var second keys.Set
	for i := range e.Members {
		if e.Members[i].Site == site {
			second = second.Union(e.Members[i].Second)
		}
	}
	return second == keys.All
}

// NearBuckets returns those that some node of this site has, and answers for.
func (v *View) NearBuckets() (near keys.Set) {
	for _, peer := range v.Peers {
		if peer.Site == v.Self().Site && peer.Alive && !peer.Quiet && !peer.Status.Closing {
			near = near.Union(peer.Status.Store.Complete)
		}
	}
	return near
}
