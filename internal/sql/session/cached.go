package session

import (
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// Every attempt at a transaction gets the same values of a sequence with a CACHE, in the same order. So it writes the
// same keys, and a rerun beside an adjudicator, which cannot wait for a block, finds its values in the program.

// nextCached draws from such a sequence.
func (r *runner) nextCached(def *catalog.Sequence, source sequence.Source) (v int64, err error) {
	d, s := r.draws(), r.session
	if source.Generation, err = r.generation(def.OID, source.Series); err != nil {
		return 0, err
	}
	if run := d.unused(source, cached); run != nil {
		return run.take(), nil
	}
	if s == nil {
		r.lacks = source
		return 0, r.sendBack()
	}
	if v, err = s.engine.sequences.Next(s.ctx, s.db, source, def.Cache); err == nil {
		d.addCached(source, v)
	}
	return v, err
}

// generation tells which blocks no setval has voided. The read is checked only to make up for a snapshot that is not fresh.
func (r *runner) generation(oid uint32, series sequence.Series) (sequence.Generation, error) {
	d, mode := r.draws(), txn.Guard
	if r.program.replays || len(d.sets) > 0 || r.session != nil && r.session.open != nil {
		mode = txn.Unchecked
	}
	d.reader.Reset(series, r.tx, mode)
	generation, err := d.reader.Generation()
	for _, set := range d.sets[:d.setsPassed] {
		if set.series == series {
			generation = max(generation, set.generation)
		}
	}
	if s := r.session; s != nil && r.interactive && !r.program.replays && s.received != d.openedBy {
		generation = max(generation, s.generationAtSite(series))
		r.noteHeldOver(oid, series, generation)
	}
	return generation, err
}

// heardGeneration is a series' generation at the site, as of the message that the Session had received.
type heardGeneration struct {
	generation sequence.Generation
	received   int64
}

// generationAtSite is for a message that has come after its transaction's snapshot, and so perhaps after a setval that the snapshot lacks.
// This site may have yet to hear of one, so the commit checks that again.
func (s *Session) generationAtSite(series sequence.Series) sequence.Generation {
	d := &s.draws
	heard, known := d.heard[series]
	if known && heard.received == s.received {
		return heard.generation
	}
	_ = s.db.Peek(s.ctx, func(tx txn.Tx) error {
		generation, err := series.GenerationAt(tx, txn.Unchecked)
		heard.generation = max(heard.generation, generation)
		return err
	})
	if d.heard == nil {
		d.heard = map[sequence.Series]heardGeneration{}
	}
	heard.received = s.received
	d.heard[series] = heard
	return heard.generation
}

// addCached notes a value that has just been drawn.
func (d *draws) addCached(source sequence.Source, v int64) {
	d.add(valueRun{source: source, Block: sequence.Block{First: v, Count: 1}, origin: cached, used: 1})
}

// drawMore follows a rerun that wanted a value which the gateway's own attempt had not. It doubles what
// the program has of that series.
func (s *Session) drawMore(wanted []byte) error {
	var source sequence.Source
	if err := wire.Decode(wanted, &source); err != nil {
		return err
	}
	more := int64(1)
	for _, r := range s.draws.runs {
		if r.source == source {
			more += r.Count
		}
	}
	for range more {
		v, err := s.engine.sequences.Next(s.ctx, s.db, source, more)
		if err != nil {
			return err
		}
		s.draws.addCached(source, v)
	}
	if st := s.program.firstExecuted(); st != nil {
		st.noteShortage(shortage{source, min(2*more-1, maxSpares), s.engine.env.Now().Add(shortageMemory)})
	}
	return nil
}

// shortage says that a rerun of a program has lacked values. For a while, programs that begin with the same
// statement draw so many beforehand. Those that no attempt uses are a gap, which is cheaper than a round trip.
type shortage struct {
	source sequence.Source
	count  int64
	until  time.Time
}

const shortageMemory, maxSpares, maxShortagesKept = time.Minute, 16, 4

func (p *program) firstExecuted() *statement {
	for i := range p.ops {
		if p.ops[i].kind == opExecute {
			return p.ops[i].statement
		}
	}
	return nil
}

func (st *statement) noteShortage(latest shortage) {
	list := []shortage{latest}
	if old := st.shortages.Load(); old != nil {
		for _, earlier := range *old {
			if earlier.source.Series != latest.source.Series && len(list) < maxShortagesKept {
				list = append(list, earlier)
			}
		}
	}
	st.shortages.Store(&list)
}

// drawSpares comes before a one-message transaction's first attempt.
func (s *Session) drawSpares() {
	st := s.program.firstExecuted()
	if st == nil || st.shortages.Load() == nil || len(s.draws.runs) > 0 {
		return
	}
	for _, short := range *st.shortages.Load() {
		for i := int64(0); i < short.count && s.engine.env.Now().Before(short.until); i++ {
			if v, ok := s.engine.sequences.Spare(s.db, short.source); ok {
				s.draws.addCached(short.source, v)
			}
		}
	}
}
