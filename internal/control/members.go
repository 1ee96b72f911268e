package control

import (
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// A MembershipChange that has not been granted within changeLife is forgotten.
const changeLife = 30 * time.Second

// pendingChange is a MembershipChange that is being kept until the council grants it.
type pendingChange struct {
	MembershipChange
	until time.Duration
}

// takeChange keeps a change for a while, in place of any other about that node.
func (p *placement) takeChange(from cluster.Process, m *MembershipChange) {
	if from == p.board.Self {
		m.follows = p.epoch.Revision
	}
	reversed := p.lastJoined
	if m.Kind == Add {
		reversed = p.lastDrained
	}
	if m.Kind != Abandon && m.follows != 0 && m.follows < reversed {
		return // It has been long on its way, and the operator may have taken it back. If not, the command repeats it.
	}
	if m.Kind == Abandon && stranded(p.board.View.Load(), append(p.abandoning(), m.Member.ID)) > 0 {
		return
	}
	if member := p.epoch.Member(m.Member.ID); m.Kind == Abandon && from == p.board.Self && member != nil {
		m.Member.Generation = member.Generation
	}
	p.changes = slices.DeleteFunc(p.changes, func(w pendingChange) bool { return w.Member.ID == m.Member.ID })
	p.changes = append(p.changes, pendingChange{*m, p.env.Now() + changeLife})
	p.passOn(from, m)
}

// dropOvertakenChanges forgets the requests that the next revision grants, or that it or one which this node has missed may have taken back.
func (p *placement) dropOvertakenChanges(next *cluster.Epoch) {
	missed := next.Revision != p.epoch.Revision+1
	joins := func(id cluster.NodeID) bool { return stays(next, id) && !stays(p.epoch, id) }
	for _, m := range next.Members {
		if missed || joins(m.ID) {
			p.lastJoined = next.Revision
		}
		if missed || m.Leaving && stays(p.epoch, m.ID) {
			p.lastDrained = next.Revision
		}
	}
	p.changes = slices.DeleteFunc(p.changes, func(w pendingChange) bool {
		return w.Kind != Abandon && (missed || joins(w.Member.ID) || w.granted(next))
	})
}

func stays(epoch *cluster.Epoch, id cluster.NodeID) bool {
	return epoch.Member(id) != nil && !epoch.IsLeaving(id)
}

// dropSettledChanges forgets the requests that have been granted, or have lapsed.
func (p *placement) dropSettledChanges(now time.Duration) {
	p.changes = slices.DeleteFunc(p.changes, func(w pendingChange) bool { return now > w.until || w.granted(p.epoch) })
}

// grantChanges changes the membership as operators have asked, as far as that is safe by now.
func (p *planner) grantChanges() {
	for i := range p.next.Members {
		if m := &p.next.Members[i]; m.Abandoned && p.view.Peer(m.ID).Alive && p.view.Peer(m.ID).Status.Generation >= m.Generation {
			m.Abandoned = false
			p.because("%s has been wiped, and is back", m.ID)
		}
	}
	for _, w := range p.changes {
		member := p.next.Member(w.Member.ID)
		switch {
		case w.Kind == Add && member == nil && slices.Contains(p.next.Sites(), w.Member.Site):
			w.Member.Stores, w.Member.Second, w.Member.Leaving = keys.Set{}, keys.Set{}, false
			w.Member.Generation = p.epoch.Generation
			p.next.Members = append(p.next.Members, w.Member)
			p.because("%s was added", w.Member.ID)
		case member == nil:
		case w.Kind == Abandon && !member.Abandoned:
			p.beginGeneration()
			member.Abandoned, member.Generation = true, p.next.Generation
			p.because("an operator has abandoned %s", member.ID)
		case w.Kind == Add && member.Leaving:
			member.Leaving = false
			p.because("%s is to stay", member.ID)
		case (w.Kind == Drain || w.Kind == Remove) && !member.Leaving && HasStayingMate(p.view, p.next.Members, member):
			member.Leaving = true
			p.because("%s is being drained", member.ID)
		case w.Kind == Remove && member.Leaving && Drained(p.view, member.ID):
			p.next.Members = slices.DeleteFunc(p.next.Members, func(m cluster.Member) bool { return m.ID == w.Member.ID })
			p.because("%s was removed", w.Member.ID)
		}
	}
	if p.next.Generation > p.epoch.Generation {
		p.next.Forks = append(slices.Clip(p.epoch.Forks), cluster.Fork{Generation: p.next.Generation, Shared: p.epoch.Number})
		p.vouchForDisks()
	}
	if _, heir := placeHistory(p.view, p.next.Members, p.epoch.Past); heir != "" {
		p.because("%s is to hold history that its site would otherwise lack", heir)
	}
}

// beginGeneration draws a generation's number. The nodes that are abandoned may have begun generations of which the rest have
// never heard, and their disks must not pass for being of this one. It is the random part that keeps them apart. The time
// only suggests which of two histories is the operator's last word.
func (p *planner) beginGeneration() {
	if p.next.Generation > p.epoch.Generation {
		return // All that one revision abandons share it.
	}
	const latest = 1 << 33 // A wrong clock must leave numbers for later ones.
	seconds := uint64(min(max(int64(p.wall)/int64(time.Second), 1), latest))
	p.next.Generation = max(p.epoch.Generation+1, seconds*cluster.FirstDrawn) + p.env.Rand().Uint64N(cluster.FirstDrawn)
}

// vouchForDisks names the disks with which the cluster goes on. Any other of those nodes may have gone on with the
// abandoned ones: one that has been replaced, or an empty one that later hears only from them.
func (p *planner) vouchForDisks() {
	for i := range p.next.Members {
		m := &p.next.Members[i]
		remembers := func(named cluster.Process) bool { return p.epoch.SiteOf(named.Node) == m.Site && p.view.Running(named) }
		// A node that is away has shown no disk. Its own needs no vouch, if its site has kept running.
		if !m.Abandoned && (p.view.Peer(m.ID).Alive || !p.epoch.Names(remembers)) {
			m.Vouch = cluster.Vouch{Generation: p.next.Generation, Boot: p.presentBoot(m)}
		}
	}
}

// presentBoot returns the boot of a member's last process, or 0 if that was gone before another of its site came. The
// site may have been emptied in between, and the operator has not shown this disk since.
func (p *planner) presentBoot(m *cluster.Member) cluster.Boot {
	peer := p.view.Peer(m.ID)
	cameLater := func(mate cluster.Peer) bool { return mate.Site == m.Site && mate.Alive && mate.Since > peer.Since }
	if !peer.Alive && slices.ContainsFunc(p.view.Peers, cameLater) {
		return 0
	}
	return peer.Boot
}

// granted reports whether an epoch has what a change asks for. The change must then be dropped, or a node
// that missed the operator's next one would undo that.
func (w pendingChange) granted(epoch *cluster.Epoch) bool {
	member := epoch.Member(w.Member.ID)
	if member == nil {
		return w.Kind != Add
	}
	switch w.Kind {
	case Add:
		return !member.Leaving
	case Drain:
		return member.Leaving
	case Abandon:
		return member.Abandoned || member.Generation > w.Member.Generation // It may have been wiped since, and be back.
	}
	return false
}

// HasStayingMate reports whether another of the members could take over from one that leaves.
func HasStayingMate(view *cluster.View, members []cluster.Member, member *cluster.Member) bool {
	return len(stayingMates(view, members, member)) > 0
}

// stayingMates returns the other members of its site that are within reach and not leaving, those with a good disk first.
func stayingMates(view *cluster.View, members []cluster.Member, member *cluster.Member) []cluster.NodeID {
	var well, slow []cluster.NodeID
	for _, m := range members {
		switch peer := view.Peer(m.ID); {
		case m.Site != member.Site || m.ID == member.ID || m.Leaving || !peer.Alive:
		case peer.Status.SlowDisk:
			slow = append(slow, m.ID)
		default:
			well = append(well, m.ID)
		}
	}
	return append(well, slow...)
}

// Drained reports whether a member's disk may be deleted.
func Drained(view *cluster.View, id cluster.NodeID) bool {
	member := view.Epoch.Member(id)
	return member != nil && member.Leaving && DrainAwaits(view, member) == ""
}

// adviceOnAbsent names a member that is away, since a drain waits for history that only such a one may have.
func adviceOnAbsent(view *cluster.View) string {
	for _, m := range view.Epoch.Members {
		if view.MayReturn(m.ID) && !m.Leaving {
			return fmt.Sprintf(" (if that lasts, bring %s back, or remove it too)", m.ID)
		}
	}
	return ""
}

// DrainAwaits says what keeps a member that is leaving from being drained, or "" if nothing does. It must have
// no role, and the nodes that stay in its site must have on disk all rows, and all history that it held.
func DrainAwaits(view *cluster.View, member *cluster.Member) string {
	epoch, leaver := view.Epoch, view.Peer(member.ID)
	if epoch.Names(func(p cluster.Process) bool { return p.Node == member.ID }) || !member.Stores.Empty() {
		return "its roles and its share of the rows have yet to be given to others"
	}
	// The logs may have been trimmed as far as it had flushed, and an earlier copy could then never catch up.
	owed := epoch.Checkpoint
	if !leaver.Status.Store.Kept().Empty() {
		owed = max(owed, leaver.Status.Store.Flushed)
	}
	heirs := stayingMates(view, epoch.Members, member)
	var held keys.Set
	for _, heir := range heirs {
		held = held.Union(view.Peer(heir).Status.Store.DurableThrough(owed))
	}
	if held != keys.All {
		return fmt.Sprintf("the rest of %s has %d of the %d buckets on disk", member.Site, held.Len(), keys.Buckets)
	}
	if leaver.Alive && !leaver.Status.Store.Kept().Empty() {
		return "it has yet to let go of its rows"
	}
	hasHistory := func(id cluster.NodeID) bool {
		status := view.Peer(id).Status
		if _, hears := status.Link(member.ID); leaver.Alive && !hears {
			return false // It takes the leaver for dead, and has not asked it.
		}
		return slices.Contains(heirs, id) && status.Revision == epoch.Revision && status.History == cluster.HistoryWhole
	}
	if !handedOn(epoch, member.ID, hasHistory) {
		return fmt.Sprintf("the rest of %s has yet to fetch the history of changes that it holds", member.Site) + adviceOnAbsent(view)
	}
	var lastHeld clock.Timestamp
	for _, past := range append(slices.Clip(epoch.Past), epoch.Current()) {
		if slices.Contains(slices.Concat(past.Holders...), member.ID) {
			lastHeld = past.Cut
		}
	}
	// Until stores have flushed them, a log's commits are in two sites only if it keeps its holders.
	if view.Flushed() < min(lastHeld, epoch.Checkpoint) {
		return "stores in two sites have yet to flush the commits of its logs"
	}
	return ""
}
