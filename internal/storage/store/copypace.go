package store

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
)

const (
	// PaceEvery is how often a node judges whether its frontier is late, and a Throttle changes its share.
	PaceEvery = 250 * time.Millisecond
	// A Throttle's share grows by shareStep. It never falls below leastShare, since a repair must end on a busy cluster too.
	leastShare, shareStep = 1.0 / 8, 1.0 / 16

	// maxCopyRate is in bytes a second, for all of a node's copies.
	maxCopyRate = 64 << 20
	// An idle core is woken seldom, and may make up for copyCredit of that.
	copyCredit = 100 * time.Millisecond

	// The transport compresses no message of over 4 MiB between sites: journal/returning-nodes.md.
	minChunkBytes, maxChunkBytes = 64 << 10, 2 << 20
	// maxInFlight is half of what the transport queues for a peer.
	maxInFlight = 16 << 20
	// nearChunkTime is about how long a chunk may keep a store of the same site busy.
	nearChunkTime = 16 * time.Millisecond
	// A chunk that takes longer than slowChunk shows a narrow link or a slow disk, on which larger ones would only queue.
	slowChunk = 500 * time.Millisecond
)

// Throttle says how much of its highest speed a copy or a replay may take. That share rises while the frontiers of the
// site's nodes are on time, and halves when one is not. The zero value is at the least share.
type Throttle struct {
	share  float64
	change actor.Every
}

// Share returns the present share, which is 1 at most.
func (t *Throttle) Share(view *cluster.View, now time.Duration) float64 {
	if t.change.Due(now, PaceEvery) {
		late := func(p cluster.Peer) bool {
			return p.Alive && p.Site == view.Self().Site && p.Status.Ready && p.Status.Store.Late
		}
		if slices.ContainsFunc(view.Peers, late) {
			t.share /= 2
		} else {
			t.share += shareStep
		}
	}
	t.share = min(max(t.share, leastShare), 1)
	return t.share
}

// copyBudget is the bytes that all of a node's copies share.
type copyBudget struct {
	throttle Throttle
	// rate is in bytes a second. The chunks that have arrived are paid for at paidAt.
	rate   float64
	paidAt time.Duration
	// size is how much a request can ask for and still be answered soon. Most buckets would end before they had found that out alone.
	size int
}

// allows reports whether more chunks may be asked for.
func (b *copyBudget) allows(view *cluster.View, now time.Duration) bool {
	b.rate = maxCopyRate * b.throttle.Share(view, now)
	return now >= b.paidAt
}

func (b *copyBudget) charge(bytes int, now time.Duration) {
	b.paidAt = max(b.paidAt, now-copyCredit) + time.Duration(float64(bytes)/b.rate*float64(time.Second))
}

// inFlight returns how many bytes must be on their way at a time, to reach the rate from a store so far away.
func (b *copyBudget) inFlight(rtt time.Duration) int {
	return min(int(b.rate*(nearChunkTime+2*rtt).Seconds()), maxInFlight)
}

// requestSize returns how much each of so many requests to a store may ask for.
func (b *copyBudget) requestSize(rtt time.Duration, requests int) int {
	return max(min(b.size, b.inFlight(rtt)/requests), minChunkBytes)
}

// noteAnswer takes how many bytes a request asked for, how many have come, and how long those took.
func (b *copyBudget) noteAnswer(asked, got int, took time.Duration) {
	if took < slowChunk {
		b.size = max(b.size, 2*min(got, asked))
	} else {
		b.size = min(b.size, asked/2)
	}
}
