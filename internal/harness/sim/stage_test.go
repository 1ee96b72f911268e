package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/transport"
)

// stage is a world without random faults or clients, in which a test tells one race step by step.
// All the checks of a random run apply to it as well.
type stage struct {
	*world
	t *testing.T
	// These are the first nodes of the sites. Under automatic placement, central adjudicates.
	east, central, west *machine
}

// curtain unwinds a script that has failed.
type curtain struct{}

func script(t *testing.T, story func(*stage), changes ...func(*shape)) {
	if violation, trace := perform(t, story, changes...); violation != nil {
		t.Errorf("%v\n%s", violation, trace)
	}
}

// perform returns the first promise that a story breaks, if any, and the trace of its run.
func perform(t *testing.T, story func(*stage), changes ...func(*shape)) (*Violation, string) {
	return performSeed(t, 1, story, changes...)
}

// performSeed is perform, for a story that draws its details from the stage's randomness.
func performSeed(t *testing.T, seed uint64, story func(*stage), changes ...func(*shape)) (*Violation, string) {
	shape := plainShape()
	shape.cards, shape.tick = 32, 5*ms
	for _, change := range changes {
		change(&shape)
	}
	w := newWorld(shape, rand.New(rand.NewPCG(seed, 2)))
	var trace strings.Builder
	w.trace = &trace
	s := &stage{w, t, w.site(0)[0], w.site(1)[0], w.site(2)[0]}
	w.play(func() {
		defer func() {
			if failure := recover(); failure != nil && failure != (curtain{}) {
				panic(failure)
			}
		}()
		w.startAll()
		s.within(5*time.Second, "the cluster is founded", w.allServe)
		w.runFor(2 * time.Second)
		story(s)
	})
	return w.violation, trace.String()
}

func spread(s *shape)   { s.settings.Placement = "spread" }
func twoNodes(s *shape) { s.nodes = [...]int{2, 2, 2} }

// expect ends the script unless ok. If a promise has been broken by then, that is what is reported.
func (s *stage) expect(ok bool, what string, args ...any) {
	if !ok || s.violation != nil {
		s.judge()
		s.fail("script", "expected that "+what, args...)
		panic(curtain{})
	}
}

func (s *stage) within(limit time.Duration, what string, happened func() bool) {
	s.expect(s.runUntil(limit, happened), "within %v %s", limit, what)
}

func (s *stage) nextEpoch(limit time.Duration) *cluster.Epoch {
	number := s.record.epoch().Number
	s.within(limit, "the epoch ends", func() bool { return s.record.epoch().Number > number })
	return s.record.epoch()
}

func (s *stage) nextRevision(limit time.Duration) *cluster.Epoch {
	revision := s.record.epoch().Revision
	s.within(limit, "the council decides", func() bool { return s.record.epoch().Revision > revision })
	return s.record.epoch()
}

// submit sends a request from a new client, and returns at once.
func (s *stage) submit(m *machine, r request) *operation {
	var c *client
	m.process.spawn(func(spawned *client) { c = spawned; c.send(r) })
	s.within(time.Second, "the client starts", func() bool { return c != nil })
	return c.busy
}

// gets waits for a request to end with that code, or with success if it is "".
func (s *stage) gets(op *operation, code pgerr.Code) *operation {
	s.runUntil(time.Minute, func() bool { return op.over })
	s.expect(op.over && op.code() == code, "%v gets %q", op, code)
	return op
}

func (s *stage) commit(m *machine, steps ...step) *operation {
	return s.gets(s.submit(m, request{steps: steps}), "")
}

func credit(card uint8) step { return step{add, card, 3} }

// card returns the nth card that a machine adjudicates.
func (s *stage) card(owner *machine, n int) uint8 {
	for card := range uint8(s.cards) {
		if s.owns(owner, card) {
			if n--; n < 0 {
				return card
			}
		}
	}
	panic(string(owner.id) + " has too few cards")
}

func (s *stage) owns(m *machine, card uint8) bool {
	e := s.record.epoch()
	return e.Logs[e.Owners().Of(rowKey(cardTable, card))].Adjudicator().Node == m.id
}

// replication stands, among the types that drop takes, for all that brings a voter entries or votes.
const replication = "replication"

func kindOf(message any) string {
	if name := nameOf(message); !slices.Contains([]string{"push", "progress", "gap", "fetched"}, name) {
		return name
	}
	return replication
}

// drop loses what one machine sends to some others: all of it, or the messages of the given types.
func (s *stage) drop(from *machine, to []*machine, types ...string) (heal func()) {
	return s.hinder(hindrance{from: s.machines, to: s.machines, loss: 1, only: func(e *transport.Envelope) bool {
		return e.From.Node == from.id && slices.Contains(to, s.machine(e.To)) && (len(types) == 0 || slices.Contains(types, kindOf(e.Message)))
	}})
}

func (s *stage) isolate(machines ...*machine) (heal func()) {
	return s.hinderBoth(hindrance{from: machines, to: s.others(machines), loss: 1})
}

// stamps returns each time that an adjudicator has accepted a transaction's writes.
func (s *stage) stamps(op *operation) (found []accepted) {
	for _, c := range s.record.accepted {
		if len(c.Writes) > 0 && len(c.Writes[0].Value) == valueLen && writerOf(c.Writes[0].Value) == op.id {
			found = append(found, c)
		}
	}
	return found
}

func (s *stage) awaitStamp(op *operation) accepted {
	s.within(time.Second, "it is accepted", func() bool { return len(s.stamps(op)) > 0 })
	return s.stamps(op)[0]
}

func only(machines ...*machine) []*machine { return machines }
