package commitlog

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

const (
	// bootsFile lies among the segments, so that it is lost with them. Trimming leaves it.
	bootsFile = "boots"
	// usedFile is empty, and is there only while segments are. If it is found alone, somebody has removed them.
	usedFile = "used"
	// A node that has started more often than maxBoots within one revision no longer speaks for the voter that it was.
	maxBoots = 1024
	// anyBoot stands for the processes that left segments and no list.
	anyBoot cluster.Boot = 0
)

// boots lists the processes that have kept their logs in a folder, oldest first. A folder without segments
// may have been emptied, or may have had nothing to keep, and only this tells which.
type boots []cluster.Boot

func (b *boots) Fields(c *wire.Codec) {
	wire.Each(c, (*[]cluster.Boot)(b), wire.Fixed[cluster.Boot])
}

// loadBoots takes a damaged list for none, and so one that has outlived its segments.
func (l *Logs) loadBoots() error {
	names, err := l.disk.FS.List(l.disk.Dir)
	if err != nil {
		return err
	}
	var data []byte
	if slices.Contains(names, bootsFile) {
		if data, err = readAt(l.disk.FS, l.disk.FS.PathJoin(l.disk.Dir, bootsFile), 0, -1); data == nil && err != nil {
			return fmt.Errorf("%w: %w", ErrDisk, err)
		}
	}
	l.used = slices.Contains(names, usedFile)
	body, _, ok := nextRecord(data)
	switch listed := ok && wire.Decode(body, &l.boots) == nil; {
	case len(l.replicas) > 0 && !listed:
		l.boots = boots{anyBoot}
	case len(l.replicas) == 0 && (!listed || l.used):
		l.boots = nil
	}
	return nil
}

// setUsed makes or removes usedFile. If that fails, a seal is at worst more careful than it need be, or as careful as without the file.
func (l *Logs) setUsed(used bool) {
	if l.used == used {
		return
	}
	l.used = used
	disk, path := l.disk, l.disk.FS.PathJoin(l.disk.Dir, usedFile)
	missing := false
	l.env.Background(actor.LogTrims, func() {
		if !used {
			_ = disk.FS.Remove(path)
		} else if f, err := disk.impatient().Create(path, vfs.WriteCategoryUnspecified); err == nil {
			f.Close()
		} else {
			missing = true
		}
		_ = SyncDir(disk.FS, disk.Dir)
	}, func() {
		l.used = l.used && !missing // It is tried again.
	})
}

// Boots returns those of the processes that are known to have kept their logs here, and whether any other may have.
func (l *Logs) Boots() (known []cluster.Boot, others bool) {
	known = slices.DeleteFunc(slices.Clone(l.boots), func(boot cluster.Boot) bool { return boot == anyBoot })
	return known, len(known) < len(l.boots)
}

// Begin notes on disk that this process keeps its logs here. It must be called before the core is run.
func (l *Logs) Begin() error {
	l.boots = append(l.boots[max(len(l.boots)+1-maxBoots, 0):], l.board.Self.Boot)
	if err := l.beginWatermark(); err != nil {
		return diskError(err)
	}
	return diskError(l.boots.save(l.disk))
}

func (b boots) save(disk Disk) error {
	return replaceFile(disk.FS, disk.FS.PathJoin(disk.Dir, bootsFile), appendRecord(nil, wire.Append(nil, &b)))
}

// forgetPredecessors drops what only a seal of an earlier process's votes could need, once this one votes in their place.
// With anyBoot, every copy of this disk would go on speaking for all later processes. And a lost end that has
// no bound would count against their votes too.
func (l *Logs) forgetPredecessors() {
	votes := slices.ContainsFunc(l.current, func(r *replica) bool { return r.voter != nil })
	if !votes {
		return // Its revision may then be an old one.
	}
	for id := range l.epoch.Logs {
		if len(l.predecessors(cluster.LogID(id))) > 0 {
			return
		}
	}
	for _, r := range l.current {
		r.dropLostEnds()
	}
	if !slices.Contains(l.boots, anyBoot) {
		return
	}
	l.boots, _ = l.Boots() // Control's file may still name one of the others.
	list, disk := l.boots, l.disk
	l.env.Background(actor.LogWrites(0), func() {
		disk.try(l.env, writingTheLog, func() error { return list.save(disk) })
	}, nil)
}

// predecessors returns the earlier processes of this node whose votes in a log of the present epoch may count.
func (l *Logs) predecessors(id cluster.LogID) []cluster.Process {
	self := l.board.Self
	return slices.DeleteFunc(slices.Concat(l.epoch.Logs[id].VoterSets()...), func(p cluster.Process) bool { return p.Node != self.Node || p == self })
}

// blank reports whether some of those votes were kept on another disk than this, or after this copy was made.
func (l *Logs) blank(id cluster.LogID) bool {
	elsewhere := func(p cluster.Process) bool { return !slices.Contains(l.boots, p.Boot) }
	return !slices.Contains(l.boots, anyBoot) && slices.ContainsFunc(l.predecessors(id), elsewhere)
}
