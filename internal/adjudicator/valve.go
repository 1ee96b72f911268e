package adjudicator

import (
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// Gateways send every simple transaction as a call. All that they need to know of the adjudicator for that is whether its calls find
// their rows, since each miss costs its thread about as much as a call. They are never told of its queue: an attempt at a gateway costs
// the cluster more than a call, and would deepen the backlog. This only schedules. See journal/every-call.md.

// Valve is what an adjudicator tells each gateway at that one's first message, and then at every change.
// A call that comes whatever it says is run, or SentBack.
type Valve uint8

const (
	// Shut is that of an adjudicator which is one of several.
	Shut Valve = iota
	// Cold says that most calls miss a row, and Warm that few do.
	Cold
	Warm
)

const (
	// The valve is reviewed every valveEvery, if there have been leastCalls since the last time.
	valveEvery, leastCalls = 2 * time.Second, 64
	// It turns Cold above coldPercent of calls that miss, and Warm below warmPercent.
	coldPercent, warmPercent = 50, 25
	// busyEvery is how often the ranges are told of the thread's time.
	busyEvery = 50 * time.Millisecond
)

// Fields implements wire.Value. The bytes are those of three shares of the clients, in 128ths, which gateways of release 0.2 heed:
// for light calls, for heavy ones, and for those that spare a rerun.
func (v *Valve) Fields(c *wire.Codec) {
	const all = 128
	shares := [...][3]uint16{Shut: {}, Cold: {all, 0, all}, Warm: {all, all, all}}[*v]
	for i := range shares {
		wire.Int(c, &shares[i])
	}
	switch heavy, rerun := shares[1], shares[2]; {
	case !c.Decoding():
	case rerun == 0:
		*v = Shut
	case heavy < all:
		*v = Cold
	default:
		*v = Warm
	}
}

// valveMeter is what a term knows of its calls' misses.
type valveMeter struct {
	told Valve
	// missed counts the calls that have waited for rows since the last review, at which the count of all calls stood at calls.
	missed     int
	calls      uint64
	reviewedAt time.Duration
}

// openValve comes before any gateway is heard. table is the state in which the process was as an heir.
func (t *term) openValve(table cluster.TableState) {
	switch {
	case len(t.peers) > 1 || t.reruns.Open == nil:
	case table == cluster.TableWarm:
		t.setValve(Warm, t.env.Now())
	default:
		t.setValve(Cold, t.env.Now())
	}
}

func (t *term) callsSoFar() uint64 {
	return t.Counters.TypedCalls.Load() + t.Counters.OrdinaryCalls.Load()
}

func (t *term) reviewValve(now time.Duration) {
	m := &t.valve
	calls := int(t.callsSoFar() - m.calls)
	switch {
	case m.told == Shut || now < m.reviewedAt+valveEvery || max(calls, m.missed) < leastCalls:
	case 100*m.missed > coldPercent*calls:
		t.setValve(Cold, now)
	case 100*m.missed < warmPercent*calls:
		t.setValve(Warm, now)
	default:
		t.setValve(m.told, now)
	}
}

func (t *term) setValve(v Valve, now time.Duration) {
	for i := 0; i < len(t.gateways) && v != t.valve.told; i++ {
		write(t.gateways[i], valveRecord, &v)
	}
	t.valve = valveMeter{told: v, calls: t.callsSoFar(), reviewedAt: now}
	t.Counters.Cold.Store(v == Cold)
}

// busyMeter has the time that the core has worked since a moment, and how much of that went on loading rows.
type busyMeter struct {
	since, busy, loading time.Duration
	// share is the part of the period before then that a term's other work took.
	share float64
}

// noteBusy counts the time since the thread took up some work.
func (t *term) noteBusy(since time.Duration) {
	m, now := &t.work, t.env.Now()
	if m.busy += now - since; now >= m.since+busyEvery && t.valve.told != Shut && t.term == t {
		t.reviewRanges(now, now-m.since, m.busy)
		*m = busyMeter{since: now, share: float64(m.busy-m.loading) / float64(now-m.since)}
	}
}
