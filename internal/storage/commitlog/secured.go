package commitlog

import (
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// securedFile lies among the segments. It says how far stores in two sites have had every bucket on disk, which is why the logs
// may lack what lies below. A store that is further behind may then be rebuilt. That cannot be learned again while one of those sites is away.
//
// No commit rests on the file: without it, such a store waits. So a write that fails holds up no trimming, which a full disk needs.
const securedFile = "secured"

// secured is the file's contents. It says nothing about another history than its owner's.
type secured struct {
	format  wire.Format
	through clock.Timestamp
	owner   cluster.Owner
}

func (s *secured) Fields(c *wire.Codec) {
	wire.Stamp(c, &s.format)
	wire.Fixed(c, &s.through)
	s.owner.Fields(c)
}

// loadSecured takes a file that is damaged or unreadable for none.
func loadSecured(disk Disk) (s secured) {
	data, _ := readAt(disk.FS, disk.FS.PathJoin(disk.Dir, securedFile), 0, -1)
	if body, _, ok := nextRecord(data); !ok || wire.Decode(body, &s) != nil {
		return secured{}
	}
	return s
}

// saveSecured brings the file up to date, in the lane that removes segments, and so ahead of them. It spares a slow
// disk a queue of such writes, unless segments are about to go.
func (l *Logs) saveSecured(trims bool) {
	next := secured{l.epoch.ActiveFormat(), max(l.flushed, clock.Timestamp(l.board.EverSecured.Load())), l.disk.owner()}
	if l.secured.owner == next.owner {
		next.through = max(next.through, l.secured.through)
	}
	l.board.EverSecured.Store(int64(next.through))
	if next == l.secured || next.through == 0 || l.epoch.Number == 0 || l.savingSecured > 0 && !trims {
		return
	}
	l.secured = next
	l.savingSecured++
	disk := l.disk
	var err error
	l.env.Background(actor.LogTrims, func() {
		err = replaceFile(disk.impatient(), disk.FS.PathJoin(disk.Dir, securedFile), appendRecord(nil, wire.Append(nil, &next)))
	}, func() {
		if l.savingSecured--; err != nil {
			l.secured = secured{} // It is tried again.
		}
	})
}
