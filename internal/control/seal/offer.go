package seal

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// A cut that is not yet in two sites may be offered to the council, so that its agreement and the copy take the same round trip.
// The agreement alone decides nothing. It binds every later proposer, which finds the offer in the council's log:
//
//   - If its own seal reaches the offered cut, it must propose that very revision, once the cut is in two sites.
//   - If its seal ends below, the log will never be durable through the offered cut. The offer is void, and it proposes what it likes.
//
// No seal ends below what is durable. So whoever knows that an offer is agreed, and that the log is durable through its cut,
// knows the next revision, and need not wait for the proposal [R7].

// Offer is what a verdict says about offering its cut.
type Offer uint8

const (
	// NoOffer says that none may be made, or that the one which was made is void or has yet to be judged.
	NoOffer Offer = iota
	// MayOffer has a cut that is on its way to a second site.
	MayOffer
	// Binding says that the offered revision is the one to propose.
	Binding
	// Certain says also that nobody will propose another, if the council has agreed to the offer.
	Certain
)

// judgeOffer completes a verdict that has a cut.
func (f *Facts) judgeOffer(v *Verdict) Offer {
	switch {
	case f.Offered == 0 && v.Stage == Copying && f.isOrdinary():
		return MayOffer
	case f.Offered != v.Cut || f.Offered == 0 || v.Stage != Sealed:
		return NoOffer
	case slices.ContainsFunc(v.Reports[0], func(r Report) bool { return r.Durable >= v.Cut }):
		return Certain
	}
	return Binding
}

// isOrdinary reports whether one log is ended by voters that have not restarted. Nothing else is in such a hurry. And every
// majority of the council must have a node that can take the copy, since the holders of an offered cut cannot be added to.
func (f *Facts) isOrdinary() bool {
	if len(f.Epoch.Logs) != 1 || len(f.Abandoning) > 0 {
		return false
	}
	log := &f.Epoch.Logs[0]
	isStranger := func(r Report) bool { return !slices.Contains(voters(log), r.From) || r.State != Intact }
	cannotHold := func(member cluster.Process) bool {
		return f.isAway(member.Node) && !slices.Contains(log.Voters, member)
	}
	return !slices.ContainsFunc(f.Reports[0], isStranger) && !slices.ContainsFunc(f.Epoch.Council, cannotHold)
}

// offerStands reports whether the offered cut may be proposed although the reports find no end. It was a right cut when it was
// offered, so it needs only its copies. And the epoch may have ended there already, which some disks would then show.
func (f *Facts) offerStands(reports [][]Report) bool {
	exceeds := func(p Proof) bool { return p.Through != cluster.Never && p.exceeds(0, f.Offered) }
	if f.Offered == 0 || slices.ContainsFunc(f.proofs(), exceeds) {
		return false
	}
	return len(f.sitesOf(f.copies(reports[0], f.Offered))) >= 2
}

// findable leaves out the copies of an offered cut that nobody would look for, if those are the only ones away from home.
func (f *Facts) findable(copies []cluster.NodeID, cut clock.Timestamp) []cluster.NodeID {
	if f.Offered == 0 || cut != f.Offered || len(f.Abandoning) > 0 {
		return copies
	}
	isNamed := func(node cluster.NodeID) bool { return f.isAway(node) && f.Epoch.Logs[0].HasVoterAt(node) }
	if slices.ContainsFunc(copies, isNamed) {
		return copies
	}
	return slices.DeleteFunc(copies, f.isAway)
}

// isAway reports whether a node is in another site than the first log's adjudicator.
func (f *Facts) isAway(node cluster.NodeID) bool {
	return f.Epoch.SiteOf(node) != f.Epoch.SiteOf(f.Epoch.Logs[0].Adjudicator().Node)
}
