package control

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

// A table of rows takes minutes to fill, and an adjudicator without one cannot carry a heavy load. So the heir's
// place goes to the node that has the rows, and a move that can wait does so until they are there.

// A lead of less than leastLead pages is made up in a fraction of a second, and is not worth a revision.
const leastLead = 32

// A standby that has been away for under longestAbsence gets its place back.
const longestAbsence = time.Minute

func (w *epochWatch) noteStandby(old, next cluster.Process, now time.Duration) {
	if next == old {
		return
	}
	w.lastStandby, w.lastStandbyLeft = old, now
	switch {
	case now >= w.displacedUntil:
		if old.Node != "" {
			w.displaced, w.displacedUntil = old, now+longestAbsence+2*settleTime
		}
	case next == w.displaced:
		w.displacedUntil = 0
	}
}

// mayRise reports whether a node may take the place of another that is fit. A standby that has just lost its own may not, however well
// it seems here: it would lead the council again, and give the place up at once if it knew better.
func (p *planner) mayRise(node cluster.Process) bool {
	return p.grade(node.Node) == settled && (node != p.lastStandby || p.now >= p.lastStandbyLeft+settleTime)
}

// claimant returns the index of the standby that is due its place back, or else that of the heir.
func (p *planner) claimant(ranked []cluster.Process, heir int) int {
	i := slices.Index(ranked, p.displaced)
	if i <= heir || p.now >= p.displacedUntil || !p.view.Running(p.displaced) || !p.mayRise(p.displaced) {
		return heir
	}
	if p.warmth(ranked[heir]).Pages > clearLeadOver(p.warmth(p.displaced).Pages) {
		return heir
	}
	return i
}

func clearLeadOver(pages int) int { return pages + pages/4 + leastLead }

func (p *planner) warmth(node cluster.Process) cluster.Warmth {
	if !p.view.Running(node) {
		return cluster.Warmth{}
	}
	return p.view.Peer(node.Node).Status.Warmth
}

// favourWarmest reorders a site's candidates for the vote, of which the one at index heir would be its heir. A settled node that has
// clearly more rows takes that place, or else the standby that had lost it. If its table is behind, it first gets the last vote, by which it catches up.
// At home the last vote goes by rows too, since it is the next standby's.
func (p *planner) favourWarmest(ranked []cluster.Process, heir int) {
	const last = fullSite - 1
	from, to := p.warmest(ranked, heir, p.claimant(ranked, heir)), heir
	if p.warmth(ranked[from]).State == cluster.TableBehind {
		to = last
	}
	if from == heir && heir == last-1 {
		from, to = p.warmest(ranked, last, last), last
	}
	if warmest := ranked[from]; to < from {
		copy(ranked[to+1:], ranked[to:from])
		ranked[to] = warmest
		if warmest == p.displaced {
			p.because("%s is well again", warmest.Node)
		}
		p.because("%s has the most rows in memory", warmest.Node)
	}
}

// warmest returns the index of the settled node that has clearly more rows than the holder of a place before it, or else otherwise.
func (p *planner) warmest(ranked []cluster.Process, place, otherwise int) int {
	best, most := otherwise, clearLeadOver(p.warmth(ranked[place]).Pages)
	for i := place + 1; i < len(ranked); i++ {
		if pages := p.warmth(ranked[i]).Pages; pages > most && p.mayRise(ranked[i]) {
			best, most = i, pages
		}
	}
	return best
}

// awaitsWarmth reports whether the adjudicator should not yet move to a better site, because that could not carry the load.
func (p *planner) awaitsWarmth(site cluster.Site) bool {
	if !p.isLoaded(p.now) || len(p.epoch.Logs) != 1 {
		return false
	}
	standby, elsewhere := p.epoch.Heirs()
	warm := slices.ContainsFunc(p.in(site, []cluster.Process{standby, elsewhere}), func(heir cluster.Process) bool {
		return p.warmth(heir).State == cluster.TableWarm
	})
	catchingUp := slices.ContainsFunc(p.view.Peers, func(peer cluster.Peer) bool {
		return peer.Site == site && !peer.Status.Ready && p.grade(peer.Node) >= healthy
	})
	if warm && !catchingUp {
		return false
	}
	p.coldSince = cmp.Or(p.coldSince, p.now)
	return p.now < p.coldSince+LongestWarming
}

// lacksRows reports whether a table is far from ready to take another's place.
func lacksRows(table, other cluster.Warmth) bool {
	return table.State != cluster.TableWarm && other.Pages > clearLeadOver(table.Pages)
}

// rowsAreOnlyAt returns the site of the heir elsewhere, if the adjudicator is leaving in good order, and its successor at home would lack the rows
// which that heir has. It is so at the end of a roll that has not waited for them. A fail-over has no time to go there.
func (p *planner) rowsAreOnlyAt(fit []cluster.Process) (_ cluster.Site, only bool) {
	_, heir := p.epoch.Heirs()
	if !p.isLoaded(p.now) || p.next.FailOver || !slices.Contains(fit, heir) || p.warmth(heir).State == cluster.TableBehind {
		return "", false
	}
	old, site := p.epoch.Logs[0].Adjudicator(), p.next.SiteOf(heir.Node)
	neighbours := p.in(p.next.SiteOf(old.Node), fit)
	if len(neighbours) == 0 || slices.Contains(fit, old) || p.next.SitePlan.Drains(site) {
		return "", false
	}
	return site, lacksRows(p.warmth(p.successor(neighbours)), p.warmth(heir))
}

// standbyIsLoading reports whether a roll should wait before it stops the next node. One that never gets the rows must not hold it up for ever.
func (p *placement) standbyIsLoading(view *cluster.View, now time.Duration) bool {
	if !p.isLoaded(now) || len(p.epoch.Logs) != 1 || !view.Running(p.epoch.Standby) {
		return false
	}
	standby, adjudicator := view.Peer(p.epoch.Standby.Node), view.Peer(p.epoch.Logs[0].Adjudicator().Node)
	table := standby.Status.Warmth
	return table.State == cluster.TableFilling && lacksRows(table, adjudicator.Status.Warmth) && now < standby.Since+LongestWarming
}
