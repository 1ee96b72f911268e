package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/wire"
	"tidewater/internal/control"
	"tidewater/internal/transport"
)

// The release after this one exists only in tests. It differs in the formats that it speaks.
var thisRelease, nextRelease = wire.Spoken, wire.Spoken.Next()

// install restarts a machine with another release.
func (m *machine) install(release wire.Range) {
	m.tracef("%s gets a release of %v", m.id, release)
	wasRunning := m.process != nil
	m.kill()
	if m.formats = release; wasRunning {
		m.start()
	}
}

func (m *machine) askToFinalize() {
	if m.process != nil {
		m.process.loops[actor.Control].Post(actor.Control, &control.Finalize{To: nextRelease.Newest})
	}
}

func (w *world) finalized() bool { return w.record.epoch().Format == nextRelease.Newest }

// watchFormats fails the run if anything is sent in the next format before the council has decided on that.
func (w *world) watchFormats() {
	w.hinder(hindrance{from: w.machines, to: w.machines, only: func(e *transport.Envelope) bool {
		if e.Format > thisRelease.Newest && !w.finalized() && !w.machine(e.From.Node).hasFormat(e.Format) {
			w.fail("upgrade", "%s sent a %T in format %d before the cluster had that", e.From.Node, e.Message, e.Format)
		}
		return false
	}})
}

func (m *machine) hasFormat(f wire.Format) bool {
	return m.process != nil && m.process.board.View.Load().Epoch.Format == f
}

func (s *stage) roll(release wire.Range, machines ...*machine) {
	for _, m := range machines {
		m.install(release)
		s.within(20*time.Second, "all serve", s.allServe)
		s.commit(m, credit(1))
	}
}

func (s *stage) keepAskingToFinalize(at *machine, length time.Duration) {
	for end := s.now + length; s.now < end && !s.finalized(); s.runFor(500 * ms) {
		at.askToFinalize()
	}
}

func TestFormatRisesOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.roll(nextRelease, s.machines...)
		s.runFor(10 * time.Second)
		s.expect(!s.finalized(), "the format stays")
		s.roll(thisRelease, s.machines...)
		s.roll(nextRelease, s.machines...)
		before := s.record.epoch().Number
		s.keepAskingToFinalize(s.west, 5*time.Second)
		s.expect(s.finalized() && s.record.epoch().Number > before, "the format rises, with a new epoch")
		s.roll(nextRelease.Next(), s.machines...)
		s.expect(s.finalized(), "it stays when the release after that is installed")
	})
}

func TestFormatWaitsForEveryMember(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.roll(nextRelease, s.east, s.central)
		s.keepAskingToFinalize(s.east, 5*time.Second)
		s.expect(!s.finalized(), "it waits for a member with the old release")

		s.roll(nextRelease, s.west)
		s.west.kill()
		s.runFor(2 * time.Second)
		s.keepAskingToFinalize(s.east, 5*time.Second)
		s.expect(!s.finalized(), "it waits for a member that is down")

		s.runFor(4 * time.Second)
		s.west.start()
		s.runFor(10 * time.Second)
		s.expect(!s.finalized(), "a request that was given up has lapsed")
	})
}

// The others still go by the last ping of west's new release when they decide.
func TestNodeThatGoesBackTooLateStaysOut(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.roll(nextRelease, s.machines...)
		s.runFor(5 * time.Second)
		heal := s.drop(s.west, s.machines, "ping", "relayedPing")
		s.west.install(thisRelease)
		s.central.askToFinalize()
		s.within(time.Second, "the format rises", s.finalized)
		heal()
		s.commit(s.east, credit(1))
		s.runFor(5 * time.Second)
		s.expect(!s.west.serving() && s.west.process.board.Format() == thisRelease.Newest, "west stays out")
		s.roll(nextRelease, s.west)
	})
}

// Nodes change their release at random, in both directions, among the faults of an ordinary seed. Now and then an operator asks to finalize.
func TestSeedsWithMixedReleases(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	finalizedAmongFaults := 0
	for seed := uint64(1); seed <= 16; seed++ {
		draw := drawShape
		if seed%4 == 3 {
			draw = drawSQLShape
		}
		result := run(seed, Trace{}, draw, func(w *world) {
			if w.mixReleases() {
				finalizedAmongFaults++
			}
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
	if finalizedAmongFaults == 0 {
		t.Error("no seed has finalized its upgrade among the faults")
	}
}

func (w *world) mixReleases() (finalizedAmongFaults bool) {
	w.spoken = thisRelease
	w.watchFormats()
	w.startAll()
	if !w.runUntil(recoveryLimit, w.allServe) {
		w.fail("progress", "the cluster was not founded")
	}
	if w.misled != 0 {
		w.misleadClocks() // Or the end of a fault would set one clock right, and leave it fenced for good.
	}
	w.beginFaults()
	for end := w.now + w.length; w.now < end; w.runFor(w.between(0, 2*w.length/time.Duration(6*len(w.machines)))) {
		switch m := oneOf(w.rand, w.machines...); {
		case m.formats != nextRelease:
			m.install(nextRelease)
		case !w.finalized() && w.chance(0.1):
			m.install(thisRelease)
		default:
			m.askToFinalize()
		}
	}
	finalizedAmongFaults = w.finalized()
	for _, m := range w.machines {
		if m.formats != nextRelease {
			m.install(nextRelease)
		}
	}
	w.endFaults()
	for end := w.now + 2*recoveryLimit; !w.finalized() && w.violation == nil; w.runFor(500 * ms) {
		if oneOf(w.rand, w.machines...).askToFinalize(); w.now > end {
			w.fail("progress", "the upgrade cannot be finalized")
		}
	}
	return finalizedAmongFaults
}
