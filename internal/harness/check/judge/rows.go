package judge

import (
	"slices"
	"time"

	"tidewater/internal/harness/check/history"
)

// clockSpread is how far apart two healthy clocks can be, and so how wrong an age can be.
const clockSpread = 80 * time.Millisecond

// checkSites compares the sites' final rows, and each list with its mirror.
func (j *judge) checkSites() {
	first := j.h.Final[0]
	for _, state := range j.h.Final {
		for key := range union(first.Lists, state.Lists, state.Mirrors) {
			list := state.Lists[key]
			if !slices.Equal(list, first.Lists[key]) {
				j.broke(history.OneOrder, "%v ends as %v at %s and as %v at %s", key, first.Lists[key], first.Site, list, state.Site)
			}
			if key.Mirrored() && !slices.Equal(list, state.Mirrors[key]) {
				j.broke(history.Atomic, "at %s, %v ends as %v but its mirror as %v", state.Site, key, list, state.Mirrors[key])
			}
			if key.Seat() && len(list) > 1 {
				j.broke(history.Unique, "at %s, %v is claimed by all of %v", state.Site, key, list)
			}
		}
	}
}

func union(states ...map[history.Key][]history.TxnID) map[history.Key]bool {
	keys := map[history.Key]bool{}
	for _, state := range states {
		for key := range state {
			keys[key] = true
		}
	}
	return keys
}

// checkWrites compares what each client was told with what the final lists hold.
func (j *judge) checkWrites() {
	for t := range j.txns {
		fate := j.fates[t.ID]
		if t.Result == history.Failed && fate.appends > 0 {
			j.broke(history.NothingCommitted, "%v is in the final rows, though it was told %q", t, t.Message)
		}
		for _, w := range t.Writes {
			switch {
			case w.Maybe || j.version(w.Key, t.ID) > 0:
			case fate.acked != history.Never:
				j.broke(history.Saved, "%v was acknowledged, but %v ends without it", t, w.Key)
			case fate.appends > 0:
				j.broke(history.Atomic, "%v committed in part: %v ends without it", t, w.Key)
			}
		}
	}
}

// checkReads looks for reads of versions that never committed, and for commits that should have
// met a conflict. It covers the reads of aborted transactions too: their clients saw them.
func (j *judge) checkReads() {
	for t := range j.txns {
		for _, r := range t.Reads {
			if !j.possible(r) {
				j.broke(history.Clean, "%v saw %v with %d elements, the last by %v; no version of its final %d matches",
					t, r.Key, r.Min, r.Last, len(j.writers(r.Key)))
				continue
			}
			next := j.missed(t, r)
			if next == 0 {
				continue
			}
			own := j.version(r.Key, t.ID)
			erased := own == 0 && t.Result == history.OK && slices.Contains(t.Writes, history.Write{Key: r.Key})
			switch {
			case erased || own > r.Max+1:
				j.broke(history.NoLostUpdate, "%v and %v both committed on top of version %d of %v", t, j.txn(next), r.Max, r.Key)
			case j.validated(t, r) && t.Form == history.Interactive && j.fates[next].acked < t.Submitted:
				j.broke(isolationOf(t), "%v committed, though %v overwrote its read of %v before it sent COMMIT at %s",
					t, j.txn(next), r.Key, history.Format(t.Submitted))
			}
		}
	}
}

func isolationOf(t *history.Txn) history.Promise {
	if t.Level == history.Serializable {
		return history.Serializability
	}
	return history.SnapshotIsolation
}

// checkFreshness looks for a read that missed a version of its row which was already known. The
// search for cycles would find it too, but stops at one; this counts them, and names the row.
func (j *judge) checkFreshness() {
	for _, r := range j.rows {
		r.known = make([]history.Time, len(r.writers))
		for i, id := range r.writers {
			r.known[i] = j.fates[id].acked
		}
	}
	for t := range j.txns {
		for i, r := range t.Reads {
			if t.Level != history.Stale && j.seen(r) != 0 {
				known := &j.rows[r.Key].known[r.Min-1]
				if *known = min(*known, t.End); i < t.FirstReads {
					*known = min(*known, t.Snapshot)
				}
			}
		}
	}
	for _, r := range j.rows {
		for i := len(r.known) - 2; i >= 0; i-- {
			r.known[i] = min(r.known[i], r.known[i+1])
		}
	}

	for t := range j.txns {
		promise, horizon := history.Fresh, t.Begin
		if t.Level == history.Stale {
			if j.during(t.Begin-history.MaxStaleness, t.End, func(f *history.Fault) bool { return f.BadClocks }) {
				continue
			}
			promise, horizon = history.Staleness, t.Begin-history.MaxStaleness-clockSpread
		}
		for _, r := range t.Reads {
			if next := j.missed(t, r); next != 0 && j.rows[r.Key].known[r.Max] < horizon {
				j.broke(promise, "%v saw %v at version %d or earlier, and missed %v, known to clients since %s",
					t, r.Key, r.Max, j.txn(next), history.Format(j.rows[r.Key].known[r.Max]))
			}
		}
	}
}
