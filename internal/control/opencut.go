package control

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// To seal the logs, copy their ends to a second site and then ask the council takes two round trips, in which nothing
// commits. So where the logs' voters are well, the council is asked first, and the cut is left open: they go on voting
// until they have reached it. If the adjudicators are well too, the cut is put a round trip ahead. They then
// work while the council decides, and their successors begin where they stop.
//
// An open cut promises nothing. Frontiers pass it only as the logs become durable, and the first that does shows
// that it stands. If none does, the next hand-off seals those logs again, and lowers it [R12].

// considerOpenCut chooses how a sealing begins.
func (c *Control) considerOpenCut(s *sealing, view *cluster.View, now time.Duration) {
	if c.epoch.Version < wire.Overlap || c.cutInDoubt() || s.leaves != "" || now > c.moved+farRoundTrip {
		return
	}
	s.open = c.votersCanGoOn(view)
	halted := func(p cluster.Process) bool { return !c.prompt(view, p) || view.Peer(p.Node).Status.Stuck }
	if s.open && !c.confirmed && !slices.ContainsFunc(leaders(c.epoch), halted) {
		_, roundTrip := c.stagger(view)
		s.grace = min(roundTrip, mostGrace)
	}
}

func (c *Control) votersCanGoOn(view *cluster.View) bool {
	well := func(voter cluster.Process) bool {
		return c.prompt(view, voter) && !view.Peer(voter.Node).Status.SlowDisk
	}
	stopped := func(l cluster.Log) bool { return !c.epoch.Quorum(l.Voters).Commits(well) }
	return len(c.shunned()) == 0 && !slices.ContainsFunc(c.epoch.Logs, stopped)
}

// mustCloseCut reports whether a sealing that began well has met trouble, and must go the slow way.
func (c *Control) mustCloseCut(view *cluster.View, now time.Duration) bool {
	s := c.sealing
	if _, enough := c.leastEnd(view); !enough && slices.ContainsFunc(s.logs, func(l *logSeal) bool { return s.homeOverdue(l, view, now) }) {
		return true
	}
	lost := func(p cluster.Process) bool { return !c.prompt(view, p) }
	return !c.votersCanGoOn(view) || s.grace > 0 && slices.ContainsFunc(leaders(c.epoch), lost)
}

// usable returns the reports by which the cut is chosen. An open one must lie where the voters that are left can get.
func (c *Control) usable(log *logSeal, view *cluster.View) []report {
	if !c.sealing.open {
		return log.reports
	}
	voters := slices.Concat(log.VoterSets()...)
	return slices.DeleteFunc(slices.Clone(log.reports), func(r report) bool { return !slices.Contains(voters, r.from) || !c.prompt(view, r.from) })
}

// cutStands reports whether some frontier is known to have reached the cut with which the epoch began.
func cutStands(view *cluster.View) bool {
	return slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool { return p.Alive && p.Status.Epoch == view.Epoch.Number && p.Status.Entered })
}

func (c *Control) cutInDoubt() bool { return c.epoch.Ending != nil && !c.cutStands }

// cutOverdue reports whether the last epoch's logs should have reached their cut by now.
func (c *Control) cutOverdue(view *cluster.View, now time.Duration) bool {
	_, roundTrip := c.stagger(view)
	return c.cutInDoubt() && now > c.adopted+cutLimit+2*roundTrip
}

// giveNotice has the gateways send their requests to a proposed epoch's adjudicators too, while the council decides.
func (c *Control) giveNotice(next *cluster.Epoch) {
	if c.epoch.Version < wire.Overlap || !next.Inherits() {
		return
	}
	m := &adjudicator.Notice{Epoch: c.epoch.Number, Cut: next.Start, Successor: next.Logs[next.Home].Adjudicator()}
	for _, member := range c.epoch.Members {
		c.env.Send(member.ID, actor.Gateway, m)
	}
	for _, successor := range leaders(next) {
		c.env.Send(successor.Node, actor.Adjudicator, m)
	}
}
