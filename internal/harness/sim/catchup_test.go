package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

// slowScans returns steps that take east some 12 s, and so does any check of them against the stores. They scan the cards
// from 20 on, while west keeps signing card 0.
func (s *stage) slowScans() (scans []step, stop func()) {
	stopped := false
	s.west.process.spawn(func(c *client) {
		for ; !stopped; c.sleep(200 * ms) {
			c.send(request{steps: []step{{sign, 0, 0}}})
		}
	})
	heal := s.hinder(hindrance{from: s.site(0)[1:], to: only(s.east), delay: 60 * ms})
	return slices.Repeat([]step{{survey, 40, 0}}, 200), func() {
		stopped = true
		heal()
		s.runFor(time.Second)
	}
}

// awaitTooOld returns a second after the next refusal, when a slow check has begun.
func (s *stage) awaitTooOld() {
	refusals := func() (n int64) {
		for _, m := range s.machines {
			n += int64(m.process.cores.Adjudicator.Counters.Conflicts.Load())
		}
		return n
	}
	before := refusals()
	s.within(time.Minute, "the request is refused", func() bool { return refusals() > before })
	s.runFor(time.Second)
}

// The other commits come while the stores are being asked, so only the logs can show them. Card 1 has the number 1.
func TestCheckThatOutlastsAnAdjudicatorsMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	const conflict = pgerr.SerializationFailure
	signs, credits, debits := []step{{sign, 1, 0}}, []step{credit(1)}, []step{{add, 1, 1}}
	for name, c := range map[string]struct {
		// The slow scans lie between these reads. They find so many rows that a later scan keeps none of its own.
		first, last []step
		meanwhile   [][]step
		want        pgerr.Code
	}{
		"other rows":               {nil, nil, [][]step{credits, {credit(19)}}, ""},
		"a scanned row":            {nil, nil, [][]step{{credit(20)}}, conflict},
		"a new row":                {nil, nil, [][]step{{credit(30)}}, conflict},
		"the row that it writes":   {nil, nil, [][]step{{{sign, 2, 0}}}, conflict},
		"a definition":             {nil, nil, [][]step{{{migrate, 0, 1}}}, conflict},
		"another table":            {nil, []step{{history, 1, 0}}, [][]step{{{post, 1, 0}}}, conflict},
		"another part":             {[]step{{glance, 1, 0}}, nil, [][]step{signs}, ""},
		"changed and back":         {[]step{{glance, 1, 0}}, nil, [][]step{credits, debits}, conflict},
		"beside a filter":          {[]step{{count, 1, 0}}, nil, [][]step{credits}, ""},
		"through a filter":         {[]step{{count, 1, 1}}, nil, [][]step{credits, debits}, conflict},
		"out of a filter":          {[]step{{count, 1, 2}}, nil, [][]step{credits}, conflict},
		"beside an unkept filter":  {nil, []step{{count, 1, 0}}, [][]step{credits}, ""},
		"through an unkept filter": {nil, []step{{count, 1, 1}}, [][]step{credits, debits}, conflict},
		"out of an unkept filter":  {nil, []step{{count, 1, 2}}, [][]step{credits}, conflict},
	} {
		story := func(s *stage) {
			s.commit(s.west, step{sign, 0, 0}, credit(1), credit(20), credit(21), credit(22))
			scans, stop := s.slowScans()
			slow := s.submit(s.east, request{steps: slices.Concat(c.first, scans, c.last, []step{credit(2)}), interactive: true})
			s.awaitTooOld()
			for _, steps := range c.meanwhile {
				s.commit(s.west, steps...)
			}
			s.within(6*time.Second, "its commit is answered", func() bool { return slow.over })
			s.gets(slow, c.want)
			stop()
		}
		t.Run(name, func(t *testing.T) { script(t, story, twoNodes, secondCopiesAtHome) })
		if name == "other rows" || name == "a new row" {
			t.Run(name+" with several logs", func(t *testing.T) { script(t, story, twoNodes, secondCopiesAtHome, spread) })
		}
	}
}

// These find no rows, and so are small enough to be run again beside an adjudicator.
func TestOneMessageThatOutlastsAnAdjudicatorsMemory(t *testing.T) {
	t.Parallel()
	for name, last := range map[string]step{"reads": {get, 2, 0}, "writes": credit(2)} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				s.commit(s.east, credit(2)) // It has the catalog in its cache from now on.
				s.runFor(2 * time.Second)
				s.commit(s.east, step{kind: get, row: 2})
				scans, stop := s.slowScans()
				s.gets(s.submit(s.east, request{steps: append(scans, last)}), "")
				stop()
			}, twoNodes)
		})
	}
}

// The scans take longer than the logs keep anything. The other commit comes once the stores have been asked about card 1, so only the logs can show it.
func TestScansThatOutlastTheLogsCommit(t *testing.T) {
	t.Parallel()
	for card, want := range map[uint8]pgerr.Code{3: "", 1: pgerr.SerializationFailure} {
		script(t, func(s *stage) {
			scans, stop := s.slowScans()
			slow := s.submit(s.east, request{steps: slices.Concat([]step{{get, 1, 0}}, slices.Repeat(scans, 4), []step{credit(2)}), interactive: true})
			s.awaitTooOld()
			s.runFor(20 * time.Second)
			s.commit(s.west, credit(card))
			s.within(5*time.Minute, "its commit is answered", func() bool { return slow.over })
			s.gets(slow, want)
			stop()
		}, twoNodes, secondCopiesAtHome, func(s *shape) { s.settings.HistoryAge, s.segmentBytes, s.tick = 100*ms, 1<<10, 20*ms })
	}
}

// The transaction is older than all that the logs keep, so the stores must finish the first check after all.
func TestSlowCheckDoesWithoutTrimmedLogs(t *testing.T) {
	t.Parallel()
	for card, want := range map[uint8]pgerr.Code{2: "", 1: pgerr.SerializationFailure} {
		script(t, func(s *stage) {
			scans, stop := s.slowScans()
			slow := s.submit(s.east, request{steps: append(scans, step{history, 1, 0}, credit(3)), interactive: true, linger: 40 * time.Second})
			s.runFor(time.Second)
			s.commit(s.west, step{post, card, 0})
			s.runFor(time.Minute)
			s.gets(slow, want)
			stop()
		}, twoNodes, func(s *shape) { s.settings.HistoryAge, s.segmentBytes, s.tick = 100*ms, 1<<10, 20*ms })
	}
}
