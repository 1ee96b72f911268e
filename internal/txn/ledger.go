package txn

import (
	"fmt"
	"math"
	"sync/atomic"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
)

// The disks' reports are late, so work reserves its room before it takes it. A request that goes whole does that here, from
// the node's part of the room or by a loan (loans.go). The adjudicator does it for pieces. See journal/reserving-room.md.
const (
	// Requests of under ledgerBytes reserve no room. The reserve takes up as many as can be under way between two reports of a disk.
	ledgerBytes = 4 << 10
	// Nor do calls, while the node's part is vastRoom. All its connections together cannot have that much in them.
	vastRoom = 1 << 30
	// Requests of under loneBytes may overdraw the node's part by as much, or one at a time. So rows can always be deleted in batches.
	loneBytes = 1 << 20
	// Deletions that free room may overdraw it by at least leastOverdraft.
	leastOverdraft = 4 << 20
	// A request waits roomWait for others to give room back, and a deletion that frees room for as long as it can.
	roomWait, deletionWait = waitTimeout / 2, waitTimeout - 2*leastStep
)

// ledger has the room on the disks that a node's work in flight has reserved. It is safe for concurrent use.
type ledger struct {
	// disks has the requests, and overdrawn those of them for which the node's part had no room.
	disks, overdrawn cluster.Ledger
	scratchBytes     atomic.Int64
	// workRoom is nil until there is a view.
	workRoom atomic.Pointer[workRoom]
}

// workRoom is what this node's work in flight may take: its requests on the tightest disk, and its scratch files on its own.
type workRoom struct {
	tightest                              cluster.Shortage
	forRequests, forDeletions, forScratch int64
}

func roomIn(view *cluster.View, self cluster.NodeID) *workRoom {
	disk, nodes := view.Tightest(), int64(max(len(view.Peers), 1))
	room := &workRoom{disk, disk.RoomForWork() / nodes, max(disk.MoreForDeletions()/nodes, leastOverdraft), math.MaxInt64}
	for i := range view.Peers {
		if own := view.SpaceOf(&view.Peers[i]); view.Peers[i].Node == self {
			room.forScratch = min(own.RoomForWork()+own.MoreForDeletions()/2, own.Spare+freeScratch)
		}
	}
	return room
}

// diskClaim is what a submission knows of its room.
type diskClaim struct {
	// reservedDisk is what it has in the ledger, and overdraws says that it has that beyond the node's part.
	reservedDisk int64
	overdraws    bool
	// announced is what its pieces tell the adjudicator.
	announced adjudicator.Announcement
}

// mustReserve reports whether a request of some size needs reserveDisk, and so a goroutine of its own.
func (l *ledger) mustReserve(size int) bool {
	if size < ledgerBytes {
		return false
	}
	room := l.workRoom.Load()
	return room != nil && room.forRequests < vastRoom
}

// onlyFrees reports whether the attempt stores nothing, and deletes rows that take much more room than their keys will.
func (a *attempt) onlyFrees() (bool, error) {
	if a.storedBytes() > 0 {
		return false, nil
	}
	return a.frees(tombstoneMargin * a.tombstones())
}

// announce works out the room of a request that is about to be set aside for a stage.
func (s *session) announce(call *submitCall) (err error) {
	room := s.g.workRoom.Load()
	if room == nil || s.log == nil || s.g.board.Format() < wire.Format10 {
		return nil
	}
	rows := s.storedBytes() + s.tombstones()/2
	pieces := max(rows-rowOverhead*int64(s.spilled+s.writes), 0) + s.journalBytes
	if call.announced.Room = rows + 2*pieces; room.tightest.Level != cluster.SpaceAmple || call.announced.Room > room.forRequests {
		call.announced.Frees, err = s.onlyFrees()
	}
	return err
}

// reserveDisk takes room for a request that is sent whole, in the log and in the stores. It waits while others have that room.
func (s *session) reserveDisk(call *submitCall) error {
	size := s.sizeOf(call)
	if s.g.workRoom.Load() == nil || size < ledgerBytes || call.stagesSince != 0 {
		return nil
	}
	need := diskNeed{bytes: s.storedBytes() + s.tombstones(), large: size >= loneBytes}
	if need.bytes == 0 {
		return nil // A DROP must pass, however large the catalog is.
	}
	if need.bytes += int64(size); s.g.tryReserve(&call.diskClaim, need) {
		return nil
	}
	var err error
	patience := roomWait
	if need.frees, err = s.onlyFrees(); need.frees {
		patience = deletionWait
	}
	for ; err == nil && !s.g.tryReserve(&call.diskClaim, need); err = s.sleepForRoom(sweepEvery) {
		disk := &s.g.workRoom.Load().tightest
		if s.waited > patience || need.large && need.bytes > lendable(disk)+need.extra(disk) {
			return pgerr.New(pgerr.Overloaded, "the disk of node %s has no room just now for the %d KiB that this transaction needs; "+
				"write or delete fewer rows at a time, drop tables or add disk space", disk.Node, need.bytes>>10)
		}
		if need.large && s.g.board.Format() >= wire.Format10 {
			if lent, err := s.borrowDisk(need); lent || err != nil {
				return err
			}
		}
	}
	return err
}

// diskNeed is the room that a request takes. large says that it has loneBytes, and frees is as from onlyFrees.
type diskNeed struct {
	bytes        int64
	large, frees bool
}

// extra returns what the request may take of a disk beyond the room for work.
func (n diskNeed) extra(disk *cluster.Shortage) int64 {
	if n.frees {
		return disk.MoreForDeletions()
	}
	return 0
}

// tryReserve reports whether the node could give a request its room without asking anyone.
func (g *Gateway) tryReserve(claim *diskClaim, need diskNeed) bool {
	room, hasLoans := g.workRoom.Load(), g.board.Format() >= wire.Format10
	spared, overdraft := int64(0), int64(loneBytes)
	if need.large && hasLoans {
		spared = room.forRequests - room.forRequests/unlentPart
	}
	if need.frees {
		overdraft = room.forDeletions
	}
	// Until there are loans, each site may be sending such a request.
	const sites = 3
	mayOverdraw := !need.large || !hasLoans && need.bytes <= (room.tightest.RoomForWork()+need.extra(&room.tightest))/sites
	switch {
	case g.disks.Reserve(need.bytes, spared, room.forRequests, g.env.Now()):
	case mayOverdraw && g.overdrawn.HoldWithin(need.bytes, overdraft):
		g.disks.Hold(need.bytes)
		claim.overdraws = true
	default:
		return false
	}
	claim.reservedDisk = need.bytes
	return true
}

// settleDisk follows the end of a request.
func (s *session) settleDisk(call *submitCall, mayHaveCommitted bool) {
	written := call.reservedDisk
	if !mayHaveCommitted {
		if written = 0; call.paid > 0 {
			s.g.diskShares.giveBack(s.opts.Role, call.paid)
		}
	}
	if call.reservedDisk > 0 {
		s.g.disks.Release(call.reservedDisk, written, s.g.workRoom.Load().forRequests, s.g.env.Now())
	}
	if call.overdraws {
		s.g.overdrawn.Release(call.reservedDisk, 0, 0, 0)
	}
	call.diskClaim = diskClaim{}
}

// Balance returns an error if memory or disk is reserved. None may be once all transactions have ended.
func (g *Gateway) Balance() error {
	if memory, disk := g.Reserved(); memory != 0 || disk != 0 {
		return fmt.Errorf("transactions have left %d bytes of memory reserved, and %d of the disks", memory, disk)
	}
	return nil
}

// Reserved returns the bytes that work in flight has reserved. Any goroutine may call it.
func (g *Gateway) Reserved() (memory, disk int64) {
	return int64(g.memory.Used() + g.bulk.Used()), max(g.disks.Held(), g.overdrawn.Held()) + g.scratchBytes.Load()
}
