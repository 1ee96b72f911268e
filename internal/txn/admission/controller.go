package admission

import (
	"math"
	"time"

	"tidewater/internal/base/cluster"
)

// State says what a node does about the pressure on it.
type State uint8

const (
	// Normal admits everything, and lets a burst be worked off.
	Normal State = iota
	// Recovering follows a stall or a hand-off. That leaves a backlog, which drains faster if nothing is refused. So
	// it admits everything for a while, whatever the pressure.
	Recovering
	// Shedding admits about as much work as the node has been serving, and refuses the rest.
	Shedding
)

func (s State) String() string { return [...]string{"normal", "recovering", "shedding"}[s] }

// When Normal ends.
const (
	// Severe pressure is borne for burstLength, and less for mildPatience times as long.
	burstLength  = 700 * time.Millisecond
	mildPatience = 4
	// Commits that stop for less than leastStall leave no backlog to speak of.
	leastStall = 400 * time.Millisecond
)

// How long Recovering lasts.
const (
	// At nine tenths of the capacity, a backlog takes nine times as long to drain as it took to form.
	recoveryPerStall            = 14
	leastRecovery, mostRecovery = 7 * time.Second, 25 * time.Second
	// Pressure that has lasted for backlogLimit since a stall is no backlog, but more load than the node can take.
	backlogLimit = 2 * time.Minute
	// Until then it gets another drainPeriod whenever, in the last, the backlog has shrunk by leastDrain of the usual requests.
	drainPeriod, leastDrain = 2 * time.Second, 0.01
)

// How Shedding sets its rate.
const (
	// It admits this much more than it has lately served when there is no pressure, and this much less when that is
	// severe. That drains a queue within a second, and cannot starve the node meanwhile.
	gain = 0.12
	// While the pressure is slight, it admits this much more each second.
	probing = 0.5
	// Refusing takes time too, and a flood of it keeps the waits long however little is admitted. So below enough of the
	// most that the node has lately served, it bears waits that are longer, by up to mostLenient times.
	enough, mostLenient = 0.88, 2.5
	// But bystanders would pay for that. Beside them it bears only this part of the usual wait, and cuts haste times as deep.
	strictness, haste = 0.35, 3
	// It ends once it has admitted everything for this long.
	calmLength = time.Second
)

// A controller turns a node's samples into the share of the offered work that it should admit.
//
// It goes by a rate, namely what the node has been serving, and only then divides by what is offered. So clients that try
// again, or a surge that ends, change the share at once and the load not at all.
type controller struct {
	gauges
	state State
	epoch cluster.EpochNumber
	// lastPressure is that of the last tick.
	lastPressure float64
	// hadBystanders says whether there were any when hardly anything was last being refused.
	hadBystanders bool

	// burst is for how long Normal has borne pressure, and stall for how long nothing has committed.
	burst, stall time.Duration
	// recovery is how much longer Recovering lasts, and backlog how much longer the pressure may be put down to a stall.
	recovery, backlog time.Duration
	arrears           arrears

	// The rest belongs to Shedding. probe is the rate's part that is due to probing, and calm for how long all has been admitted.
	probe float64
	calm  time.Duration
	best  average
	// published is the share over a longer time. Other nodes go by it, and so are spared this one's bursts.
	published average
}

// tick returns the share that this node should admit now, and the one to tell the others.
func (c *controller) tick(s sample) (now, published float64) {
	c.observe(s)
	c.arrears.observe(s, c.state)
	c.backlog = max(c.backlog-s.interval, 0)
	pressure := max(c.pressure(s.delayElsewhere, c.leniency(s)), s.onSteady)
	if c.onlyRetriers(s) {
		pressure = min(pressure, c.pressureOnRetriers(s))
	}
	newEpoch := s.Epoch != c.epoch
	c.epoch, c.lastPressure = s.Epoch, pressure

	switch c.state {
	case Normal, Recovering:
		c.noteStall(s, newEpoch)
		c.bear(pressure, s.queueing, s.interval)
	case Shedding:
		// If those who are refused a stall's backlog come back, refusing only takes the time that would work it off.
		if c.backlog > 0 && c.retrying() {
			c.state, c.recovery = Recovering, min(mostRecovery, c.backlog)
		}
	}
	if c.state != Shedding {
		return 1, 1
	}
	return c.shed(pressure, s)
}

// onlyRetriers reports whether clients send again what is refused, and there is nobody else to spare. Retries swell some classes more
// than others, which makes the rest look like bystanders. So only those count that were seen before the refusals.
func (c *controller) onlyRetriers(s sample) bool {
	if c.refused < retryShare*c.requests {
		c.hadBystanders = s.bystanders || s.queueing
	}
	return c.retrying() && !s.queueing && !(s.bystanders && c.hadBystanders)
}

// troubled reports whether the node is overloaded, or may be about to be.
func (c *controller) troubled() bool {
	return c.state == Shedding || c.state == Normal && c.lastPressure >= slightPressure
}

func (c *controller) leniency(s sample) float64 {
	switch {
	case s.queueing:
		return slowStartStrictness
	case s.bystanders && c.state == Shedding:
		return strictness
	case c.state == Shedding && c.usual < enough*c.best:
		return min(math.Pow(float64(enough*c.best/max(c.usual, 1)), 4), mostLenient)
	}
	return 1
}

// noteStall begins or prolongs a recovery.
func (c *controller) noteStall(s sample, newEpoch bool) {
	c.stall += s.interval
	if !s.Stalled || s.waiting == 0 {
		c.stall = 0
	}
	if c.stall > leastStall {
		c.state, c.recovery, c.backlog = Recovering, min(c.recovery+recoveryPerStall*s.interval, mostRecovery), backlogLimit
	}
	if newEpoch && c.usual >= leastOffered {
		c.state, c.recovery, c.backlog = Recovering, max(c.recovery, leastRecovery), backlogLimit
	}
}

// endRecovery stops putting the pressure down to a stall.
func (c *controller) endRecovery() { c.state, c.recovery, c.backlog = Normal, 0, 0 }

// spendRecovery lets some time of a recovery pass.
func (c *controller) spendRecovery(interval time.Duration) {
	if c.recovery >= drainPeriod {
		c.arrears.mark()
	}
	switch c.recovery = max(c.recovery-interval, 0); {
	case c.recovery > 0:
	case c.backlog > 0 && c.arrears.haveShrunk():
		c.recovery = drainPeriod
	default:
		c.state = Normal
	}
}

// bear waits out a recovery or a burst, and begins Shedding if the pressure outlasts them.
func (c *controller) bear(pressure float64, queueing bool, interval time.Duration) {
	switch {
	case c.state == Recovering:
		c.burst = 0
		c.spendRecovery(interval)
	case queueing: // The pressure is mild only because a surge is being held back.
		if pressure >= slightPressure {
			c.burst += interval
		}
	case pressure < slightPressure:
		c.burst, c.backlog = max(c.burst-interval, 0), 0
	case pressure <= 1:
		c.burst = max(c.burst-interval/mildPatience, 0)
	case pressure <= severePressure:
		c.burst += interval / mildPatience
	default:
		c.burst += interval
	}
	if c.burst >= burstLength {
		c.state, c.burst, c.probe, c.calm = Shedding, 0, 0, 0
		c.usual, c.best, c.published = c.served, c.served, min(c.served/c.offered, 1)
	}
}

func (c *controller) shed(pressure float64, s sample) (now, published float64) {
	interval := s.interval
	c.best.add(float64(c.usual), interval, time.Minute)
	c.best = max(c.best, c.usual)
	if pressure < slightPressure {
		c.probe += probing * interval.Seconds()
	} else {
		c.probe *= 0.9
	}
	change := gain * (1 - min(pressure, severePressure))
	if change < 0 && s.bystanders {
		change *= haste
	}
	rate := float64(c.usual) * (1 + change + c.probe)
	share := min(max(rate, leastOffered)/float64(c.offered), 1)
	c.published.add(share, interval, 2*time.Second)
	c.calm += interval
	if share < 1 {
		c.calm = 0
	}
	if c.calm >= calmLength {
		c.state = Normal
	}
	return share, max(share, float64(c.published))
}
