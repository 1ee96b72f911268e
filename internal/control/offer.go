package control

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// An offer is a next epoch whose cut is still on its way to a second site. seal/offer.go has the rule. In the council's
// log it is written as a proposal is, but with revision 0, so that committing it decides nothing.
//
// Invariant: a council's log has one offer at most, and no proposal before it.

// offering is what a member of the council knows of an offer, beyond the entries on its disk.
type offering struct {
	// ownOffer is the one that it made as the leader of term offeredIn.
	ownOffer  *cluster.Epoch
	offeredIn uint64
	// offerAgreed says that the one in its log is committed.
	offerAgreed bool
}

// mayOffer reports whether this member leads, and its log has nothing yet. Format 8 has no offers.
func (s *council) mayOffer(next *cluster.Epoch) bool {
	hasData := func(e raftpb.Entry) bool { return len(e.Data) > 0 }
	if s.epoch.ActiveFormat() < wire.Format9 || next.Format != s.epoch.Format {
		return false
	}
	return s.mayPropose() && s.standingOffer() == nil && !slices.ContainsFunc(s.state.entries, hasData)
}

func (s *council) offer(next *cluster.Epoch) {
	s.ownOffer, s.offeredIn = next, s.raft.BasicStatus().Term
	marked := *next
	marked.Revision = 0
	_ = s.raft.Propose(wire.Append(nil, &marked)) // A leader without limits drops nothing.
}

// standingOffer returns the revision that is offered in this member's log, or nil.
func (s *council) standingOffer() *cluster.Epoch {
	if s.leads() && s.offeredIn == s.raft.BasicStatus().Term {
		return s.ownOffer // It may have yet to be handed to the disk.
	}
	for _, entry := range s.state.entries {
		if next := s.offerIn(entry); next != nil {
			return next
		}
	}
	return nil
}

// offerIn returns the revision that an entry offers, or nil.
func (s *council) offerIn(entry raftpb.Entry) *cluster.Epoch {
	var offered announcement
	if len(entry.Data) == 0 || wire.Decode(entry.Data, &offered) != nil || offered.epoch.Revision != 0 {
		return nil
	}
	if offered.epoch.Number != s.epoch.Number+1 || len(s.epoch.Logs) != 1 {
		return nil
	}
	offered.epoch.Revision = s.epoch.Revision + 1
	return offered.epoch
}
