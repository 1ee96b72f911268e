package txn

import (
	"slices"
	"sync"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
)

// No role has a share while the disks have room. Once they are short of it (cluster.View.Shortage), a role may write at each node
// only that node's part of what is still spare. So one that writes at all nodes gets half, the next role half of the rest, and
// nobody the reserve. A role that has had its share may still commit what takes no more room than it frees.
//
// But that is freed only once no snapshot holds the old versions. So such writes have a share too, which is renewed after MaxAge.
const (
	// rowOverhead is about what a store takes for a key beside the key and its value.
	rowOverhead = 32
	// A rerun is not seen by the gateway, so it may write only rerunGrowth times what the first attempt did.
	rerunGrowth = 2
	// oldRowsAtOnce is how many replaced rows are fetched together, to learn what they free.
	oldRowsAtOnce = 1024
	// leastReplaced is a role's share of replaced rows when next to nothing is spare, if the reserve has room for that.
	leastReplaced = 32 << 20
	// A deletion surely frees room if its rows are tombstoneMargin times as large as what they leave, since a store compresses them.
	tombstoneMargin = 2
)

// diskShares is safe for concurrent use.
type diskShares struct {
	mu sync.Mutex
	// written has the bytes of each role since the last reset.
	written map[string]int64
}

// take counts bytes against a role, unless they would take it beyond its share.
func (d *diskShares) take(role string, bytes, share int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.written[role]+bytes > share {
		return false
	}
	if d.written == nil {
		d.written = map[string]int64{}
	}
	d.written[role] += bytes
	return true
}

func (d *diskShares) giveBack(role string, bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.written[role] > bytes {
		d.written[role] -= bytes
	} else {
		delete(d.written, role)
	}
}

func (d *diskShares) reset() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.written = nil
}

// watchDisks takes up the view's shortage, for sessions to see.
func (g *Gateway) watchDisks(view *cluster.View) {
	room := roomIn(view, g.board.Self.Node)
	g.workRoom.Store(room)
	shortage, nodes := room.tightest, int64(max(len(view.Peers), 1))
	if shortage.Level == cluster.SpaceAmple {
		if g.shortage.Swap(nil) != nil {
			g.diskShares.reset()
			g.nameShares.reset()
			g.replacedShares.reset()
			g.tombstoneShares.reset()
			g.env.Logger().Info("the disks have room again, and rows are no longer limited")
		}
		return
	}
	if g.renewReplaced.Due(g.env.Now(), MaxAge) {
		g.replacedShares.reset()
		g.tombstoneShares.reset()
	}
	share := shortage.Spare / nodes
	replacedShare := max(share, min(leastReplaced, shortage.RoomForUpdates()/nodes))
	if g.shortage.Swap(&diskShortage{shortage, share, replacedShare, shortage.RoomForTombstones() / nodes}) == nil {
		g.env.Logger().Warn("a disk is nearly full, so new rows are limited", "disk", shortage.Node, "spare_mib", shortage.Spare>>20)
	}
}

// diskShortage is a cluster.Shortage, and what one role may write and replace at this node while it lasts.
// tombstoneShare is for all roles together.
type diskShortage struct {
	cluster.Shortage
	share, replacedShare, tombstoneShare int64
}

// storedBytes returns the room that the attempt's new rows and versions take in a store, whatever they replace, and its name
// with them. The database's own keys have bounds of their own.
func (a *attempt) storedBytes() int64 {
	rows, name := a.spilledBytes, int64(0)
	for i := range a.rows {
		switch r := &a.rows[i]; {
		case r.op == 0 || r.op == keys.Delete:
		case r.Key.Table() >= keys.FirstUserTable:
			rows += storedSize(r.Key, r.written)
		case r.Key.Table() == keys.NameTable:
			name += storedSize(r.Key, r.written)
		}
	}
	if rows == 0 {
		return 0
	}
	return rows + name
}

func storedSize(key keys.Key, value []byte) int64 { return int64(len(key) + len(value) + rowOverhead) }

// tombstones returns the room that the attempt's deletions take in a store.
func (a *attempt) tombstones() int64 {
	bytes := a.tombstoneBytes
	for i := range a.rows {
		if r := &a.rows[i]; r.op == keys.Delete && r.Key.Table() >= keys.FirstUserTable {
			bytes += 2 * storedSize(r.Key, nil)
		}
	}
	return bytes
}

func freedSize(old recent.Row) int64 {
	if old.Value == nil {
		return 0
	}
	return storedSize(old.Key, old.Value)
}

// takeDisk reports whether the role's share has room for so many bytes, which then count against it.
func (s *session) takeDisk(shortage *diskShortage, bytes int64) bool {
	if s.opts.Bulk {
		return bytes <= shortage.Spare
	}
	return s.g.diskShares.take(s.opts.Role, bytes, shortage.share)
}

// rerunLimit returns how many bytes a rerun of the attempt may store, and false if that is not limited.
func (s *session) rerunLimit() (bytes int64, limited bool) {
	shortage := s.g.shortage.Load()
	if shortage == nil {
		return 0, false
	}
	if bytes = rerunGrowth * s.storedBytes(); !s.takeDisk(shortage, bytes) {
		return 0, true
	}
	s.g.diskShares.giveBack(s.opts.Role, bytes) // It is only asking.
	return bytes, true
}

// payForDisk accounts for the rows of a transaction that is about to be submitted. It returns what it has
// counted against the role, which is to be given back if the attempt is aborted.
func (s *session) payForDisk(mayBeRerun bool) (paid int64, err error) {
	shortage := s.g.shortage.Load()
	if shortage == nil {
		return 0, nil
	}
	stored := s.storedBytes()
	if err := s.payForTombstones(shortage); err != nil {
		return 0, err
	}
	if stored == 0 {
		return 0, s.payForRoomOfNames(shortage)
	}
	if mayBeRerun && s.takeDisk(shortage, rerunGrowth*stored) {
		return rerunGrowth * stored, nil
	}
	if s.takeDisk(shortage, stored) {
		return stored, nil
	}
	if shortage.Level == cluster.SpaceLow {
		switch frees, err := s.frees(stored); {
		case err != nil:
			return 0, err
		case frees:
			return 0, s.payForReplacing(shortage, stored)
		}
	}
	if shortage.Spare == 0 {
		return 0, pgerr.New(pgerr.Overloaded, "the disk of node %s is full but for its reserve, so no more rows are taken; "+
			"delete rows, drop tables or add disk space", shortage.Node)
	}
	return 0, pgerr.New(pgerr.Overloaded, "the disk of node %s is nearly full, and this transaction would take role %q beyond its share of the %d MiB "+
		"that are left; delete rows, drop tables or add disk space", shortage.Node, s.opts.Role, shortage.Spare>>20)
}

// payForRoomOfNames accounts for an attempt that writes no row. Clients must still learn their outcomes while rows are refused, so each
// role has a little of the reserve for bare names. That is not renewed while the shortage lasts, since names stay for a day.
func (s *session) payForRoomOfNames(shortage *diskShortage) error {
	if s.opts.Bulk || s.writesTables() || s.writesSchema() { // A DROP or a DELETE must pass, with or without a name.
		return nil
	}
	var bytes int64
	for i := range s.rows {
		if r := &s.rows[i]; r.Key.Table() == keys.NameTable && r.op != 0 && r.op != keys.Delete {
			bytes += storedSize(r.Key, r.written)
		}
	}
	share := shortage.tombstoneShare / 4
	if bytes == 0 || s.takeDisk(shortage, bytes) || s.g.nameShares.take(s.opts.Role, bytes, share) {
		return nil
	}
	return pgerr.New(pgerr.Overloaded, "the disk of node %s is nearly full, and role %q has had its %d KiB of the reserve for names that come with no write to a table; "+
		"delete rows, drop tables or add disk space", shortage.Node, s.opts.Role, share>>10)
}

// payForReplacing accounts for rows that take the place of as many bytes.
func (s *session) payForReplacing(shortage *diskShortage, bytes int64) error {
	share := shortage.replacedShare
	if s.opts.Bulk || s.g.replacedShares.take(s.opts.Role, bytes, share) {
		return nil
	}
	return pgerr.New(pgerr.Overloaded, "the disk of node %s is nearly full, and this transaction would take role %q beyond the %d KiB that it may "+
		"update here in %v; retry later, delete rows, drop tables or add disk space", shortage.Node, s.opts.Role, share>>10, MaxAge)
}

// payForTombstones accounts for deletions once half of the reserve is gone. A deleted row leaves its key in a store, twice, for
// ten minutes. So narrow rows take more room when they are deleted, and could fill the disk until not even a DROP commits.
func (s *session) payForTombstones(shortage *diskShortage) error {
	if shortage.Level < cluster.SpaceCritical {
		return nil
	}
	bytes := s.tombstones()
	if frees, err := s.frees(tombstoneMargin * bytes); frees || err != nil {
		return err
	}
	if s.g.tombstoneShares.take("", bytes, shortage.tombstoneShare) {
		return nil
	}
	return pgerr.New(pgerr.Overloaded, "the disk of node %s is almost full, and these rows are so narrow that deleting them takes more room for ten minutes; "+
		"delete fewer of them in each %v, truncate or drop tables, or add disk space", shortage.Node, MaxAge)
}

// frees reports whether the rows that the attempt replaces or deletes come to at least so many bytes.
func (a *attempt) frees(bytes int64) (bool, error) {
	var unknown []recent.Row
	for i := range a.rows {
		switch r := &a.rows[i]; {
		case r.op == 0 || r.op == keys.Insert || r.Key.Table() < keys.FirstUserTable:
		case r.fetched:
			bytes -= freedSize(r.Row)
		default:
			unknown = append(unknown, recent.Row{Key: r.Key})
		}
	}
	fetch := func() error {
		for batch := range slices.Chunk(unknown, oldRowsAtOnce) {
			if bytes <= 0 {
				return errTooMuch
			}
			if err := a.fillWithin(batch, int(bytes)); err != nil {
				return err
			}
			for _, old := range batch {
				bytes -= freedSize(old)
			}
			clear(batch)
		}
		unknown = unknown[:0]
		return nil
	}
	var err error
	for _, table := range a.overflowedTables() {
		if err != nil || a.tables[table].replaced == 0 {
			continue
		}
		err = a.eachOverflowed(table, func(w keys.Write, _ bool) error {
			if w.Op == keys.Update || w.Op == keys.Delete {
				unknown = append(unknown, recent.Row{Key: w.Key})
			}
			if len(unknown) < oldRowsAtOnce {
				return nil
			}
			return fetch()
		})
	}
	if err == nil {
		err = fetch()
	}
	if err == errTooMuch {
		return true, nil
	}
	return bytes <= 0 && err == nil, err
}
