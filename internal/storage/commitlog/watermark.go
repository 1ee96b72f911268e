package commitlog

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// watermarkedSince is the first format whose voters keep a watermark.
const watermarkedSince = wire.Format7

// watermark bounds a node's votes in the last epoch in which it has given any. The earlier ones have their cuts.
//
// A segment cannot do that: one that is cut or removed looks as if the power had failed sooner, and a write whose pages came out
// of order looks damaged. So the watermark is a file of its own, which is synced after the entries and before the vote for them.
// Whatever is missing below it is thus damage, and nothing above it has been acknowledged on this node's word.
//
// A vote waits for two syncs. The next entries are written during the second, which serves all logs at once.
type watermark struct {
	epoch cluster.EpochNumber
	// closed has a timestamp for each LogID.
	closed []clock.Timestamp
	// cluster and generation are those of the last vote, or 0 if the file was made from the segments.
	cluster, generation uint64
}

func (w *watermark) Fields(c *wire.Codec) {
	w.votes(c)
	wire.Fixed(c, &w.cluster)
	wire.Int(c, &w.generation)
}

func (w *watermark) votes(c *wire.Codec) {
	wire.Int(c, &w.epoch)
	wire.Each(c, &w.closed, wire.Fixed[clock.Timestamp])
}

// Voted returns what the watermark tells of. It is not among the Owners, so one that is left in an emptied folder keeps no node out.
func (l *Logs) Voted() cluster.Voted {
	w := l.watermark.synced
	if w == nil {
		return cluster.Voted{}
	}
	return cluster.Voted{Epoch: w.epoch, Cluster: w.cluster, Generation: w.generation}
}

// of returns how far the node may have voted in a log.
func (w *watermark) of(name Name) clock.Timestamp {
	switch {
	case name.Epoch < w.epoch:
		return cluster.Never
	case name.Epoch > w.epoch || int(name.Log) >= len(w.closed):
		return 0
	}
	return w.closed[name.Log]
}

// raised returns a copy that covers a log through a timestamp.
func (w *watermark) raised(name Name, through clock.Timestamp) *watermark {
	next := &watermark{epoch: name.Epoch}
	if w.epoch == name.Epoch {
		next.closed, next.cluster, next.generation = slices.Clone(w.closed), w.cluster, w.generation
	}
	for len(next.closed) <= int(name.Log) {
		next.closed = append(next.closed, 0)
	}
	next.closed[name.Log] = max(next.closed[name.Log], through)
	return next
}

// beginWatermark writes the file anew. If that was not whole, it must also cover all that the segments tell of.
func (l *Logs) beginWatermark() error {
	w := cmp.Or(l.watermark.synced, new(watermark))
	for _, r := range l.replicas {
		if l.watermark.whole || r.name.Epoch < w.epoch {
			continue
		}
		// A lost end without a bound speaks for itself, for as long as it matters.
		through := max(r.synced(), r.beyond())
		for _, e := range r.lostEnds {
			if e.through != cluster.Never {
				through = max(through, e.through)
			}
		}
		w = w.raised(r.name, through)
	}
	return l.watermark.begin(l.disk, w)
}

// watermarkOf returns how far this process may vote in a log of the present epoch, which earlier ones may have too.
func (l *Logs) watermarkOf(name Name) clock.Timestamp {
	if w := l.watermark.synced; w != nil && w.epoch == name.Epoch {
		return w.of(name)
	}
	return 0
}

// compareWithWatermark gives a lost end to each log of a new epoch that has less than an earlier process has voted for.
func (l *Logs) compareWithWatermark() {
	for id := range l.epoch.Logs {
		name := Name{l.epoch.Number, cluster.LogID(id)}
		through := l.watermarkOf(name)
		if r := l.replica(name); through == 0 || r != nil && through <= r.synced() {
			continue
		}
		l.env.Logger().Warn("a log lacks entries that were synced here", "epoch", name.Epoch, "log", name.Log, "file", l.disk.watermarkPath())
		r := l.ensure(name.Log)
		r.lostEnds, r.found = append(r.lostEnds, lostEnd{through: through}), max(r.found, through)
	}
}

// raiseWatermark begins to cover what the voters have synced, unless a write is in progress.
func (l *Logs) raiseWatermark(now time.Duration) {
	w := &l.watermark
	if w.writingSince != 0 {
		return
	}
	next := w.synced
	for _, r := range l.current {
		// A run that has skipped ahead has nothing on disk to show for it until its first write.
		if r.voter != nil && r.seal == nil && r.synced() > r.votable && len(r.head().places) > 0 {
			next = next.raised(r.name, r.synced())
		}
	}
	if next == w.synced {
		return
	}
	next.cluster, next.generation = l.epoch.Cluster, l.epoch.Generation
	w.writingSince = now
	w.raise(next).Start(l.env, actor.LogWatermarks, func(err error) {
		if err != nil {
			l.disk.fail(l.env, "writing the commit log's watermark", err)
			return
		}
		w.synced, w.writingSince = next, 0
		for _, r := range l.current {
			r.votable = max(r.votable, l.watermarkOf(r.name))
		}
	})
}
