package adjudicator

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/adjudicator/rowtable"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport"
)

// A cluster that is sized for calls cannot carry its load with a cold adjudicator. So the heirs follow their own replicas
// of the log into tables of their own. The log says nothing of reads, so the adjudicator also sends them a sample
// of the keys that it looks up. Their misses among those set off the same scans that its own would.

func init() { transport.Register[lookedUp](46, transport.Normal) }

const (
	// An heir's table must be within the log's tail when it takes over.
	followEvery = 25 * time.Millisecond
	// A table is behind if the frontier is behindAfter ahead of it. To catch up costs far less than to fill another. So it is given up only
	// at maxFollowLag, if its process has been no heir for keepRowsFor, or if it is an heir's and has stood still for stuckAfter.
	behindAfter, stuckAfter   = 500 * time.Millisecond, 10 * time.Second
	keepRowsFor, maxFollowLag = time.Minute, 2 * keepRowsFor
	// An heir is warm once the samples have set off no scan for warmAfter.
	warmAfter = 5 * sampleEvery

	// One key in sampleOneIn is sent, every sampleEvery. The number is a prime, so that it favours no key of a call.
	sampleOneIn       = 509
	sampleEvery       = 200 * time.Millisecond
	maxSampleBytes    = 32 << 10
	maxSampledFilters = 256
)

// lookedUp has a sample of the keys that an adjudicator has looked up, encoded one after another.
type lookedUp struct {
	keys []byte
	// filters has one for each sampled scan that a filter answered.
	filters []rowtable.FilterID
}

func (m *lookedUp) Fields(c *wire.Codec) {
	wire.Bytes(c, &m.keys)
	wire.Each(c, &m.filters, func(c *wire.Codec, id *rowtable.FilterID) {
		wire.Int(c, &id.Table)
		wire.Int(c, &id.Prefix)
		c.Require(0 < id.Prefix && id.Prefix <= math.MaxUint16)
	})
}

// sample gathers the next lookedUp.
type sample struct {
	skip, skipFilters int
	filters           []rowtable.FilterID
	out               wire.Codec
}

func (s *sample) note(key keys.Key, oneIn int) {
	if s.skip--; s.skip < 0 {
		s.skip = oneIn - 1
		s.add(key)
	}
}

func (s *sample) noteFilter(id rowtable.FilterID, oneIn int) {
	if s.skipFilters--; s.skipFilters < 0 && len(s.filters) < maxSampledFilters {
		s.skipFilters, s.filters = oneIn-1, append(s.filters, id)
	}
}

func (s *sample) add(key keys.Key) {
	if len(s.out.Buffer())+len(key) < maxSampleBytes {
		key.Fields(&s.out)
	}
}

func (t *term) sendSample(epoch *cluster.Epoch, now time.Duration) {
	if !slices.ContainsFunc(t.threads, func(th *thread) bool { return len(th.sample.out.Buffer()) > 0 }) || !t.sampling.Due(now, sampleEvery) {
		return
	}
	m := new(lookedUp)
	for _, th := range t.threads {
		m.keys, th.sample.out = append(m.keys, th.sample.out.Buffer()...), wire.Codec{}
		m.filters, th.sample.filters = append(m.filters, th.sample.filters...), nil
	}
	standby, elsewhere := epoch.Heirs()
	if standby.Node != "" {
		t.env.Send(standby.Node, actor.Adjudicator, m)
	}
	if elsewhere.Node != "" && elsewhere != standby {
		t.env.Send(elsewhere.Node, actor.Adjudicator, m)
	}
}

// heir is the state of a process that keeps a table of rows, and has no term.
type heir struct {
	keepRowsUntil time.Duration
	following     actor.Every
	// advanced is when the table last took in some of the log, and filling when it last had rows to load. Both
	// keep up with the time while the process is no heir, since it may then be sent neither the log nor samples.
	advanced, filling time.Duration
	// asking says that the commit log has yet to answer.
	asking bool
	// staysCold says that heirs' tables are switched off in the epoch.
	staysCold bool
}

// follow keeps up the table of a process that has no term. It returns how long it can go without being called again.
func (a *Adjudicator) follow(now time.Duration) time.Duration {
	a.forgetDoubtfulRows()
	epoch, frontier := a.board.View.Load().Epoch, a.board.Store.Load().Frontier
	if standby, elsewhere := epoch.Heirs(); standby != a.board.Self && elsewhere != a.board.Self {
		a.advanced, a.filling = now, now
	} else {
		a.keepRowsUntil = now + keepRowsFor
		if a.rows == nil && frontier >= epoch.Start && !a.staysCold {
			a.beginRows(epoch.Number, epoch.Generation, frontier)
			a.advanced, a.filling = now, now
		}
	}
	a.postWarmth(a.reviewRows(epoch, frontier, now))
	if a.countRows(); a.rows == nil {
		return time.Second
	}
	if a.following.Due(now, followEvery) {
		a.rows.tidy(a.RowLimits.SweptKeys)
		a.askDurable()
	}
	return min(a.following.Wait(now), a.load(now), a.stores.Flush(now))
}

// reviewRows drops a table that is of no more use, and otherwise returns its state.
func (a *Adjudicator) reviewRows(epoch *cluster.Epoch, frontier clock.Timestamp, now time.Duration) cluster.TableState {
	r := a.rows
	if r == nil {
		return cluster.TableBehind
	}
	lag := epoch.Age(r.Through(), frontier)
	if len(r.paid) > 0 || lag > behindAfter {
		a.filling = now
	}
	stuck := lag > stuckAfter && now > a.advanced+stuckAfter
	switch {
	case a.staysCold, stuck, lag > maxFollowLag, now > a.keepRowsUntil, r.generation < epoch.Generation:
		a.dropRows()
		return cluster.TableBehind
	case lag > behindAfter:
		return cluster.TableBehind
	case now < a.filling+warmAfter:
		return cluster.TableFilling
	}
	return cluster.TableWarm
}

// postWarmth tells control of the table.
func (a *Adjudicator) postWarmth(state cluster.TableState) {
	var warmth cluster.Warmth
	if a.rows != nil {
		warmth = cluster.Warmth{Pages: a.rows.Usage().Rows / a.RowLimits.PageRows, State: state}
	}
	if warmth != *a.board.Warmth.Load() {
		a.board.Warmth.Store(new(warmth))
	}
}

func (a *Adjudicator) askDurable() {
	if !a.asking {
		a.asking = true
		a.env.Post(actor.CommitLog, &commitlog.AskDurable{Epoch: a.rows.epoch, Generation: a.rows.generation, After: a.rows.Through()})
	}
}

func (a *Adjudicator) takeDurable(m *commitlog.Durable) {
	a.asking = false
	r := a.rows
	if a.term != nil || r == nil || m.Asked != (commitlog.AskDurable{Epoch: r.epoch, Generation: r.generation, After: r.Through()}) {
		return
	}
	if m.Through > r.Through() {
		a.advanced = a.env.Now()
	}
	if r.epoch = m.Epoch; !r.applyEntries(m.Entries, m.Through) {
		a.dropRows()
	} else if m.More {
		a.askDurable()
	}
}

// takeSample fetches those of the adjudicator's keys that this heir lacks. Each stands for many that were not sampled.
func (a *Adjudicator) takeSample(m *lookedUp) {
	r := a.rows
	if a.term != nil || r == nil {
		return
	}
	for _, id := range m.filters {
		if !r.FilterIsComplete(id) {
			a.payForPass(purpose{id, true}, a.RowLimits.SampleOneIn)
		}
	}
	read := new(store.Read)
	for in := wire.Decoder(m.keys); in.More(); {
		var key keys.Key
		if key.Fields(&in); in.Err() != nil {
			return
		}
		if _, known := r.Get(key, key.Hash()); !known {
			read.Rows = append(read.Rows, recent.Row{Key: key})
		}
	}
	a.readForRows(read, func() {
		if read.Err != nil {
			return
		}
		for _, row := range read.Rows {
			r.Fill(row.Key, row.Value, read.At)
		}
		a.noteMisses(read.Rows, a.RowLimits.SampleOneIn)
	})
}
