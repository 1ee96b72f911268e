package frontier

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/budget"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

const (
	// The frontier is late if it has trailed the clock by lateBy more than is usual.
	lateBy = 30 * time.Millisecond
	// What is usual falls at once, and rises by usualDrift in each period, since a link may have become longer for good.
	usualDrift = time.Millisecond / 2

	// A replay gets through up to maxReplaySpeed seconds of the logs in a second. At the least share that is still four.
	maxReplaySpeed = 256
	// A log that has few writes goes faster, at up to maxReplayRate of them a second.
	maxReplayRate = 3_200_000
	// It may make up for replayCredit in which it had nothing to apply.
	replayCredit = 100 * time.Millisecond
)

// punctuality judges whether the frontier is on time. All background work gives way to commits by that.
type punctuality struct {
	late   bool
	period actor.Every
	// worst is the greatest lag in this period, and usual that of the best recent period of the epoch.
	worst, usual time.Duration
	epoch        cluster.EpochNumber
}

// note takes how far the frontier trails the clock, just before it is moved.
func (p *punctuality) note(lag time.Duration, epoch cluster.EpochNumber, now time.Duration) {
	if p.worst = max(p.worst, lag); !p.period.Due(now, budget.ReviewEvery) {
		return
	}
	if p.usual = min(p.usual+usualDrift, p.worst); epoch != p.epoch {
		p.usual, p.epoch = p.worst, epoch // The adjudicator may be in another site.
	}
	p.late, p.worst = p.worst > p.usual+lateBy, lag
}

// commitsAreLate reports whether a node that this one could hold up is late: one of its site, or any if none there serves.
// A site that returns lives on the others' logs and stores.
func commitsAreLate(view *cluster.View) bool {
	var siteServes, lateHere, lateAnywhere bool
	for i := range view.Peers {
		if p := &view.Peers[i]; p.Alive && p.Status.Ready {
			here, late := p.Site == view.Self().Site, p.Status.Store.Late
			siteServes, lateHere, lateAnywhere = siteServes || here, lateHere || here && late, lateAnywhere || late
		}
	}
	return lateHere || lateAnywhere && !siteServes
}

// replayPace holds back a store that is far behind the others. The voter that feeds it also makes commits durable, and
// is sent more credit only as the feeds are applied.
type replayPace struct {
	replaying bool
	share     float64
	// What has been applied is paid for at paidAt.
	paidAt time.Duration
}

// tend finds out whether the store is replaying. If no node serves there is nobody to give way to, and clients are waiting.
func (r *replayPace) tend(view *cluster.View, frontier clock.Timestamp, spare *budget.Budget) {
	ahead := func(p cluster.Peer) bool {
		return p.Alive && p.Status.Ready && p.Status.Store.Frontier.Sub(frontier) > closeBehind
	}
	if !slices.ContainsFunc(view.Peers, ahead) {
		*r = replayPace{}
		return
	}
	// The square spans more: from what full cores can spare, to more than a store can apply.
	share := spare.Share(budget.Replay)
	r.replaying, r.share = true, share*share
}

// charge takes the time that a step of the frontier has covered, and its writes.
func (r *replayPace) charge(covered time.Duration, writes int, now time.Duration) {
	if r.replaying {
		price := min(covered/maxReplaySpeed, time.Duration(writes)*time.Second/maxReplayRate)
		r.paidAt = max(r.paidAt, now-replayCredit) + min(time.Duration(float64(price)/r.share), time.Second)
	}
}

// spareHolder returns the place among the ranked holders of an untried one in this site through which commits need not pass, or -1.
func (s *source) spareHolder(view *cluster.View, ranked []cluster.NodeID) int {
	return slices.IndexFunc(ranked, func(node cluster.NodeID) bool {
		peer := view.Peer(node)
		well := peer.Status.Ready && !peer.Quiet && !peer.Status.SlowDisk
		return well && peer.Site == view.Self().Site && !slices.Contains(s.prompt, node) && !slices.Contains(s.tried, node)
	})
}
