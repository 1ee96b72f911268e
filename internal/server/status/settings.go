package status

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"tidewater/internal/base/cluster"
)

// settingTexts spells each setting on which nodes agree, as a cluster file would.
var settingTexts = []struct {
	name string
	text func(cluster.Settings) string
}{
	{"placement", func(s cluster.Settings) string { return map[bool]string{false: "auto", true: "spread"}[s.Spread] }},
	{"adjudicators", func(s cluster.Settings) string { return strconv.Itoa(s.Adjudicators) }},
	{"second_copies", func(s cluster.Settings) string { return s.SecondCopies }},
	{"repair_after", func(s cluster.Settings) string { return s.RepairAfter.String() }},
	{"history_age", func(s cluster.Settings) string { return s.HistoryAge.String() }},
	{"history_mib", func(s cluster.Settings) string { return strconv.Itoa(s.HistoryMiB) }},
	{"name_age", func(s cluster.Settings) string { return s.NameAge.String() }},
}

// settingNotes names each difference between the nodes' settings. None is a problem: a setting is changed node by node,
// each once the cluster is healthy again.
func settingNotes(view *cluster.View) []string {
	notes, agreed := []string{}, view.Settings()
	for _, setting := range settingTexts {
		var others []string
		for _, member := range view.Epoch.Members {
			if file := view.FileOf(member.ID); file.Known() && setting.text(file) != setting.text(agreed) {
				others = append(others, fmt.Sprintf("%s has %s", member.ID, setting.text(file)))
			}
		}
		if len(others) > 0 {
			notes = append(notes, fmt.Sprintf("The cluster files differ on %s. All nodes go by %s, though %s.", setting.name, setting.text(agreed), list(others, "and")))
		}
	}
	if since := view.Epoch.Agreement.NamesSince; since > 0 && view.Self().Status.Store.Frontier.Sub(since) < agreed.NameAge {
		notes = append(notes, fmt.Sprintf("name_age has been lengthened. tidewater.outcome does not know the transactions from before %s, and may say false of them.",
			time.Unix(0, int64(since)).UTC().Format(time.RFC3339)))
	}
	return append(append(notes, passwordNotes(view)...), compareSecrets(view)...)
}

// passwordNotes is about the one flag on which nodes can differ and still talk. A secret cannot be agreed on.
func passwordNotes(view *cluster.View) []string {
	var open []string
	var guarded bool
	for _, peer := range view.Peers {
		if secrets := peer.Status.Figures.Secrets; peer.Alive && secrets.Passwords != 0 && secrets.PasswordCount == 0 {
			open = append(open, string(peer.Node))
		} else if peer.Alive && secrets.PasswordCount > 0 {
			guarded = true
		}
	}
	if slices.Sort(open); !guarded || len(open) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("The nodes differ on --password-file. Anybody can log in with no password at %s.", list(open, "and"))}
}
