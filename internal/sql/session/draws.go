package session

import (
	"maps"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// draws is what a transaction has of sequences: see nextval.go.
type draws struct {
	// These outlast an attempt, so that the next one need not claim its values again.
	runs    []valueRun
	sets    []madeSet
	signals signals
	// earlySets counts the first of sets, if a discarded run of the present message has made them.
	earlySets int
	// overtaken has the calls of setval for which the present message is being run again.
	overtaken []heldSet
	// recalled has the series whose blocks it has voided, each with a snapshot as of which no node had one.
	recalled map[sequence.Series]clock.Timestamp
	// setting has the series that an attempt at a one-message transaction has set. Later ones would conflict with their own claims of those.
	setting []sequence.Series
	// heldOver has the series of which it has drawn a value that it had claimed, or whose block it had seen in force, in an earlier message.
	heldOver []heldOver
	// inForceAt has, for some series, the site's last change of any sequence as of which a draw has found them in force.
	inForceAt map[sequence.Series]clock.Timestamp
	// openedBy is the Session's received as of its snapshot, and heard what the site knew of generations in later messages.
	openedBy int64
	heard    map[sequence.Series]heardGeneration
	// lookedAt has the series whose last_value it has read.
	lookedAt map[sequence.Series]bool
	// waitedUntil is the site's newest snapshot as of the transaction's last wait for a lock. As in PostgreSQL, what it
	// draws after that is above what the lock's earlier holders drew, even if its own snapshot could not move.
	waitedUntil clock.Timestamp
	// overtakenAt, if not 0, is a snapshot by which others have drawn values since the present statement first called setval.
	overtakenAt clock.Timestamp
	// mustClaim keeps its attempts from moving the counters themselves. lostCounting says that one has done so in vain.
	mustClaim, lostCounting bool
	// staysHere says that it has turned out to be one that only its gateway can run.
	staysHere bool
	// opening is the fingerprint of its first statement, and expected what it will probably draw.
	opening  uint64
	expected needs
	// givenBack, if not nil, is closed once its unused values have been returned.
	givenBack chan struct{}

	// reached is of the last attempt at a one-message transaction.
	reached reached
	// doubt is the error of a setval that has gone ahead of such an attempt, and may or may not have taken effect.
	doubt error

	// The rest is of the present attempt.
	currvals
	finality finality
	held     []heldSet
	// counting says that it moves the counters itself, and not only those that it sets.
	counting bool
	counters []counter
	// open is an index below which it has used up every run, and setsPassed counts the sets that it has come to.
	open, setsPassed int
	acts
	// reader is used again for each read of a generation.
	reader sequence.Counter
}

// counter is one that an attempt moves itself.
type counter struct {
	sequence.Counter
	source sequence.Source
	drawn  int64
	isSet  bool
}

// origin says where a run has come from.
type origin uint8

const (
	// A claimed run is the transaction's own claim, and a cached one is of its node's block.
	claimed origin = iota
	cached
)

// valueRun is consecutive values that a transaction has to itself.
type valueRun struct {
	source sequence.Source
	sequence.Block
	origin origin
	// asOf is a timestamp up to which no commit has a later value, if the run is claimed.
	asOf clock.Timestamp
	// used counts the values that the present attempt has drawn, and shown the most that any has.
	used, shown int64
	// received is that of the Session when the run was claimed, or last found to be in force.
	received int64
}

// maxRuns bounds the memory of a transaction's draws. Beyond it each attempt takes cached values of its own.
const maxRuns = 1 << 16

var errTooManyClaims = pgerr.New(pgerr.LimitExceeded, "a transaction may wait for values of sequences %d times; split it into several", maxRuns)

// Fields has what a rerun needs.
func (r *valueRun) Fields(c *wire.Codec) {
	r.source.Fields(c)
	wire.Int(c, &r.origin)
	wire.Int(c, &r.First)
	wire.Int(c, &r.Count)
	wire.Int(c, &r.used)
}

func (r *valueRun) next() int64 { return r.First + r.used*r.source.Increment }

func (r *valueRun) take() int64 {
	v := r.next()
	r.used++
	r.shown = max(r.shown, r.used)
	return v
}

// tail returns the values that no attempt has drawn.
func (r *valueRun) tail() sequence.Tail { return r.TailAfter(r.source.Range, min(r.shown, r.Count)) }

// beginAttempt begins an attempt, which moves the counters itself if it may.
func (d *draws) beginAttempt(final finality, mayCount bool) {
	d.finality = final
	if d.counting = mayCount && !d.mustClaim; !d.counting && len(d.counters) > 0 {
		d.lostCounting, d.expected = true, nil
		for i := range d.counters {
			d.expected = d.expected.with(d.counters[i].source, d.counters[i].drawn)
		}
	}
	d.counters = d.counters[:0]
	d.rewind()
}

// endCounting keeps whatever follows an attempt from moving counters that nobody would write.
func (d *draws) endCounting() { d.counting, d.finality = false, finalNow }

// forgetAttempt drops an attempt that says nothing of whether a counter is busy.
func (d *draws) forgetAttempt() {
	d.counters, d.setting, d.reached = d.counters[:0], nil, reached{}
	d.beginAttempt(finalNow, false)
}

func (d *draws) rewind() {
	for i := range d.runs {
		d.runs[i].used = 0
	}
	d.open, d.setsPassed, d.acts, d.held, d.currvals = 0, 0, acts{}, nil, currvals{latest: d.latest[:0]}
}

// mark returns a function that takes the present attempt back to where it is now. A counter stays where it has been moved to.
func (d *draws) mark() (back func()) {
	runs, held, setsPassed, before := slices.Clone(d.runs), slices.Clone(d.held), d.setsPassed, d.currvals
	before.latest = slices.Clone(d.latest)
	signalsPassed := maps.Clone(d.signalsPassed)
	return func() {
		d.rewind()
		for i := range runs {
			d.runs[i].used = min(runs[i].used, d.runs[i].Count)
		}
		d.held, d.signalsPassed = slices.Clone(held), maps.Clone(signalsPassed)
		d.setsPassed, d.currvals = setsPassed, currvals{append(d.latest, before.latest...), before.last, before.discarded}
	}
}

func (d *draws) counterOf(series sequence.Series) *counter {
	for i := len(d.counters) - 1; i >= 0 && d.finality == finalAtCommit; i-- {
		if d.counters[i].Series == series {
			return &d.counters[i]
		}
	}
	return nil
}

// mayMove reports whether the present attempt draws from a series by moving its counter.
func (d *draws) mayMove(series sequence.Series) bool {
	// Its snapshot may lack a setval that has gone ahead of it.
	return d.counting && !d.hasSet(series) || d.finality == finalAtCommit && slices.Contains(d.setting, series)
}

// count returns the counter of a series, for the present attempt to move.
func (d *draws) count(source sequence.Source, tx txn.Tx) (*counter, error) {
	if c := d.counterOf(source.Series); c != nil {
		return c, nil
	}
	d.counters = slices.Grow(d.counters, 1)[:len(d.counters)+1]
	c := &d.counters[len(d.counters)-1]
	c.Reset(source.Series, tx, txn.Guard)
	c.source, c.drawn, c.isSet = source, 0, false
	if !slices.Contains(d.setting, source.Series) {
		return c, nil
	}
	// What earlier attempts have claimed would be a gap in a quiet sequence.
	for _, run := range slices.Backward(d.runs) {
		if run.origin != claimed || run.source.Series != source.Series || run.Count == 0 {
			continue
		}
		if err := c.GiveBack(run.source.Range, run.TailAfter(run.source.Range, run.used)); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (d *draws) nextCounted(source sequence.Source, tx txn.Tx) (int64, error) {
	c, err := d.count(source, tx)
	if err != nil {
		return 0, err
	}
	c.drawn++
	v, err := c.Next(source.Range)
	if set := d.reached.lastOf(source.Series); set != nil && c.isSet && err == nil {
		set.to = sequence.Position{Last: v, Called: true}
	}
	return v, err
}

// writeCounters ends an attempt whose answer may be shown.
func (d *draws) writeCounters(tx txn.Tx) (err error) {
	for i := 0; i < len(d.counters) && err == nil; i++ {
		err = d.counters[i].Flush(tx.WriteCounter)
	}
	return err
}

// hideUncommitted follows an attempt that was not decided. Others may get the values that it counted, so currval must not show them.
func (d *draws) hideUncommitted() {
	if len(d.counters) > 0 {
		d.latest, d.last = d.latest[:0], 0
	}
}

// unused returns the run that has the next value for a source, or nil. It passes over values that the range no longer has.
func (d *draws) unused(source sequence.Source, from origin) *valueRun {
	for d.open < len(d.runs) && d.runs[d.open].used >= d.runs[d.open].Count {
		d.open++
	}
	for i := d.open; i < len(d.runs); i++ {
		r := &d.runs[i]
		if r.origin != from || r.source.Series != source.Series || r.source.Increment != source.Increment || r.source.Generation != source.Generation {
			continue
		}
		for ; r.used < r.Count; r.used++ {
			if source.Contains(r.next()) {
				return r
			}
		}
	}
	return nil
}

// used counts the values of a series' runs that the present attempt has drawn.
func (d *draws) used(series sequence.Series) (n int64) {
	for i := range d.runs {
		if d.runs[i].source.Series == series {
			n += d.runs[i].used
		}
	}
	return n
}

// surrender gives up what is left of a series' last claim, which was for another definition. So ALTER SEQUENCE leaves no gap.
func (d *draws) surrender(series sequence.Series) (unused sequence.Tail) {
	for i := len(d.runs) - 1; i >= 0; i-- {
		r := &d.runs[i]
		if r.source.Series != series || r.origin != claimed {
			continue
		}
		if r.shown < r.Count && !r.Wrapped {
			unused, r.Count, r.used = r.tail(), r.shown, min(r.used, r.shown)
		}
		break
	}
	return unused
}

// dropUnused makes a gap of the rest of a series' runs.
func (d *draws) dropUnused(series sequence.Series) {
	for i := range d.runs {
		if r := &d.runs[i]; r.source.Series == series {
			r.Count = r.used
		}
	}
}

// add appends a run, or lengthens the one that it follows on from.
func (d *draws) add(run valueRun) {
	const nearby = 8 // A row seldom draws from more sequences.
	for i := len(d.runs) - 1; i >= max(0, len(d.runs)-nearby); i-- {
		r := &d.runs[i]
		if r.source.Series != run.source.Series {
			continue
		}
		alike := r.source == run.source && r.origin == run.origin && r.Generation == run.Generation && r.Wrapped == run.Wrapped
		if alike && r.shown <= r.Count && r.First+r.Count*r.source.Increment == run.First {
			r.Count, r.used, r.asOf, d.open = r.Count+run.Count, r.used+run.used, run.asOf, min(d.open, i)
			return
		}
		break
	}
	if len(d.runs) < maxRuns {
		d.runs = append(d.runs, run)
	}
}

// endDraws ends a transaction's draws.
func (s *Session) endDraws(committed bool) {
	d := &s.draws
	s.keepCurrvals()
	if s.habits != nil || len(d.runs) > 0 {
		s.learnHabit(committed)
	}
	s.giveBackUnused()
	s.awaitGivenBack()
	if cap(d.counters) > maxNeeds {
		d.counters = nil
	}
	*d = draws{runs: emptied(d.runs), counters: d.counters[:0], currvals: currvals{latest: emptied(d.latest)}}
	s.preamble, s.settingsRead, s.usedProcess = reuse(s.preamble), nil, false
}
