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

// A cluster that is sized for calls cannot carry its load with a cold adjudicator. So its likely successors, the epoch's Keepers, follow
// their own replicas of the log into tables of their own. The log says nothing of reads, so the adjudicator also sends them a sample
// of the keys that it looks up. Their misses among those, and among the log's writes, set off the same scans that its own would.

func init() { transport.Register[lookedUp](46, transport.Normal) }

const (
	// An heir's table must be within the log's tail when it takes over.
	followEvery = 25 * time.Millisecond
	// A table is behind if the frontier is behindAfter ahead of it. To catch up costs far less than to fill another. So it is given up only
	// at maxFollowLag, if its process has been no heir for keepRowsFor, or if it is an heir's and has stood still for stuckAfter.
	behindAfter, stuckAfter   = 500 * time.Millisecond, 10 * time.Second
	keepRowsFor, maxFollowLag = time.Minute, 2 * keepRowsFor
	// A keeper that is behind asks another holder of the log, once its own replica has given it nothing for askOthersAfter.
	askOthersAfter = 200 * time.Millisecond
	// An heir is warm once it has had warmKeys in samples, and no scan for warmAfter. One that has stopped short
	// of its end counts until so many more keys have not asked for it.
	warmAfter, warmKeys = 5 * sampleEvery, 64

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
	for _, keeper := range epoch.Keepers() {
		t.env.Send(keeper.Node, actor.Adjudicator, m)
	}
}

// heir is the state of a process that keeps a table of rows, and has no term.
type heir struct {
	keepRowsUntil time.Duration
	// followsOn says that the table follows the log until then, even if its process is no keeper. That is worth its cost only if
	// the load was heavy when the process last was one. Otherwise the table waits, and catches up if it is wanted again.
	followsOn bool
	following actor.Every
	// advanced is when the table last took in some of the log, and filling when it last had rows to load. Both
	// keep up with the time while the process is no heir, since it may then be sent neither the log nor samples.
	advanced, filling time.Duration
	// askingOthers paces the questions to other holders, and othersAsked counts those since the table last advanced.
	askingOthers actor.Every
	othersAsked  int
	// asking says that the commit log has yet to answer.
	asking bool
	// keeps says whether the process is among the Keepers of keepsIn.
	keeps   bool
	keepsIn *cluster.Epoch
	// staysCold says that heirs' tables are switched off in the epoch.
	staysCold bool
}

// follow keeps up the table of a process that has no term. It returns how long it can go without being called again.
func (a *Adjudicator) follow(now time.Duration) time.Duration {
	a.forgetDoubtfulRows()
	view, frontier := a.board.View.Load(), a.board.Store.Load().Frontier
	epoch := view.Epoch
	if epoch != a.keepsIn {
		a.keepsIn, a.keeps = epoch, slices.Contains(epoch.Keepers(), a.board.Self)
	}
	if !a.keeps {
		a.advanced, a.filling = now, now
	} else {
		a.keepRows(now)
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
		if a.keeps || a.followsOn {
			a.askDurable()
		}
		if a.keeps && epoch.Age(a.rows.Through(), frontier) > behindAfter && now > a.advanced+askOthersAfter && a.askingOthers.Due(now, askOthersAfter) {
			a.askOtherHolder(view)
		}
	}
	return min(a.following.Wait(now), a.load(now), a.stores.Flush(now))
}

func (a *Adjudicator) keepRows(now time.Duration) {
	a.keepRowsUntil, a.followsOn = now+keepRowsFor, a.board.View.Load().Loaded
}

// reviewRows drops a table that is of no more use, and otherwise returns its state.
func (a *Adjudicator) reviewRows(epoch *cluster.Epoch, frontier clock.Timestamp, now time.Duration) cluster.TableState {
	r := a.rows
	if r == nil {
		return cluster.TableBehind
	}
	lag := epoch.Age(r.Through(), frontier)
	if len(r.paid)+r.awaited > 0 || lag > behindAfter {
		a.filling = now
	}
	stuck := lag > stuckAfter && now > a.advanced+stuckAfter
	switch {
	case a.staysCold, stuck, lag > maxFollowLag, now > a.keepRowsUntil, r.generation < epoch.Generation:
		a.dropRows()
		return cluster.TableBehind
	case lag > behindAfter:
		return cluster.TableBehind
	case now < a.filling+warmAfter, r.sampled < warmKeys, r.hasStoppedShort():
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
		a.Counters.Rows.Warm.Store(warmth.State == cluster.TableWarm)
	}
}

func (a *Adjudicator) askDurable() {
	if !a.asking {
		a.asking = true
		a.env.Post(actor.CommitLog, new(a.rows.question()))
	}
}

func (r *resident) question() commitlog.AskDurable {
	return commitlog.AskDurable{Epoch: r.epoch, Generation: r.generation, After: r.Through()}
}

// askOtherHolder is for a stretch in which this node did not vote. It will never hold that of a past epoch, and to catch up
// takes a tenth of the time that was missed, where to fill another table takes minutes. The nearest holders take turns.
func (a *Adjudicator) askOtherHolder(view *cluster.View) {
	past, known := view.Epoch.After(a.rows.Through())
	if !known || len(past.Holders) != 1 || a.board.Format() < wire.Format11 {
		return
	}
	var nearest []*cluster.Peer
	for i := range view.Peers {
		peer := &view.Peers[i]
		holds := peer.Alive && !peer.Quiet && peer.Node != a.board.Self.Node && slices.Contains(past.Holders[0], peer.Node)
		if holds && len(nearest) < cluster.FullSite {
			nearest = append(nearest, peer)
		}
	}
	if len(nearest) > 0 {
		a.env.Send(nearest[a.othersAsked%len(nearest)].Node, actor.CommitLog, new(a.rows.question()))
		a.othersAsked++
	}
}

func (a *Adjudicator) takeDurable(from cluster.NodeID, m *commitlog.Durable) {
	own := from == a.board.Self.Node
	a.asking = a.asking && !own
	r := a.rows
	if a.term != nil || r == nil || m.Asked != r.question() {
		return
	}
	if m.Through > r.Through() {
		a.advanced, a.othersAsked = a.env.Now(), 0
	}
	if r.epoch = m.Epoch; !r.applyEntries(m.Entries, m.Through) {
		a.dropRows()
		return
	}
	for _, wanted := range r.missedWrites {
		a.payForPass(wanted, a.RowLimits.SampleOneIn)
	}
	switch r.missedWrites = r.missedWrites[:0]; {
	case !m.More:
	case own:
		a.askDurable()
	default:
		a.env.Send(from, actor.CommitLog, new(r.question()))
	}
}

// heirSamples is what an heir has learnt of the keys that are in use.
type heirSamples struct {
	// sampled counts the keys that it has been sent, and inUse has their tables.
	sampled int
	inUse   map[keys.Table]bool
	// One commit in oneIn is looked at, and skip is how many are left until the next. missedWrites has what those have lacked.
	skip, oneIn  int
	missedWrites []purpose
}

// sampleWrites comes before a table follows a commit. A sampled key has mostly been written by the time that it gets here,
// and is then found whatever the table had. So only the log can show that a table which is mostly written has yet to be loaded.
func (r *resident) sampleWrites(c *commitlog.Commit) {
	if r.skip--; r.skip >= 0 || r.inUse == nil {
		return
	}
	r.skip = r.oneIn - 1
	for _, w := range smallWrites(c) {
		if table := w.Key.Table(); c.Reruns > 0 && table >= keys.FirstUserTable && r.inUse[table] && r.Keeps(w.Key) {
			wanted := purpose{rowtable.FilterID{Table: table}, w.Op == keys.Insert}
			if _, known := r.Peek(w.Key); !known && (wanted.forFilter && r.FilterGains(wanted.FilterID, w.Key) || !wanted.forFilter && r.HasRoom()) {
				r.missedWrites = append(r.missedWrites, wanted)
			}
		}
	}
}

func (r *resident) hasStoppedShort() bool {
	for _, p := range r.passes {
		if p.scan != nil && r.sampled < p.paidAt+warmKeys {
			return true
		}
	}
	return false
}

// takeSample fetches those of the adjudicator's keys that this heir lacks. Each stands for many that were not sampled.
func (a *Adjudicator) takeSample(m *lookedUp) {
	r := a.rows
	if a.term != nil || r == nil {
		return
	}
	for _, id := range m.filters {
		a.payForFilter(id, nil, a.RowLimits.SampleOneIn)
	}
	if r.inUse == nil || len(r.inUse) > maxPasses {
		r.inUse, r.oneIn = map[keys.Table]bool{}, a.RowLimits.SampleOneIn
	}
	read := new(store.Read)
	for in := wire.Decoder(m.keys); in.More(); {
		var key keys.Key
		if key.Fields(&in); in.Err() != nil {
			return
		}
		r.sampled, r.inUse[key.Table()] = r.sampled+1, true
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
