package txn

import (
	"errors"
	"maps"
	"sync"
	"time"
	"unsafe"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
)

// What one transaction keeps of its reads. Beyond any of these, further reads count as reads of their
// whole table. That can only add conflicts, and it lets a transaction read without bound while its
// request stays one that an adjudicator can take.
const (
	maxReadKeys     = 1 << 18
	maxReadKeyBytes = 4 << 20
	// maxReadValueBytes has room for the old values of the largest update that is committed whole.
	maxReadValueBytes = MaxWholeBytes * 4 / 3
	// A span over all buckets costs an adjudicator far more than one within a bucket, and so counts as wideSpan.
	maxSpans, wideSpan = 1 << 16, 64
	maxSpanBytes       = 4 << 20
)

// What all of a node's transactions share. No role can have all of either: see quota.Pool.
const (
	// nodeMemory is for what open transactions have read and written. The first freeMemory of each does not
	// count, so that small ones never meet at a lock, and are never refused.
	nodeMemory = 4 << 30
	freeMemory = 64 << 10

	// A request is large if it has many reads or notifications, or if there are several adjudicators, which take no pieces.
	// Such requests travel in one stream with all others, and one thread decides them all. So only
	// bulkInFlight of them are under way at a time, and the rest wait here, where they delay nobody.
	bulkInFlight = 160 << 20
	// A request weighs its bytes, and keyWeight for each key and span, so that one of 100,000 rows goes
	// alone. Up to bulkWeight it is small.
	keyWeight, bulkWeight = 1024, 2 << 20
	// maxWeight is within a role's share, so that any request can go once it is alone.
	maxWeight = bulkInFlight * 3 / 4
	// All commits wait noticeably behind a request of over heavyWeight, and the stores are still busy with it when it has
	// been decided. So its role then sends no other for as long as it took, or the delays would add up. If other roles
	// use the node it rests neighbourRest times as long, though never so long that its next request is refused for that.
	heavyWeight, neighbourRest, maxRest = 32 << 20, 8, waitTimeout / 3
)

// maxPrefetchBytes bounds the values that are fetched before they are needed.
const maxPrefetchBytes = 32 << 20

var errTooMuch = errors.New("the rows are too large to be fetched together")

// footprint measures an attempt.
type footprint struct {
	// padding is the sum of what Padded was told.
	padding int
	// valueBytes counts the values that it has read and keeps.
	valueBytes int
	// spanCount is weighted as maxSpans says.
	spanCount, spanBytes int
	// deltaBytes counts the deltas that its request brings, and their old values.
	deltaBytes int
	// reserved is how much of the node's memory it has been granted.
	reserved int
	// prefetchedTooMuch says that it reads rows so wide that they must be fetched one by one.
	prefetchedTooMuch bool
}

// readsAreFull reports whether no further key can be recorded as read.
func (a *attempt) readsAreFull() bool {
	return len(a.rows)-a.writes >= maxReadKeys || a.keyBytes-a.writtenKeyBytes >= maxReadKeyBytes || a.valueBytes >= maxReadValueBytes
}

// countSpan reports whether there is room to record a span as read.
func (a *attempt) countSpan(read *spanRead) bool {
	count, size := wideSpan, len(read.span.Start)+len(read.span.End)+len(read.filter)
	if read.span.Narrow {
		count = 1
	}
	if a.spanCount+count > maxSpans || a.spanBytes+size > maxSpanBytes {
		return false
	}
	a.spanCount, a.spanBytes = a.spanCount+count, a.spanBytes+size
	return true
}

// keep accounts for values that the attempt has read, and keeps.
func (a *attempt) keep(bytes int) error {
	a.valueBytes += bytes
	return a.account()
}

// account has the node grant the memory that the attempt has come to use.
func (a *attempt) account() error {
	const rowBytes = int(unsafe.Sizeof(row{})) + 32 // and its place in byHash
	used := len(a.rows)*rowBytes + len(a.undo)*int(unsafe.Sizeof(undo{})) + len(a.spans)*int(unsafe.Sizeof(spanRead{})) +
		len(a.versions)*int(unsafe.Sizeof(version{})) + len(a.remarks)*int(unsafe.Sizeof(remark{})) + len(a.remarkTexts) + a.arena.Size() + a.valueBytes + a.spanBytes
	if a.log != nil {
		used += a.log.Memory() + a.arenaBytes
	}
	if used <= a.reserved+freeMemory {
		return nil
	}
	more := used + used/8 - a.reserved
	if err := a.reserve(more); err != nil {
		return err
	}
	a.reserved += more
	return nil
}

// checkLimits fails if the attempt has written more than a transaction may.
func (a *attempt) checkLimits() error {
	switch {
	case a.writes+a.spilled <= maxUsualWrites && a.writeBytes <= MaxWholeBytes:
	case a.writes > maxWholeWrites, a.ownBytes > MaxWholeBytes, a.log == nil && a.writeBytes > MaxWholeBytes,
		a.writes > maxUsualWrites && a.writtenRows > maxIndexedRows && !a.loadsInBulk():
		return pgerr.New(pgerr.LimitExceeded, "a transaction that cannot be committed in pieces, as with several adjudicators, may write %d MiB, and %d rows and index entries, "+
			"or %d rows and index entries if no more than %d of them are rows; split it into several", MaxWholeBytes>>20, maxUsualWrites, maxWholeWrites, maxIndexedRows)
	case max(a.storedRows, a.deletedRows) > MaxRows, a.spilled > MaxWrites, a.writeBytes > MaxWriteBytes:
		return pgerr.New(pgerr.LimitExceeded, "a transaction may write %d rows, with %d rows and index entries in all, and %d GiB; split it into several",
			MaxRows, MaxWrites, MaxWriteBytes>>30)
	}
	return nil
}

// maxMemory bounds one transaction, which otherwise could write rows and roll them back for minutes.
const maxMemory = 1 << 30

func (s *session) reserve(bytes int) error {
	if s.reserved+bytes > maxMemory {
		return pgerr.New(pgerr.LimitExceeded, "a transaction may keep %d MiB of what it has read and written; split it into several", maxMemory>>20)
	}
	if s.reserved+bytes > 2*freeMemory { // The node may have far less than nodeMemory.
		if err := governor.CheckHeap(); err != nil {
			return err
		}
	}
	if s.reserved == 0 {
		s.payer = s.opts.Role
	}
	if s.g.memory.Take(s.payer, bytes) != quota.Granted {
		return pgerr.New(pgerr.Overloaded, "the open transactions of role %q have their share of this node's %d MiB; try again after a pause",
			s.payer, nodeMemory>>20)
	}
	return nil
}

func (s *session) release(bytes int) { s.g.memory.Return(s.payer, bytes) }

// requestBytes returns about how large the attempt's request is.
func (a *attempt) requestBytes() int {
	return a.writeBytes + a.keyBytes - a.writtenKeyBytes + a.spanBytes + a.deltaBytes
}

func (a *attempt) weight() int {
	return min(a.requestBytes()+keyWeight*(len(a.rows)+a.spanCount), maxWeight)
}

// makeWay waits until the attempt's request may be sent. If it returns a weight, that must be given
// back to g.bulk once the request is decided.
func (s *session) makeWay() (weight int, err error) {
	if err := s.payForName(); err != nil {
		return 0, err
	}
	if err := s.payForNotifications(); err != nil {
		return 0, err
	}
	weight = s.weight()
	if call := s.submitting; call != nil && call.stagesSince != 0 {
		weight = min(s.sizeOf(call)+keyWeight*(len(call.Accesses)+s.spanCount), maxWeight)
	}
	if weight <= bulkWeight {
		return 0, nil
	}
	for s.mustRest(weight) || s.g.bulk.Take(s.opts.Role, weight) != quota.Granted {
		if s.waited > waitTimeout/2 {
			return 0, pgerr.New(pgerr.Overloaded, "node %s already has its limit of large commits under way; try again after a pause", s.g.board.Self.Node)
		}
		if err := s.sleepForRoom(sweepEvery); err != nil {
			return 0, err
		}
	}
	return weight, nil
}

// rests has, for some roles, the time before which they may send no heavy request. It is safe for concurrent use.
type rests struct {
	mu    sync.Mutex
	until map[string]time.Duration
}

func (s *session) mustRest(weight int) bool {
	r := &s.g.rests
	r.mu.Lock()
	defer r.mu.Unlock()
	return weight > heavyWeight && s.g.env.Now() < r.until[s.opts.Role]
}

// giveWay gives back what makeWay returned, for a request that was sent at some time.
func (s *session) giveWay(weight int, sent time.Duration) {
	defer s.g.bulk.Return(s.opts.Role, weight)
	if weight <= heavyWeight || s.opts.Bulk {
		return
	}
	r, now := &s.g.rests, s.g.env.Now()
	rest := now - sent
	if s.g.servesOthersThan(s.opts.Role) {
		rest *= neighbourRest
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.until, func(_ string, until time.Duration) bool { return until <= now })
	r.until[s.opts.Role] = now + min(rest, maxRest)
}

func (g *Gateway) servesOthersThan(role string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range g.sessions {
		if other := *s.pinnedBy.Load(); other != role && other != "" {
			return true
		}
	}
	return false
}

// writesTables reports whether the attempt writes any row or index entry of a user's.
func (a *attempt) writesTables() bool {
	if a.spilled > 0 {
		return true
	}
	for i := range a.rows {
		if r := &a.rows[i]; r.op != 0 && r.Key.Table() >= keys.FirstUserTable {
			return true
		}
	}
	return false
}

type sleepCall struct {
	parker Parker
	until  time.Duration
}

// sleep uses up that much of the statement's time, or up to a sweep more.
func (s *session) sleep(d time.Duration) error {
	return s.call(&sleepCall{s.parker, s.g.env.Now() + d})
}

func (g *Gateway) wakeSleepers(now time.Duration) {
	asleep := g.sleepers[:0]
	for _, call := range g.sleepers {
		if call.until <= now || g.stopped {
			call.parker.Unpark()
		} else {
			asleep = append(asleep, call)
		}
	}
	clear(g.sleepers[len(asleep):])
	g.sleepers = asleep
}
