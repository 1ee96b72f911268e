package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/transport"
)

// The next epoch is offered to the council while its cut is on its way to a second site.

const (
	wasOffered = "a cut was offered before it was in two sites"
	wasAgreed  = "an epoch began on an agreed offer"
	wasVoid    = "an offer turned out to be void"
)

// loseAdjudicator kills it, and returns once the standby's offer has left home.
func (s *stage) loseAdjudicator() {
	s.adjudicator().kill()
	s.within(100*ms, "the next epoch is offered", func() bool { return s.reached[wasOffered] > 0 })
	s.runFor(10 * ms)
}

// justStamped returns a request whose entry the voters at home have synced, and no other site has.
func (s *stage) justStamped() *operation {
	op := s.submit(s.west, request{steps: []step{credit(1)}})
	s.awaitStamp(op)
	s.runFor(5 * ms)
	return op
}

func TestFailOverTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		op := s.justStamped()
		s.adjudicator().kill()
		s.nextEpoch(30*ms + 70*ms + 20*ms)
		s.expect(s.reached[wasAgreed] == 1 && len(s.stamps(s.gets(op, ""))) == 1, "the offer stands, with the last commit")
		s.startAll()
	}, fourNodes)
}

func TestEndedAdjudicatorIsGivenUpWithoutATimeout(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		op, lost := s.justStamped(), s.adjudicator()
		lost.kill()
		for _, m := range s.machines {
			if m != lost && m.site == lost.site {
				m.process.loops[actor.Control].Post(actor.Control, &transport.Refused{Node: lost.id})
				s.runFor(ms) // The standby asks before the third voter knows.
			}
		}
		s.within(6*ms, "the next epoch is offered", func() bool { return s.reached[wasOffered] > 0 })
		s.expect(len(s.stamps(s.gets(op, ""))) == 1, "the last commit stands")
		s.startAll()
	}, fourNodes)
}

// Home begins the offered epoch, and is cut off before anybody else has heard so, or has had the proposal.
func TestR7OfferBindsTheNextProposer(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		home, op := s.site(1), s.justStamped()
		s.loseAdjudicator()
		s.dropAll(home, s.others(home), "councilMessage", "announcement")
		begun := s.nextEpoch(200 * ms)
		s.isolate(home...)
		s.nextEpoch(10 * time.Second)
		past := s.record.epoch().Past
		s.expect(past[len(past)-1].Founder == begun.Founder, "the others have gone on from the epoch that home began")
		s.gets(op, "")
		s.network.hindrances = nil
		s.startAll()
	}, fourNodes)
}

// The council agrees to an offer whose last entries reach no other site, or only one voter there. Those that have them are then lost.
func TestR7OfferIsVoidUnlessItsCutIsDurable(t *testing.T) {
	t.Parallel()
	for elsewhere := range 2 {
		script(t, func(s *stage) {
			home := s.site(1)
			lost := slices.Concat(home, s.voters(0)[:elsewhere])
			s.confine(lost)
			op := s.justStamped()
			s.loseAdjudicator()
			s.dropAll(lost, s.others(home), "announcement")
			s.dropAll(home, s.others(home), "councilMessage")
			s.runFor(200 * ms)
			s.network.hindrances = nil
			heal := s.isolate(lost...)
			s.within(10*time.Second, "the others find the offer void", func() bool { return s.reached[wasVoid] > 0 })
			s.expect(len(s.stamps(s.gets(op, ""))) == 2 && s.reached[wasAgreed] == 0, "the request commits anew")
			heal()
			s.startAll()
		}, fourNodes)
	}
}

// secondFaults each strike some machines in the middle of a hand-off. The cluster must go on while they last.
var secondFaults = map[string]func(s *stage, struck []*machine, old map[*machine]*disk){
	"cut off": func(s *stage, struck []*machine, _ map[*machine]*disk) { s.isolate(struck...) },
	"unheard": func(s *stage, struck []*machine, _ map[*machine]*disk) {
		s.hinder(hindrance{from: struck, to: s.others(struck), loss: 1})
	},
	"deaf": func(s *stage, struck []*machine, _ map[*machine]*disk) {
		s.hinder(hindrance{from: s.others(struck), to: struck, loss: 1})
	},
	"old disks": func(s *stage, struck []*machine, old map[*machine]*disk) {
		for _, m := range struck {
			m.kill()
			m.disk = old[m]
		}
		s.startAll()
	},
	"empty disks": func(s *stage, struck []*machine, _ map[*machine]*disk) {
		for _, m := range struck {
			m.kill()
			m.disk = newDisk()
		}
		s.startAll()
	},
	"old disks, and no power anywhere": func(s *stage, struck []*machine, old map[*machine]*disk) {
		for _, m := range s.machines {
			if m.losePower(); slices.Contains(struck, m) {
				m.disk = old[m]
			}
		}
		s.startAll()
	},
}

// The times are after the seal at home, as the offer travels, as east saves it, as the answers travel, and just after the epoch has begun.
func TestSecondFaultAtEachStepOfAHandOff(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for name, strike := range secondFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, after := range []time.Duration{0, 10 * ms, 36 * ms, 60 * ms, 80 * ms} {
				for target := range 3 {
					script(t, func(s *stage) {
						old := map[*machine]*disk{}
						for _, m := range s.machines {
							old[m] = m.disk.copy()
						}
						s.commit(s.east, credit(1))
						s.justStamped()
						struck := [][]*machine{s.voters(1)[1:2], s.site(1), s.site(0)}[target]
						s.adjudicator().kill()
						s.within(100*ms, "the next epoch is offered", func() bool { return s.reached[wasOffered] > 0 })
						s.runFor(after)
						strike(s, struck, old)
						deadline := s.now + 8*time.Second
						s.within(deadline-s.now, "west serves", s.west.serving)
						op := s.submit(s.west, request{steps: []step{credit(1)}})
						s.runUntil(deadline-s.now, func() bool { return op.over })
						s.expect(op.over && op.err == nil, "%v commits, with %s struck after %v", op, struck[0].id, after)
						s.network.hindrances = nil
						s.startAll()
					}, fourNodes)
				}
			}
		})
	}
}

// The offered cut is durable, but no other site hears of the offer. Those go on without home, which must not have begun its epoch.
func TestR7OfferNeedsTheCouncil(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		home, op := s.site(1), s.justStamped()
		s.dropAll(home, s.others(home), "councilMessage", "announcement")
		s.loseAdjudicator()
		s.runFor(200 * ms)
		s.isolate(home...)
		s.nextEpoch(10 * time.Second)
		s.expect(s.adjudicator().site == 0 && len(s.stamps(s.gets(op, ""))) == 1, "east adjudicates, and has the last commit")
		s.network.hindrances = nil
		s.startAll()
	}, fourNodes)
}
