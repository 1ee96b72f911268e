package status

import (
	"cmp"
	"fmt"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// damage says which nodes keep data that they cannot use as it is, and what they wait for.
func damage(view *cluster.View) (problems []string) {
	disputed := 0
	for _, member := range view.Epoch.Members {
		peer := view.Peer(member.ID)
		if !up(view, peer) {
			continue
		}
		disputed = max(disputed, peer.Status.Figures.Disputed)
		if wrong := peer.Status.Figures.WrongCommits; wrong > 0 {
			problems = append(problems, fmt.Sprintf("%s has run commits again, and found %d with another answer or other rows. "+
				"Its log names them: see \"A commit that differs\" in docs/operate/recovery.md.", member.ID, wrong))
		}
		if peer.Status.LogDamaged {
			problems = append(problems, fmt.Sprintf("%s has a damaged commit log. It keeps the entries that are whole, "+
				"and waits for a node that has the missing ones. Check its disk.", member.ID))
		}
		if store := &peer.Status.Store; store.Damaged && store.Quarantines > 0 {
			problems = append(problems, fmt.Sprintf("%s has a damaged store, and has had rows that differ from most copies. "+
				"It serves none of those, and is building a new store. Check its memory and its disk.", member.ID))
		} else if store.Damaged {
			problems = append(problems, fmt.Sprintf("%s has a damaged store. It keeps that until it has a whole new one, "+
				"for which it needs the unreadable rows from other nodes. Check its disk.", member.ID))
		} else if store.Stranded {
			problems = append(problems, fmt.Sprintf("%s keeps rows that no two other sites are known to have, "+
				"and waits for the log that brings them up to date. Bring back %s.", member.ID, absentHolders(view, store.Frontier)))
		}
	}
	if disputed > 0 {
		problems = append(problems, fmt.Sprintf("Copies differ with no clear majority, so none is rebuilt. Run `tidewater verify`, which names the rows: there are %d.", disputed))
	}
	return problems
}

// absentHolders names the members out of reach that have the commits after a timestamp.
func absentHolders(view *cluster.View, after clock.Timestamp) string {
	past, _ := view.Epoch.After(after)
	var absent []string
	for _, member := range view.Epoch.Members {
		if !up(view, view.Peer(member.ID)) && slices.Contains(slices.Concat(past.Holders...), member.ID) {
			absent = append(absent, string(member.ID))
		}
	}
	return cmp.Or(list(absent, "or"), "its holders")
}
