package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// Each reader uses the number of card 1, or only its existence, and then writes a card of its own.
func TestOnlyTheColumnsThatWereUsedConflict(t *testing.T) {
	t.Parallel()
	const conflict = pgerr.SerializationFailure
	signs, credits, debits := []step{{sign, 1, 0}}, []step{credit(1)}, []step{{add, 1, 1}}
	for name, c := range map[string]struct {
		reads     []step
		meanwhile [][]step
		want      pgerr.Code
	}{
		"another part":                 {[]step{{glance, 1, 0}}, [][]step{signs}, ""},
		"the same part":                {[]step{{glance, 1, 0}}, [][]step{credits}, conflict},
		"under a later write":          {[]step{{glance, 1, 0}}, [][]step{credits, signs, signs}, conflict},
		"under a second write":         {[]step{{glance, 1, 0}}, [][]step{{credit(1), {sign, 1, 0}}}, conflict},
		"under a second read":          {[]step{{glance, 1, 0}, {probe, 1, 0}}, [][]step{credits}, conflict},
		"existence":                    {[]step{{probe, 1, 0}}, [][]step{credits}, ""},
		"absence":                      {[]step{{probe, 5, 0}}, [][]step{{credit(5)}}, conflict},
		"a scan":                       {[]step{{count, 0, 0}}, [][]step{signs}, ""},
		"a scan of the same part":      {[]step{{count, 0, 0}}, [][]step{credits, signs}, conflict},
		"a filter":                     {[]step{{count, 1, 2}}, [][]step{signs}, ""},
		"into a filter":                {[]step{{count, 1, 1}}, [][]step{credits, signs}, conflict},
		"changed and back":             {[]step{{glance, 1, 0}}, [][]step{credits, debits}, conflict},
		"a scan, and back":             {[]step{{count, 0, 0}}, [][]step{credits, debits}, conflict},
		"through a filter":             {[]step{{count, 1, 1}}, [][]step{credits, debits}, conflict},
		"the same part of another row": {[]step{{glance, 1, 0}}, [][]step{{credit(3)}, {credit(3)}, signs, signs}, ""},
		"two writers":                  {[]step{{glance, 1, 0}, {sign, 1, 0}}, [][]step{signs}, conflict},
	} {
		story := func(failOver bool) func(*stage) {
			return func(s *stage) {
				s.commit(s.west, credit(1))
				steps := append([]step{credit(2)}, c.reads...)
				reader := s.submit(s.east, request{steps: steps, interactive: true, pause: 2 * time.Second})
				s.runFor(500 * ms)
				for _, steps := range c.meanwhile {
					s.commit(s.west, steps...)
				}
				if failOver {
					s.central.kill()
					defer s.central.start()
				}
				s.gets(reader, c.want)
			}
		}
		t.Run(name, func(t *testing.T) { script(t, story(false)) })
		t.Run(name+" at another owner", func(t *testing.T) { script(t, story(false), spread) })
		t.Run(name+" against the stores", func(t *testing.T) { script(t, story(true)) })
	}
}

// A one-message transaction is not run again for a write to other columns. If it is run again for another
// reason, it sees that write.
func TestRerunSeesWritesThatDidNotAbortIt(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1), credit(2))
		s.runFor(time.Second)
		s.awaitStamp(s.submit(s.central, request{steps: []step{{sign, 1, 0}, credit(2)}}))
		spared := s.submit(s.west, request{steps: []step{{glance, 1, 0}, credit(3)}})
		again := s.submit(s.west, request{steps: []step{{glance, 1, 0}, {follow, 2, 0}}})
		s.expect(s.gets(spared, "").Attempts == 1, "the first is not run again")
		s.expect(s.gets(again, "").Attempts == 2, "the second is")
	})
}

// A wait for card 2 moves the snapshot past a write to a part of card 1 that has not been used. Nothing checks
// that write afterwards, so the transaction must not go on with the card that it has at hand.
func TestMovedSnapshotShowsTheColumnsThatWereNotUsed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, meanwhile, after step }{
		"read":    {step{glance, 1, 0}, step{sign, 1, 0}, step{get, 1, 0}},
		"updated": {step{probe, 1, 0}, credit(1), credit(1)},
	} {
		t.Run(name, func(t *testing.T) {
			underBothPlacements(t, func(s *stage) {
				s.commit(s.west, credit(1), credit(2))
				op := s.submit(s.east, request{steps: []step{c.before, {lock, 2, 0}, c.after}, interactive: true, pause: time.Second})
				s.runFor(1300 * ms)
				rival := s.commit(s.west, c.meanwhile, credit(2))
				s.expect(s.gets(op, "").Start >= rival.Commit, "the snapshot of %v moves past %v", op, rival)
			})
		})
	}
}

func TestReplayTakesANewStart(t *testing.T) {
	t.Parallel()
	for name, r := range map[string]request{
		"commuted":          {steps: []step{{tally, 1, 1}}},
		"run again":         {steps: []step{{tally, 1, 1}, {tally, 1, 1}}},
		"at its gateway":    {steps: []step{{tally, 1, 1}}, local: true},
		"repeatable read":   {steps: []step{{tally, 1, 1}, {get, 2, 0}}, Options: txn.Options{Isolation: txn.RepeatableRead}},
		"beyond the memory": {steps: []step{{tally, 1, 1}}, pause: 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				s.commit(s.west, credit(1))
				r.interactive, r.Replays, r.pause = true, true, max(r.pause, time.Second)
				op := s.submit(s.east, r)
				s.runFor(500 * ms)
				rival := s.commit(s.west, credit(1))
				for ; !op.over; s.runFor(500 * ms) {
					s.commit(s.west, credit(3))
				}
				s.expect(s.gets(op, "").Attempts == 2 && op.Start >= rival.Commit, "%v follows %v", op, rival)
			})
		})
	}
}

// Card 2 has been shown. Snapshot isolation does not check it, but a replay must show it again.
func TestReplayMustGiveTheSameAnswer(t *testing.T) {
	t.Parallel()
	for _, isolation := range []txn.Isolation{txn.Serializable, txn.RepeatableRead} {
		script(t, func(s *stage) {
			s.commit(s.west, credit(1))
			r := request{steps: []step{{get, 2, 0}, {tally, 1, 1}}, interactive: true, pause: time.Second, Options: txn.Options{Isolation: isolation, Replays: true}}
			both := s.submit(s.east, r)
			r.steps = []step{{get, 2, 0}, {tally, 3, 1}}
			onlyRead := s.submit(s.east, r)
			s.runFor(500 * ms)
			s.commit(s.west, credit(1), credit(2))
			s.gets(both, pgerr.SerializationFailure)
			s.gets(onlyRead, map[txn.Isolation]pgerr.Code{txn.Serializable: pgerr.SerializationFailure}[isolation])
		})
	}
}

// A transaction that could be replayed, and is not, keeps its start. So its owners must report each version too.
func TestRowThatPassesThroughAReplayablePredicateIsNoticed(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for i, owner := range s.machines {
			card := s.card(owner, 0)
			s.commit(s.west, credit(card))
			steps := []step{{kind: sift, arg: 1}, {kind: claim, row: uint8(i)}}
			op := s.submit(s.east, request{steps: steps, interactive: true, pause: time.Second, Options: txn.Options{Replays: true}})
			s.runFor(1300 * ms)
			s.commit(s.west, credit(card))
			last := s.commit(s.west, credit(card))
			s.expect(s.gets(op, "").Start >= last.Commit, "%v is replayed after %v", op, last)
			s.runFor(2 * time.Second)
		}
	}, spread)
}

// A commit that has been open for longer than any row's versions are kept outlives writes to other columns of what it read.
func TestLongTransactionOutlivesManyWritesToOtherColumns(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		op := s.submit(s.east, request{steps: []step{{glance, 1, 0}, {probe, 1, 0}, credit(2)}, interactive: true, linger: time.Minute})
		for !op.over {
			s.commit(s.central, step{sign, 1, 0})
		}
		s.gets(op, "")
	}, func(s *shape) { s.tick = 20 * ms })
}
