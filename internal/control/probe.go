package control

import (
	"time"

	"tidewater/internal/base/actor"
)

const (
	probeFile = "probe"

	// Probes are probeEvery apart, and doubtEvery after one that was slow on a disk that counts as well.
	probeEvery, doubtEvery = 200 * time.Millisecond, 100 * time.Millisecond
	// A disk is slow after slowProbes syncs in a row that took over slowSync, or two that take half of
	// stuckAfter in all, or one that takes all of it. It is well again after slowProbes that were quick.
	slowSync   = 60 * time.Millisecond
	slowProbes = 4
	stuckAfter = time.Second
)

// diskProbe times a small write now and then. A node that has no log still has to know that its disk is
// slow or full, or it would be given one.
type diskProbe struct {
	*common
	every actor.Every
	// since is when the write in progress began, or 0, and began when the last one did.
	since, began time.Duration
	slow         bool
	// against counts the last probes that contradict slow.
	against int
	// wasted is how long the last probes have taken, since one that was quick.
	wasted time.Duration
}

// inDoubt reports whether the last probe was slow, or is overdue, although the disk still counts as well.
func (p *diskProbe) inDoubt(now time.Duration) bool {
	return !p.slow && (p.against > 0 || p.since != 0 && now > p.since+slowSync)
}

func (p *diskProbe) tend(now time.Duration) {
	limit := stuckAfter
	if p.wasted > 0 && now > p.since+slowSync {
		limit /= 2
	}
	if p.since != 0 && now-p.since+p.wasted > limit || p.board.LogStuck.Load() {
		p.setSlow(true)
	}
	hurries := p.inDoubt(now) && now >= p.began+doubtEvery
	if p.since != 0 || !p.every.Due(now, probeEvery) && !hurries {
		return
	}
	p.since, p.began = now, now
	var slow bool
	p.env.Background(actor.DiskProbes, func() {
		start := p.env.Now()
		slow = writeFile(p.fs, p.fs.PathJoin(p.dir, probeFile), []byte("probe\n")) != nil || p.env.Now() > start+slowSync
	}, func() {
		p.wasted += p.env.Now() - p.since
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
		p.env.Logger().Warn("this node's disk is slow or full, so it gives up its logs")
	} else if !slow && p.slow {
		p.env.Logger().Info("this node's disk is well again")
	}
	p.slow, p.against = slow, 0
}
