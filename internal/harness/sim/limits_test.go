package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
)

// The scripts of this file show where the promises about clocks and waits stop. Each has its page in journal/bugs.

// commitsWithClock sets a machine's clock, and returns an error if it still commits well after it should have been fenced.
func (s *stage) commitsWithClock(m *machine, offset time.Duration) error {
	m.setClock(offset, 0)
	defer m.setClock(0, 0)
	s.runFor(5 * time.Second)
	op := s.submit(m, request{steps: []step{credit(1)}})
	s.within(time.Minute, "it is answered", func() bool { return op.over })
	if op.err != nil {
		return nil
	}
	return fmt.Errorf("%s commits with a clock that is %v off", m.id, offset)
}

func TestClockJustBeyondItsBoundIsFenced(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.east.setClock(clockBound, 0)
		s.central.setClock(clockBound, 0)
		knownbug.Always(t, "clock-near-its-bound-is-not-fenced", s.commitsWithClock(s.west, 110*ms))
	}, coarse)
}

// All five clocks within reach are against it, by more than any link could explain.
func TestWrongClockIsFencedWhileASiteIsAway(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		killAll(s.site(0))
		knownbug.Always(t, "no-clock-is-fenced-while-a-site-is-away", s.commitsWithClock(s.west, time.Hour))
		s.startAll()
	}, coarse, threeNodes)
}

func TestTimestampsLoseTenSecondsWithinAMinute(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range s.machines {
			m.kill()
			m.setClock(10*time.Second, 0)
		}
		s.startAll()
		s.within(10*time.Second, "all serve", s.allServe)
		for _, m := range s.machines {
			m.setClock(0, 0)
		}
		s.runFor(time.Minute)
		var evidence error
		if ahead := s.commit(s.west, credit(1)).Commit.Sub(dawn) - s.now; ahead > time.Second {
			evidence = fmt.Errorf("timestamps are still %v ahead", ahead)
		}
		knownbug.Always(t, "timestamps-return-slowly", evidence)
	}, coarse)
}

// idles returns an error if one of some sites commits nothing for a minute.
func (s *stage) idles(sites ...int) error {
	if idle := s.awaitCommits(sites); idle != "" {
		return fmt.Errorf("%s commits nothing: %s", idle, s.east.report().Summary)
	}
	return nil
}

func TestSevenNodesNeedNoOperatorAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		for _, m := range s.machines {
			m.losePower()
		}
		s.central.away, s.west.away = true, true
		s.startAll()
		knownbug.Always(t, "two-nodes-stay-down-after-a-power-loss", s.idles(0))
		s.central.away, s.west.away = false, false
		s.startAll()
	}, coarse, threeNodes)
}

// Either case could be mended, but only at the cost of the other.
func TestTwoSitesAreAlwaysEnough(t *testing.T) {
	t.Parallel()
	t.Run("a second site restarts soon", func(t *testing.T) {
		script(t, func(s *stage) {
			defer s.isolate(s.west)()
			s.runFor(2 * time.Second)
			s.restartSite(1)
			knownbug.Always(t, "two-sites-wait-for-the-third", s.idles(0, 1))
		}, coarse)
	})
	t.Run("a long cut moves", func(t *testing.T) {
		script(t, func(s *stage) {
			heal := s.isolate(s.west)
			s.runFor(35 * time.Second)
			defer s.isolate(s.central)()
			heal()
			knownbug.Always(t, "two-sites-wait-for-the-third", s.idles(0, 2))
		}, coarse)
	})
}

// The commit's bytes alone take 13 s to reach a second site.
func TestLargeCommitOnANarrowLinkIsAnsweredWithinTenSeconds(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		const rate = 1 << 20
		links := s.shareAllLinks(rate)
		var steps []step
		for row := range 13 * rate / 100_000 {
			steps = append(steps, step{ballast, uint8(row), 1})
		}
		s.central.process.stalled = s.now + time.Minute // The wait is judged here.
		op := s.commit(s.central, append(steps, step{kind: sign})...)
		var evidence error
		if took := s.now - op.began; took > 10*time.Second {
			evidence = fmt.Errorf("it took %v", took)
		}
		knownbug.Always(t, "answer-takes-over-10-s", evidence)
		links.bytesPerSecond = wideRate
	}, coarse)
}

// The adjudicator moves away from the slow site. Its machine is then the only quick source of west's rows.
func TestStoreIsNotCopiedFromASiteThatIsSecondsAway(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		slow := only(s.central)
		defer s.hinder(hindrance{from: slow, to: s.others(slow), delay: 2200 * ms})()
		defer s.hinder(hindrance{from: s.others(slow), to: slow, delay: 2200 * ms})()
		s.runFor(15 * time.Second)
		s.commit(s.west, credit(1))
		s.expect(s.record.epoch().Logs[0].Adjudicator().Node == s.east.id, "east adjudicates")
		s.wipe(s.west)
		knownbug.Always(t, "store-is-copied-from-a-slow-site", s.idles(2))
	}, coarse, shortHistory)
}
