package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// releaseNotes shows how far an upgrade has come, also one that has no new format.
func (r *Report) releaseNotes() []string {
	nodes := map[string][]string{}
	for _, n := range r.Nodes {
		if n.Release != "" {
			nodes[n.Release] = append(nodes[n.Release], string(n.Name))
		}
	}
	if len(nodes) < 2 {
		return nil
	}
	var groups []string
	for _, release := range slices.Sorted(maps.Keys(nodes)) {
		groups = append(groups, release+" at "+list(nodes[release], "and"))
	}
	return []string{fmt.Sprintf("The nodes run different releases: %s.", strings.Join(groups, "; "))}
}
