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
	return notes
}
