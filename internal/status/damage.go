package status

import (
	"fmt"

	"tidewater/internal/cluster"
)

// damage says which nodes keep data that they cannot use as it is, and what they wait for.
func damage(view *cluster.View) (problems []string) {
	for _, member := range view.Epoch.Members {
		peer := view.Peer(member.ID)
		if !up(view, peer) {
			continue
		}
		if peer.Status.LogDamaged {
			problems = append(problems, fmt.Sprintf("%s has a damaged commit log. It keeps the entries after the damage, "+
				"and waits for a node that has the missing ones. Check its disk.", member.ID))
		}
	}
	return problems
}
