package commitlog

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
)

// replica is what this node has of one log.
type replica struct {
	env  actor.Env
	disk Disk
	name Name

	// runs are the stretches that are on disk, in the order of their ends. There is a gap between two
	// where the node was away or a file is damaged. Invariant: there is one at least.
	// Invariant: in a current log, the gaps are in what is durable.
	runs []*run
	// pending are the entries after the last run that have yet to be synced, and pendingBytes their size.
	pending      []Entry
	pendingBytes int

	// current says that the log is of the present epoch.
	current bool
	// voter is nil unless the epoch names this very process as a voter [R5].
	voter *voter
	// seal is nil unless a member of the council has asked for one.
	seal *seal
	// votable is how far the watermark on disk lets a voter vote.
	votable clock.Timestamp
	// durable is the timestamp through which the log is known to have been on a quorum.
	durable clock.Timestamp
	// shipments has one for each site that has been sent a large entry.
	shipments []shipment

	// files has the names of those that were found at the start, which are never made again.
	files map[string]bool
	mending
}

// head returns the run that takes new entries.
func (r *replica) head() *run { return r.runs[len(r.runs)-1] }

// next returns the index after the last entry, synced or not.
func (r *replica) next() uint64 { return r.head().next() + uint64(len(r.pending)) }

// synced returns the last closed timestamp on disk.
func (r *replica) synced() clock.Timestamp { return r.head().closed() }

// closedBefore returns the closed timestamp before an index from the head's first to next.
func (r *replica) closedBefore(index uint64) clock.Timestamp {
	if onDisk := r.head().next(); index > onDisk {
		return r.pending[index-1-onDisk].Closed()
	}
	return r.head().closedBefore(index)
}

// read returns about maxBytes of the head's and the pending entries, from first on and before end. It
// returns none if the first is unreadable.
func (r *replica) read(first, end uint64, maxBytes int) []Entry {
	onDisk := r.head().next()
	if first < onDisk {
		return r.head().read(first, end, maxBytes)
	}
	entries := r.pending[first-onDisk : end-onDisk]
	for i, entry := range entries {
		if maxBytes -= len(entry); maxBytes < 0 && i > 0 {
			return slices.Clone(entries[:i])
		}
	}
	return slices.Clone(entries)
}

// runAfter returns the run that has the first commits above ts, or will have, or else nil.
func (r *replica) runAfter(ts clock.Timestamp) *run {
	for _, run := range r.runs {
		if run.after <= ts && (ts < run.closed() || run == r.head()) {
			return run
		}
	}
	return nil
}

// startFor returns the index from which to send to a node whose next is given. One that is far behind
// skips ahead, as far as the last entry that is known to be durable through safe.
func (r *replica) startFor(next uint64, safe clock.Timestamp) uint64 {
	head := r.head()
	first := max(next, head.first)
	if later := min(head.indexAfter(safe), head.next()-1); first < later && head.exceeds(first, later, r.disk.SegmentBytes/16) {
		return later
	}
	return first
}

// take adds the entries that are new, and reports false if there is a gap before them. The entries of a
// log are made by one process, so two nodes never differ on one, whoever passed it on.
func (r *replica) take(m *stretch) bool {
	if m.first > r.next() {
		if !m.skips || len(m.entries) == 0 || len(r.pending) > 0 {
			return false
		}
		r.head().retire()
		r.runs, r.durable = append(r.runs, r.newRun(m.first, m.after)), max(r.durable, m.after)
	}
	for _, entry := range m.entries[min(r.next()-m.first, uint64(len(m.entries))):] {
		r.add(entry)
	}
	return true
}

func (r *replica) add(entry Entry) {
	r.pending, r.pendingBytes = append(r.pending, entry), r.pendingBytes+len(entry)
}

func (r *replica) newRun(first uint64, after clock.Timestamp) *run {
	return &run{env: r.env, disk: r.disk, name: r.name, files: r.files, first: first, after: after}
}

// write begins to sync the pending entries, unless a write is in progress.
func (r *replica) write() {
	head, n, bytes := r.head(), len(r.pending), r.pendingBytes
	if n == 0 || head.writingSince != 0 {
		return
	}
	head.append(slices.Clone(r.pending), r.durable, func() {
		r.pending, r.pendingBytes = slices.Delete(r.pending, 0, n), r.pendingBytes-bytes
		if !r.current {
			r.end()
		}
	})
}

// end writes what is pending, and lets go of what only a log of the present epoch needs.
func (r *replica) end() {
	r.current = false
	r.write()
	r.head().retire()
}

// writing reports whether some entry has yet to reach the disk.
func (r *replica) writing() bool {
	return len(r.pending) > 0 || slices.ContainsFunc(r.runs, func(run *run) bool { return run.writingSince != 0 })
}

// stuck reports whether a write has taken far longer than its size explains.
func (r *replica) stuck(now time.Duration) bool {
	const slowestRate = 20 << 20
	since := r.head().writingSince
	return since != 0 && now > since+writeTimeout+time.Duration(r.pendingBytes)*time.Second/slowestRate
}
