package status

import (
	"fmt"
	"slices"

	"tidewater/internal/base/cluster"
)

// SurvivesLossOf reports whether commits would go on without a site.
func (v *Verdict) SurvivesLossOf(site cluster.Site) bool {
	return slices.Contains(v.SurvivesSites, site)
}

func (r *Report) siteNotes() (notes []string) {
	if site := r.SitePlan.Drained; site != "" && r.SurvivesLossOf(site) {
		notes = append(notes, fmt.Sprintf("Site %s is drained, and fails /readyz until `tidewater site undrain %[1]s`.", site))
	} else if site != "" {
		notes = append(notes, fmt.Sprintf("Site %s is drained, but the other two cannot do without it now. Stop none of its nodes, and run `tidewater site undrain %[1]s`.", site))
	}
	if site := r.SitePlan.Preferred; site != "" {
		notes = append(notes, fmt.Sprintf("Site %s is preferred for the adjudicators, until `tidewater site prefer --none`.", site))
	}
	if r.Warming {
		notes = append(notes, WarmingNote)
	}
	return notes
}

// WarmingNote explains Report.Warming.
const WarmingNote = "Under this load the adjudicator moves only once its successor has the rows in memory, or after ten minutes."

func isWarming(view *cluster.View) bool {
	if !view.Loaded || len(view.Epoch.Logs) != 1 {
		return false
	}
	plan, home := view.Epoch.SitePlan, view.Epoch.SiteOf(view.Epoch.Logs[0].Adjudicator().Node)
	return slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool {
		wanted := plan.Drains(home) || p.Site == plan.Preferred && !plan.Drains(p.Site)
		return wanted && p.Site != home && p.Alive && !p.Status.Unwell()
	})
}
