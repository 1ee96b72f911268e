package status

import (
	"fmt"

	"tidewater/internal/base/cluster"
)

// singleCopies names the sites that have the nodes for the second copies which the settings ask for, and go without.
func singleCopies(view *cluster.View) (problems []string) {
	if view.Epoch.Agreement.Safest().SecondCopies != "everywhere" {
		return nil
	}
	for _, site := range view.Epoch.Sites() {
		holders, serving := 0, 0
		for _, member := range view.Epoch.Members {
			if member.Site == site && !member.Stores.Empty() {
				holders++
				if peer := view.Peer(member.ID); peer.Alive && peer.Status.Ready {
					serving++
				}
			}
		}
		if holders > 1 && serving == holders && !view.Epoch.Doubled(site) {
			problems = append(problems, fmt.Sprintf("Site %s keeps each row on one node, until its disks have room for two copies. "+
				"If that lasts, add disk space or nodes, or change second_copies.", site))
		}
	}
	return problems
}
