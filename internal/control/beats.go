package control

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
)

// A lone adjudicator's node sends beats to the other voters at home, and every voter at home sends them to those of the other sites.
// So the first can tell soon that the adjudicator is lost, and the others that all of home is. standby.go acts on that.

// watched is whose beats a node listens for.
type watched uint8

const (
	nobody watched = iota
	theAdjudicator
	allOfHome
)

// beats is a voter's watch.
type beats struct {
	// of is nobody until the first beat has come, from the site of adjudicator.
	of          watched
	adjudicator cluster.Process
	// heard is when the last came, and looked when the silence was last added to.
	heard, looked time.Duration
	// silence counts only the time in which this node was running, and could have heard one.
	silence time.Duration
	// timeout is the silence after which they are overdue. For the adjudicator's it is least or more.
	timeout, least time.Duration
	// late has how late beats have come, for each kind. It outlasts the adjudicator, since it mostly tells how busy the machines are.
	late [allOfHome + 1]delays
	// silenced is the last adjudicator whose beats were overdue, and silencedAt when it was heard before that.
	silenced           cluster.Process
	silencedAt         time.Duration
	sendHome, sendAway actor.Every
}

func (b *beats) overdue(of watched) bool { return b.of == of && b.silence >= b.timeout }

// hearBeat notes a beat, or a ping, which is as good.
func (d *failureDetector) hearBeat(from cluster.Process, now time.Duration) {
	b := &d.beats
	if from == b.silenced {
		if gap := now - b.silencedAt; gap < falseAlarm {
			b.late[theAdjudicator].note(gap-beatEvery, now)
			if len(d.home) > 0 && d.home[0] != from {
				d.env.Logger().Info("the adjudicator that was given up had only stalled", "peer", from.Node, "for", gap.Round(time.Millisecond))
			}
		}
		b.silenced = cluster.Process{}
	}
	of := d.watches()
	if of == nobody || of == theAdjudicator && from != d.home[0] || !d.isAtHome(from.Node) {
		return
	}
	every, least, most := beatEvery, b.least, mostSilence
	if of == allOfHome {
		every, least, most = farBeatEvery, leastSiteSilence, siteSilence
	}
	if gap := now - b.heard; b.of == of && b.adjudicator == d.home[0] && gap < falseAlarm {
		b.late[of].note(gap-every, now)
	}
	// If this node keeps stalling for as long itself, the role would be no better off here.
	most = max(most, min(2*d.ownGaps.recurring(), quietAfter))
	b.timeout = min(max(gapFactor*(every+b.late[of].expected()), least), most)
	b.of, b.adjudicator, b.heard, b.looked, b.silence = of, d.home[0], now, now, 0
}

// hearRefusal notes that a node's machine has refused a connection. A process that has ended is not merely late, so its beats are
// overdue at once. The third voter must still agree.
func (d *failureDetector) hearRefusal(node cluster.NodeID, now time.Duration) {
	d.peer(node).refused = now
	if b := &d.beats; b.of == theAdjudicator && b.adjudicator.Node == node && !b.overdue(b.of) {
		b.timeout = b.silence + 1
	}
}

// watches returns whose beats this node should get in the revision.
func (d *failureDetector) watches() watched {
	switch self := d.board.Self; {
	case len(d.home) < 2 || d.home[0] == self || !slices.Contains(d.epoch.Logs[0].Voters, self):
		return nobody
	case slices.Contains(d.home, self):
		return theAdjudicator
	}
	return allOfHome
}

// homeVoters returns the voters at a lone adjudicator's site, itself first.
func (d *failureDetector) homeVoters() []cluster.Process {
	if len(d.epoch.Logs) != 1 {
		return nil
	}
	return d.epoch.Quorum(d.epoch.Logs[0].Voters).Home()
}

func (d *failureDetector) isAtHome(node cluster.NodeID) bool {
	return len(d.home) > 0 && d.epoch.SiteOf(node) == d.epoch.SiteOf(d.home[0].Node)
}

// sendBeats sends those that are due, and returns how long it is until the next are.
func (d *failureDetector) sendBeats(now time.Duration) time.Duration {
	if len(d.home) < 2 || !slices.Contains(d.home, d.board.Self) {
		return lookEvery
	}
	send := func(timer *actor.Every, every time.Duration, voters []cluster.Process) time.Duration {
		if timer.Due(now, every) {
			for _, voter := range voters {
				d.env.Send(voter.Node, actor.Control, &beat{})
			}
		}
		return timer.Wait(now)
	}
	wait := send(&d.beats.sendAway, farBeatEvery, d.epoch.Logs[0].Voters[len(d.home):])
	if d.home[0] == d.board.Self {
		wait = min(wait, send(&d.beats.sendHome, beatEvery, d.home[1:]))
	}
	return wait
}

// listenForBeats adds to the silence. It reports whether they have just become overdue, and how long it is until it must be called again.
func (d *failureDetector) listenForBeats(now time.Duration) (alarm bool, wait time.Duration) {
	b := &d.beats
	if b.of == nobody || b.of != d.watches() || b.adjudicator != d.home[0] {
		b.of = nobody
		return false, lookEvery
	}
	if b.overdue(b.of) {
		return false, beatEvery
	}
	if b.silence, b.looked = b.silence+min(now-b.looked, wakeEvery), now; !b.overdue(b.of) {
		return false, b.timeout - b.silence
	}
	if b.of == theAdjudicator {
		b.silenced, b.silencedAt = b.adjudicator, b.heard
	}
	return true, beatEvery
}
