package adjudicator

import (
	"slices"
	"sync/atomic"

	"tidewater/internal/adjudicator/rowtable"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

// A lone adjudicator sees every write as it is stamped, and its heirs see it in the log. So each keeps a table of rows,
// which calls and reruns believe with no check [R12]. The table outlasts epochs. Wherever it cannot be shown to have
// had exactly the commits up to its timestamp, it is dropped, and an empty one takes its place. That is slower, and never wrong.

// RowLimits are the sizes of a table of rows. The simulator makes them all small.
type RowLimits struct {
	Bytes int
	// PageRows is the length of a page of the scans that fill it. Heirs are told of one look-up in SampleOneIn.
	PageRows, SampleOneIn int
	// SweptKeys is how many keys of a large commit have their records removed at a time.
	SweptKeys int
}

// RowLimitsFor returns the usual ones for a table of at most so many bytes.
func RowLimitsFor(bytes int) RowLimits { return RowLimits{bytes, pageRows, sampleOneIn, sweptKeys} }

// RowCounters count what the table of rows has done since the node started.
type RowCounters struct {
	// Hits counts the keys of which the table knew, and Misses those that had to be fetched.
	Hits, Misses atomic.Uint64
	// Screened counts the calls that have waited for rows without being run first.
	Screened atomic.Uint64
	// Scanned counts the rows that were read in the background, and Dropped the times that a whole table was given up.
	Evicted, Scanned, Dropped atomic.Uint64
	// Outlined counts the filters that were given the stores' outline of their tables.
	Outlined atomic.Uint64
	// Inherited counts the terms that began with the table that the process had kept.
	Inherited atomic.Uint64
	// Rows, Bytes and Filters are gauges.
	Rows, Bytes, Filters atomic.Int64
	// Warm says that its state is cluster.TableWarm.
	Warm atomic.Bool
}

// resident is a table of rows, and all that lasts exactly as long.
type resident struct {
	*rowtable.Table
	// epoch is the one in which the table's timestamp lies, in a generation.
	epoch      cluster.EpochNumber
	generation uint64
	// began is the timestamp at which it was empty.
	began clock.Timestamp
	// readAt is the highest timestamp at which stores were read for it.
	readAt clock.Timestamp
	loader
	heirSamples
	// stages are those of the log that it follows. A term has its own.
	stages stages
	// evicted has been added to the counters.
	evicted uint64
	// checked says that CheckInvariants has seen every record since the last rewind.
	checked bool

	// These are reused from one entry of the log to the next.
	commits  [maxBatch]commitlog.Commit
	foreseen rowtable.Foreseen
}

func (a *Adjudicator) beginRows(epoch cluster.EpochNumber, generation uint64, at clock.Timestamp) {
	a.dropRows()
	a.rows = &resident{Table: rowtable.New(at, a.RowLimits.Bytes), epoch: epoch, generation: generation, began: at}
}

func (a *Adjudicator) dropRows() {
	if a.rows == nil {
		return
	}
	if err := a.rows.Breach(); err != nil {
		a.rowsBreach = err
		a.env.Logger().Error("the table of rows contradicts itself, so it is begun anew; please report this bug", "error", err)
	}
	a.Counters.Rows.Dropped.Add(1)
	a.rows.Close()
	a.rows = nil
}

// belongsTo reports whether all that the table has had is part of an epoch's history.
func (r *resident) belongsTo(epoch *cluster.Epoch) bool {
	cut, known := epoch.CutOf(r.epoch)
	return known && r.Through() <= cut && r.generation == epoch.Generation
}

// leaveRows takes the term's void commits out of the table, given a later epoch.
func (t *term) leaveRows(later *cluster.Epoch) {
	cut, known := later.CutOf(t.epoch.Number)
	switch {
	case t.rows == nil:
	case !known || cut < t.history.Horizon() || cut < t.rows.readAt:
		t.dropRows()
	case cut >= t.rows.Through():
		t.rows.Advance(cut)
	case t.rows.Rewind(cut, t.history.KeysAbove(cut)):
		t.rows.checked = false
	default:
		t.dropRows()
	}
}

// takeOverRows gives a new term its table. That is the one that was kept, if the last log's tail brings it to the cut.
func (t *term) takeOverRows(tail *commitlog.Tail) {
	switch r := t.rows; {
	case len(t.epoch.Logs) > 1:
		t.dropRows()
	case r != nil && r.belongsTo(t.epoch) && r.reaches(t.epoch.Start, tail):
		r.epoch, r.stages = t.number, stages{}
		t.Counters.Rows.Inherited.Add(1)
	default:
		t.beginRows(t.number, t.epoch.Generation, t.epoch.Start)
	}
}

// reaches brings the table to a cut, and reports whether it could. tail may be nil.
func (r *resident) reaches(cut clock.Timestamp, tail *commitlog.Tail) bool {
	if r.Through() >= cut {
		return r.Through() == cut
	}
	return tail != nil && tail.After <= r.Through() && r.applyEntries(tail.Entries, cut)
}

// applyEntries shows the table the commits of some entries that it lacks, up to a timestamp. It reports false if the table must be dropped.
func (r *resident) applyEntries(entries []commitlog.Entry, through clock.Timestamp) bool {
	for _, entry := range entries {
		if entry.Closed() <= r.Through() {
			continue
		}
		for in := wire.Decoder(entry.Commits()); in.More(); {
			commits := r.decodeSome(&in)
			if in.Err() != nil {
				return false
			}
			hashes, places := r.foreseen.Hashes, r.foreseen.Places
			for i := range commits {
				c := &commits[i]
				n := len(smallWrites(c))
				ownHashes, ownPlaces := hashes[:n], places[:n]
				if hashes, places = hashes[n:], places[n:]; n < len(c.Writes) {
					ownHashes = nil
				}
				if r.Through() < c.Timestamp && c.Timestamp <= through {
					if r.sampleWrites(c); !r.follow(c, ownHashes, ownPlaces) {
						return false
					}
				}
			}
		}
	}
	r.Advance(through)
	return true
}

// decodeSome decodes the next commits, and takes the cache misses of their keys together. They last until the next call.
func (r *resident) decodeSome(in *wire.Codec) []commitlog.Commit {
	n := 0
	r.foreseen.Reset()
	for in.More() {
		c := &r.commits[n]
		if cap(c.Writes) > smallTxn {
			c.Writes = nil
		}
		if c.Fields(in); in.Err() != nil {
			return nil
		}
		r.Foresee(&r.foreseen, smallWrites(c))
		if n++; n == len(r.commits) {
			break
		}
	}
	r.SeekForeseen(&r.foreseen)
	return r.commits[:n]
}

// smallWrites returns a commit's writes, or the first of them if they would not stay in the processor's cache.
func smallWrites(c *commitlog.Commit) []keys.Write { return c.Writes[:min(len(c.Writes), smallTxn)] }

// lookUp returns a key's newest value, if that is in memory. It lasts until the table is next changed.
func (th *thread) lookUp(key keys.Key, hash uint64, hint keys.Place) (value []byte, known bool) {
	t := th.t
	if t.rows == nil {
		return nil, false
	}
	th.sample.note(key, t.RowLimits.SampleOneIn)
	if value, known = t.rows.GetAt(key, hash, hint); known {
		th.hits++
	}
	return value, known
}

// fetchedAtOnce is how many fetched rows have their cache misses taken together.
const fetchedAtOnce = 64

// keepFetched puts in the table rows that the stores had at a timestamp. The history has what was written while they were on their way.
func (t *term) keepFetched(rows []recent.Row, at clock.Timestamp) {
	r := t.rows
	if r == nil || at > t.last {
		return // The frontier is in a later epoch.
	}
	r.Advance(t.last)
	r.readAt = max(r.readAt, at)
	// The table itself has all that was written above its horizon, so the history need seldom catch up.
	for some := range slices.Chunk(r.FillAll(rows, at), fetchedAtOnce) {
		var room [fetchedAtOnce]uint64
		hashes := room[:len(some)]
		for i := range some {
			hashes[i] = some[i].Key.Hash()
		}
		t.history.Warm(hashes, at)
		r.Warm(hashes)
		for i, row := range some {
			if newer, written := t.history.Newer(row.Key, hashes[i], at); written {
				r.FillNewest(row.Key, newer.Value, newer.Version)
			} else if t.history.CoversKey(row.Key, at) {
				r.FillNewest(row.Key, row.Value, at)
			}
		}
	}
	t.noteMisses(rows, 1)
}

func (a *Adjudicator) countRows() {
	var usage rowtable.Usage
	c := &a.Counters.Rows
	if r := a.rows; r != nil {
		usage = r.Usage()
		c.Evicted.Add(usage.Evicted - r.evicted)
		r.evicted = usage.Evicted
	}
	if a.term != nil {
		for _, th := range a.term.threads {
			c.Hits.Add(th.hits)
			th.hits = 0
		}
	}
	c.Rows.Store(int64(usage.Rows))
	c.Bytes.Store(int64(usage.Bytes))
	c.Filters.Store(int64(usage.Filters))
}

// Walk is posted to an adjudicator's core for a page of its table of rows, so that those can be compared with the stores'.
// Rows of dropped tables may be among them. A walk may meet a row twice, and leaves out those that were written above At.
type Walk struct {
	// At is a timestamp that a frontier has reached in Epoch.
	Epoch cluster.EpochNumber
	At    clock.Timestamp
	// Page counts from 0.
	Page int
	// Done is called as part of the core, with rows that are the caller's, and the number of pages. A row that is known to be absent
	// has no value. There are no pages if the node has no table, or if that has yet to reach At.
	Done func(rows []recent.Row, pages int)
}

func (a *Adjudicator) walk(m *Walk) {
	r := a.rows
	if r == nil || r.epoch < m.Epoch || r.Through() < m.At {
		m.Done(nil, 0)
		return
	}
	var rows []recent.Row
	var arena recent.Arena
	if m.Page < r.Pages() {
		for row := range r.Page(m.Page, m.At) {
			if row.Key = arena.Copy(row.Key); row.Value != nil {
				row.Value = arena.Copy(row.Value)
			}
			rows = append(rows, row)
		}
	}
	m.Done(rows, r.Pages())
}
