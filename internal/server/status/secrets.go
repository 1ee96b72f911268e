package status

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/base/cluster"
)

// compareSecrets has a sentence for each way in which a client that one node lets in may be refused by
// another. It names only the nodes, since a digest of a password would help to guess it.
func compareSecrets(view *cluster.View) (notes []string) {
	if groups := groupBy(view, func(s cluster.Secrets) uint32 { return s.Passwords }); len(groups) > 1 {
		notes = append(notes, fmt.Sprintf("The nodes have different passwords for the superuser (%s). Give them all the same file.", strings.Join(groups, "; ")))
	}
	if groups := groupBy(view, func(s cluster.Secrets) uint32 { return s.Authorities }); len(groups) > 1 {
		notes = append(notes, fmt.Sprintf("The nodes trust different authorities (%s). Give them all the same ca.crt.", strings.Join(groups, "; ")))
	}
	return notes
}

// groupBy lists the nodes that agree with each other, in the order of the members.
func groupBy(view *cluster.View, digest func(cluster.Secrets) uint32) (groups []string) {
	var digests []uint32
	for _, member := range view.Epoch.Members {
		peer := view.Peer(member.ID)
		if secrets := peer.Status.Figures.Secrets; up(view, peer) && secrets.PasswordCount+secrets.AuthorityCount > 0 {
			if i := slices.Index(digests, digest(secrets)); i >= 0 {
				groups[i] += ", " + string(member.ID)
			} else {
				digests, groups = append(digests, digest(secrets)), append(groups, string(member.ID))
			}
		}
	}
	return groups
}

// describeSecrets lets an operator see that a step of a change has reached every node.
func describeSecrets(view *cluster.View) string {
	own := view.Self().Status.Figures.Secrets
	var outdated []string
	for _, member := range view.Epoch.Members {
		peer := view.Peer(member.ID)
		theirs := peer.Status.Figures.Secrets
		if !up(view, peer) || theirs.Passwords != own.Passwords || theirs.Authorities != own.Authorities {
			return ""
		}
		if theirs.OldCertificate {
			outdated = append(outdated, string(member.ID))
		}
	}
	text := fmt.Sprintf("Every node takes %s, and trusts %s.", count(own.PasswordCount, "password", "passwords"), count(own.AuthorityCount, "authority", "authorities"))
	switch {
	case own.PasswordCount+own.AuthorityCount == 0:
		return ""
	case len(outdated) > 0:
		return fmt.Sprintf("%s The old authority still vouches for %s.", text, list(outdated, "and"))
	case own.AuthorityCount > 1:
		return text + " All certificates are from the new one."
	}
	return text
}

func count(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprint(n, " ", many)
}
