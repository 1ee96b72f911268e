package store

import (
	"time"

	"tidewater/internal/base/budget"
)

const (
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

// copyBudget is the bytes that all of a node's copies share.
type copyBudget struct {
	// rate is in bytes a second. The chunks that have arrived are paid for at paidAt.
	rate   float64
	paidAt time.Duration
	// size is how much a request can ask for and still be answered soon. Most buckets would end before they had found that out alone.
	size int
}

// allows reports whether more chunks may be asked for.
func (b *copyBudget) allows(spare *budget.Budget, now time.Duration) bool {
	b.rate = maxCopyRate * spare.Share(budget.Copies)
	return now >= b.paidAt
}

// charge takes a chunk that has come. The time that it was on its way pays for it too, or a far store would never reach the rate.
func (b *copyBudget) charge(bytes int, took, now time.Duration) {
	credit := min(max(took, copyCredit), slowChunk)
	b.paidAt = max(b.paidAt, now-credit) + time.Duration(float64(bytes)/b.rate*float64(time.Second))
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
