package datagram

import "time"

const (
	// A spell is spellDatagrams in a row. One that loses less than spellLoss ends a trial.
	spellDatagrams, spellLoss = 16, 0.15
	// A verdict needs leastSpells, which must have lost trialLoss together.
	leastSpells, trialLoss = 3, 0.28
	// A link that loses more than hopelessLoss is as good as cut. No parity that a group may have would repair it.
	hopelessLoss = 0.75
	// The short buffer of a full policer delays most packets by more than slightQueue. So may jitter, so
	// a trial in which most were that late only takes queuedTrials times as much evidence.
	slightQueue, queuedTrials = 3 * time.Millisecond, 16
)

// trial tells heavy noise from a full link. Both lose packets, and neither need show a queue.
//
// That a cut has not helped proves nothing, since other streams may take up the room. But they cut their rates too, so
// a full link overflows in fits, and noise never lets up. If a verdict is wrong all the same, the loss rises as
// the stream speeds up. That overturns it.
type trial struct {
	// The stream has been losing steadily from first on, and the spell under way began at spell.
	first, spell progress
	// There is no verdict before barredUntil, since the link has shown that it can lose nothing, or that it fills up.
	barredUntil time.Duration
	// Of so many acknowledgements since first, prompt have shown no queue.
	acks, prompt int
}

func (t *trial) restart(p progress) { t.first, t.spell, t.acks, t.prompt = p, p, 0, 0 }

// extend takes an acknowledgement. It returns what the trial has counted, once that shows the loss to be noise.
func (t *trial) extend(p progress, queue, now time.Duration) (total round, noise bool) {
	if t.acks++; queue <= slightQueue {
		t.prompt++
	}
	spell := p.since(t.spell)
	if spell.datagrams < spellDatagrams {
		return round{}, false
	}
	if t.spell = p; spell.loss() < spellLoss {
		t.restart(p)
	}
	if spell.lost == 0 {
		t.barredUntil = max(t.barredUntil, now+afterCleanSpell)
	}
	total = p.since(t.first)
	length, datagrams := trialLength, float64(leastSpells*spellDatagrams)
	if 2*t.prompt < t.acks {
		length, datagrams = queuedTrials*length, queuedTrials*datagrams
	}
	if total.length < length || total.datagrams < datagrams || now < t.barredUntil {
		return round{}, false
	}
	t.restart(p)
	return total, trialLoss < total.loss() && total.loss() < hopelessLoss
}

// noisy reports whether the verdict of a trial stands.
func (c *controller) noisy() bool { return c.maxNoise > MaxNoise }

// tryLoss has a stream that has slowed down in vain take its loss for granted, and speed up again.
func (c *controller) tryLoss(p progress, now time.Duration) {
	if !c.narrow(now) || c.queue > shortQueue || c.pressure.Full {
		c.trial.restart(p)
		return
	}
	if total, noise := c.trial.extend(p, p.rtt-c.baseRTT, now); noise {
		c.noise, c.maxNoise = total, total.loss()+MaxNoise*(1-total.loss())
		c.narrowUntil, c.doubtAt, c.trust, c.full, c.growth = 0, 0, 0, 0, c.narrowGrowth
	}
}

// overturn is for a link that has lost more than noise explains.
func (c *controller) overturn(now time.Duration) {
	if c.noisy() {
		c.maxNoise, c.trial.barredUntil = MaxNoise, now+afterWrongVerdict
	}
}
