package admission

import "time"

// A window has room for what its classes get answered in the floor and its slack, and for some spare ones. While the cluster keeps up,
// that is more than they have in flight. Once it does not, they queue there for the slack, and the rest wait in line.
//
// Gateways that share a bottleneck all meet the same queue. Each keeps its spare ones there beyond the slack, and so gets an equal share.
type window struct {
	shape
	members
	patience
	size  int64
	spare float64
	// calm is for how long it has been wanted wider, with no strain.
	calm time.Duration
}

// members sums up a window's classes.
type members struct {
	inFlight      int64
	answers, best average
	lately        average
	arrears
	// heldAge is that of the oldest that it has lately kept waiting, or 0.
	heldAge time.Duration
	// waiting has those that have a line. inLine is how long those were together at the last tick.
	inLine  int
	waiting []*class
}

func (m *members) add(c *class) {
	m.inFlight, m.answers = m.inFlight+c.inFlight, m.answers+c.answers
	if c.id.Statement != noStatement { // The rate of a pool's logins says nothing of the room that its transactions will need.
		m.best += c.best
	}
	m.lately, m.usual, m.owed = m.lately+c.lately, m.usual+c.usual, m.owed+c.owed
	if c.isHeld() {
		m.heldAge = max(m.heldAge, c.age)
	}
	if len(c.line) > 0 {
		m.waiting, m.inLine = append(m.waiting, c), m.inLine+len(c.line)
	}
}

// A shape has the constants of a window.
type shape struct {
	// On a busy host a request may take longer than the slack however few are in flight. So the slack is lenience longer, unless a
	// longQueue shows that the cluster has all the work that it can do.
	slack, lenience time.Duration
	// memory is for about how long it goes by a rate that is no longer reached.
	memory time.Duration
	// Strain takes the spare ones down to leastSpare. A window that is not in use goes back to idleSpare.
	leastSpare, idleSpare float64
}

var (
	// The ordinary window outlasts a fail-over's pause. It is wide open until there is strain.
	ordinaryShape = shape{slack: 70 * time.Millisecond, lenience: 180 * time.Millisecond, memory: 5 * time.Second, leastSpare: 64, idleSpare: mostSpare}
	// Others wait in the queue that the narrow one leaves. It starts small, since word of strain elsewhere takes half a second to come.
	narrowShape = shape{slack: 40 * time.Millisecond, memory: time.Second, leastSpare: 2, idleSpare: 24}
)

const (
	// A window whose classes stand by a culprit has sparedSlack, so that it outlasts that one's.
	sparedSlack = 300 * time.Millisecond
	// With each tick of strain the spare ones shrink to closing times as many. After calmEnough without any, a window grows by opening of its size.
	closing, opening = 0.85, 0.08
	calmEnough       = time.Second
	mostSpare        = 1 << 20
)

func newWindow(s shape) window { return window{shape: s, spare: s.idleSpare, size: int64(s.idleSpare)} }

func (w *window) hasRoom() bool { return w.inFlight < w.size }

// rate is what it goes by.
func (w *window) rate() average { return max(w.answers, w.best) }

// resize takes the floor and the slack.
func (w *window) resize(span time.Duration, s strain, interval time.Duration) {
	due, inFlight := w.rate().during(span), float64(w.inFlight)
	wider, lenient := w.spare+opening*(due+w.spare), w.rate().during(w.lenience)
	switch wanted := len(w.waiting) > 0 || w.spare < w.idleSpare; {
	case w.inFlight == 0 && w.best < 1:
		w.spare = w.idleSpare
	case s != noStrain:
		w.spare, w.calm = closing*min(w.spare, inFlight-due), 0
	case !wanted:
		w.spare, w.calm = max(min(w.spare, 2*inFlight-due), w.idleSpare), 0
	default:
		if w.calm += interval; w.calm >= calmEnough {
			w.spare = min(wider, mostSpare)
		}
	}
	if w.spare = max(w.spare, w.leastSpare); s != longQueue {
		w.spare = max(w.spare, w.leastSpare+lenient)
	}
	w.size = int64(due + w.spare)
}

// next returns the class whose first waiter came first, of those that may have another in flight, or nil.
func (w *window) next() (first *class) {
	for _, c := range w.waiting {
		if head := &c.line[0]; c.hasRoom(head.backToBack) && (first == nil || head.since < first.line[0].since) {
			first = c
		}
	}
	return first
}
