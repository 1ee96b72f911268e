package judge

import (
	"cmp"
	"slices"
	"sort"

	"tidewater/internal/harness/check/history"
)

// checkOrder holds tidewater.changes, and every timestamp that the database gave, to the clients' record.
func (j *judge) checkOrder() {
	if len(j.h.Feeds) == 0 {
		j.broke(history.OneOrder, "no site showed its changes")
		return
	}
	j.compareFeeds()
	j.matchCommits()
	for t := range j.txns {
		j.checkTimestamps(t)
	}
	j.checkSpans()
	j.checkRealTimeOrder()
	j.checkOutcomeTimestamps()
}

func (j *judge) compareFeeds() {
	first := j.h.Feeds[0]
	for i := 1; i < len(first.Commits); i++ {
		if first.Commits[i].TS <= first.Commits[i-1].TS {
			j.broke(history.OneOrder, "%s shows commit %d after commit %d", first.Site, first.Commits[i].TS, first.Commits[i-1].TS)
		}
	}
	for _, feed := range j.h.Feeds[1:] {
		common := min(len(feed.Commits), len(first.Commits))
		i := 0
		for i < common && sameCommit(first.Commits[i], feed.Commits[i]) {
			i++
		}
		if i < common {
			j.broke(history.OneOrder, "the changes part at commit number %d: %s shows %+v, and %s shows %+v",
				i+1, first.Site, first.Commits[i], feed.Site, feed.Commits[i])
		} else if len(feed.Commits) != len(first.Commits) {
			j.broke(history.OneOrder, "%s shows %d commits, and %s shows %d", first.Site, len(first.Commits), feed.Site, len(feed.Commits))
		}
	}
}

func sameCommit(a, b history.Commit) bool {
	return a.TS == b.TS && a.StartTS == b.StartTS && a.Name == b.Name && a.Digest == b.Digest
}

// matchCommits pairs each commit in the feed with the one transaction whose rows it holds.
func (j *judge) matchCommits() {
	commits := j.h.Feeds[0].Commits
	for i := range commits {
		c := &commits[i]
		if len(c.Appends) == 0 {
			continue
		}
		t := j.txn(c.Appends[0].Writer)
		mirrorRows, right := 0, t != nil && j.fates[t.ID].commit == nil && len(c.Appends) == j.fates[t.ID].appends
		for _, a := range c.Appends {
			right = right && a.Writer == t.ID && j.version(a.Key, t.ID) == a.Len
			if a.Key.Mirrored() {
				mirrorRows += min(int(a.Len), 2) // an insert, and a delete for all but the first
			}
		}
		if !right || c.MirrorRows != mirrorRows {
			j.broke(history.OneOrder, "the changes show %+v, which is not exactly one transaction's writes in the final rows", *c)
			continue
		}
		j.fates[t.ID].commit = c
		if c.Name != t.Name {
			j.broke(history.Names, "%v was named %q, but the changes say %q", t, t.Name, c.Name)
		}
	}
}

func (j *judge) checkTimestamps(t *history.Txn) {
	fate, start := j.fates[t.ID], t.StartTS
	switch c := fate.commit; {
	case c == nil && fate.appends > 0:
		j.broke(history.OneOrder, "%v is in the final rows, but not in the changes", t)
	case c == nil && len(t.Writes) == 0 && t.CommitTS != 0:
		j.broke(history.OneOrder, "%v wrote nothing, but was given commit_ts %d", t, t.CommitTS)
	case c != nil:
		if c.StartTS >= c.TS || t.StartTS != 0 && (t.StartTS != c.StartTS || t.CommitTS != c.TS) {
			j.broke(history.OneOrder, "%v was told the span (%d, %d], and the changes say (%d, %d]", t, t.StartTS, t.CommitTS, c.StartTS, c.TS)
		}
		start = c.StartTS
	}
	if start == 0 {
		return
	}
	for _, r := range t.Reads {
		if c := j.fates[j.seen(r)].commit; c != nil && c.TS > start {
			j.broke(history.SnapshotIsolation, "%v claims start_ts %d, but saw in %v the commit at %d", t, start, r.Key, c.TS)
		}
		c := j.fates[j.missed(t, r)].commit
		switch {
		case c == nil:
		case c.TS <= start:
			j.broke(history.SnapshotIsolation, "%v claims start_ts %d, but missed in %v the commit at %d", t, start, r.Key, c.TS)
		case fate.commit != nil && c.TS < fate.commit.TS && j.validated(t, r):
			j.broke(isolationOf(t), "%v committed over (%d, %d], though its read of %v was overwritten at %d", t, start, fate.commit.TS, r.Key, c.TS)
		}
	}
}

func (j *judge) checkSpans() {
	for key, r := range j.rows {
		for i := 1; i < len(r.writers); i++ {
			before, after := j.fates[r.writers[i-1]].commit, j.fates[r.writers[i]].commit
			if before != nil && after != nil && after.StartTS < before.TS {
				j.broke(history.NoLostUpdate, "%v was written by %v over (%d, %d], then by %v over (%d, %d]",
					key, r.writers[i-1], before.StartTS, before.TS, r.writers[i], after.StartTS, after.TS)
			}
		}
	}
}

// checkRealTimeOrder requires of whatever began after an acknowledgement that it comes later in the
// order: a commit by its timestamp, and a request for changes by what it showed.
func (j *judge) checkRealTimeOrder() {
	var acked []history.TxnID
	for t := range j.txns {
		if fate := j.fates[t.ID]; fate.commit != nil && fate.acked != history.Never {
			acked = append(acked, t.ID)
		}
	}
	slices.SortFunc(acked, func(a, b history.TxnID) int { return cmp.Compare(j.fates[a].acked, j.fates[b].acked) })
	highest := slices.Clone(acked) // highest[i] has the highest timestamp of acked[:i+1]
	for i := 1; i < len(highest); i++ {
		if j.fates[highest[i-1]].commit.TS > j.fates[highest[i]].commit.TS {
			highest[i] = highest[i-1]
		}
	}
	highestBefore := func(at history.Time) (*history.Txn, int64) {
		n := sort.Search(len(acked), func(i int) bool { return j.fates[acked[i]].acked >= at })
		if n == 0 {
			return nil, 0
		}
		return j.txn(highest[n-1]), j.fates[highest[n-1]].commit.TS
	}

	for t := range j.txns {
		if c := j.fates[t.ID].commit; c != nil {
			if earlier, ts := highestBefore(t.Begin); ts >= c.TS {
				j.broke(history.OneOrder, "%v has timestamp %d, though %v, acknowledged before it began, has %d", t, c.TS, earlier, ts)
			}
		}
	}
	for _, feed := range j.h.Feeds {
		for _, head := range feed.Heads {
			if earlier, ts := highestBefore(head.Begin); ts > head.TS {
				j.broke(history.Fresh, "asked at %s, the changes at %s ended at %d, and missed %v at %d",
					history.Format(head.Begin), feed.Site, head.TS, earlier, ts)
			}
		}
	}
}
