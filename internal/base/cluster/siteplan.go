package cluster

import "tidewater/internal/base/wire"

// SitePlan is what operators have said about sites. It only steers the adjudicators and the load balancers: no vote, and no copy of a row, depends on it.
type SitePlan struct {
	// Version rises by one with each change.
	Version uint64 `json:"version"`
	// Drained is the site that is about to be stopped, or "".
	Drained Site `json:"drained"`
	// Preferred is where the adjudicators should be while it is well, or "" for wherever commits are fastest.
	Preferred Site `json:"preferred"`
}

// Drains reports whether a site is the drained one.
func (p *SitePlan) Drains(site Site) bool { return site != "" && site == p.Drained }

// Fields implements wire.Value.
func (p *SitePlan) Fields(c *wire.Codec) {
	wire.Int(c, &p.Version)
	wire.String(c, &p.Drained)
	wire.String(c, &p.Preferred)
}
