package control

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
)

const (
	probeFile                 = "probe"
	probeBytes, probesInAFile = 4 << 10, 25

	// Probes are probeEvery apart, and doubtEvery after one that was slow on a disk that counts as well.
	probeEvery, doubtEvery = 200 * time.Millisecond, 100 * time.Millisecond
	// A disk is slow after slowProbes syncs in a row that took over slowSync, or two that take half of
	// stuckAfter in all, or one that takes all of it. It is well again after slowProbes that were quick.
	slowSync   = 60 * time.Millisecond
	slowProbes = 4
	stuckAfter = time.Second
	// The longest sync loses one part in syncMemory with each probe, and is forgotten below noticedSync.
	syncMemory, noticedSync = 16, 10 * time.Millisecond
)

// diskProbe times a small write now and then. A node that has no log still has to know that its disk is
// slow or full, or it would be given one.
type diskProbe struct {
	*common
	// noticePause is Control's. The end of a write may be the first that the core learns after a pause.
	noticePause func()
	every       actor.Every
	// began is when the last write began. since is 0 if it has ended, and otherwise later than began by the time for which the node has not run.
	since, began time.Duration
	// woke is when the node last ran again after a pause.
	woke time.Duration
	slow bool
	// slowSince is when slow last became true.
	slowSince time.Duration
	// against counts the last probes that contradict slow.
	against int
	// wasted is how long the last probes have taken, since one that was quick.
	wasted time.Duration
	// longest is Status.SlowSync.
	longest time.Duration

	// file and blocks, its size, belong to the lane.
	file   vfs.File
	blocks int
}

// write adds a block to the file, which takes room on the disk. To make the file anew costs several times as
// much, so that is done only every probesInAFile, and after a failure.
func (p *diskProbe) write() (err error) {
	if p.file == nil {
		file, err := p.fs.Create(p.fs.PathJoin(p.dir, probeFile), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		p.file, p.blocks = file, 0
	}
	if _, err = p.file.Write(make([]byte, probeBytes)); err == nil {
		err = p.file.SyncData()
	}
	if p.blocks++; err != nil || p.blocks == probesInAFile {
		p.close()
	}
	return err
}

func (p *diskProbe) close() {
	if p.file != nil {
		p.file.Close() // Nobody reads it.
		p.file = nil
	}
}

// Close releases the files. Background work must have ended.
func (c *Control) Close() { c.probe.close() }

// inDoubt reports whether the last probe was slow, or is overdue, although the disk still counts as well.
func (p *diskProbe) inDoubt(now time.Duration) bool {
	return !p.slow && (p.against > 0 || p.since != 0 && now > p.since+slowSync)
}

// excuse keeps a time in which the node did not run from counting as that of a write.
func (p *diskProbe) excuse(gap, now time.Duration) {
	if gap > ownPause {
		p.woke = now
	}
	if p.since != 0 {
		p.since = min(p.since+gap, now)
	}
}

func (p *diskProbe) tend(now time.Duration) {
	limit := stuckAfter
	if p.wasted > 0 && now > p.since+slowSync {
		limit /= 2
	}
	if p.since != 0 && now-p.since+p.wasted > limit {
		p.longest = max(p.longest, min(now-p.since, stuckAfter))
		p.setSlow(true)
	}
	// After a pause the commit log may look at its clock before it learns that its write has ended.
	if p.board.LogStuck.Load() && now > p.woke+probeEvery {
		p.setSlow(true)
	}
	hurries := p.inDoubt(now) && now >= p.began+doubtEvery
	if p.since != 0 || !p.every.Due(now, probeEvery) && !hurries {
		return
	}
	p.since, p.began = now, now
	var failed bool
	var took time.Duration
	p.env.Background(actor.DiskProbes, func() {
		start := p.env.Now()
		failed = p.write() != nil
		took = p.env.Now() - start
	}, func() {
		p.noticePause()
		took = min(took, p.env.Now()-p.since)
		if p.longest = max(p.longest-p.longest/syncMemory, min(took, stuckAfter)); p.longest < noticedSync || failed {
			p.longest = 0
		}
		slow := failed || took > slowSync
		p.wasted += took
		if !slow {
			p.wasted = 0
		}
		p.since, p.against = 0, p.against+1
		if slow == p.slow {
			p.against = 0
		} else if p.against >= slowProbes {
			p.setSlow(slow)
		}
	})
}

func (p *diskProbe) setSlow(slow bool) {
	if slow && !p.slow {
		p.slowSince = p.env.Now()
		p.env.Logger().Warn("this node's disk is slow or full, so it gives up its logs if another is better")
	} else if !slow && p.slow {
		p.env.Logger().Info("this node's disk is well again")
	}
	p.slow, p.against = slow, 0
}
