package main

// These lose the history of changes, or let a cluster go on without a commit that it has acknowledged.
func init() {
	bugs = append(bugs, []bug{
		{name: "proposers-disk-decides-what-is-forgotten", edits: []edit{
			{"control/history.go", "|| !c.board.Expired(cut-1) {", "|| !c.board.Expired(cut-1) && view.Self().Status.Room.Free > view.Self().Status.Room.Total/16 {"},
		}},
		{name: "readers-get-only-a-thousand-epochs", edits: []edit{
			{"control/history.go", "|| !c.board.Expired(cut-1) {", "|| !c.board.Expired(cut-1) && len(epochs) <= maxPast {"},
		}},
		{name: "trimmed-logs-are-never-fetched-again", edits: []edit{
			{"storage/commitlog/trim.go", "if wanted < s.trimmed {", "if wanted < 0 {"},
		}},
		{name: "drain-ends-with-no-holder-in-reach", edits: []edit{
			{"storage/commitlog/restore.go", "fetched && !inDoubt {", "fetched || fetched && !inDoubt {"},
		}},
		{name: "emptied-node-serves-without-its-history", edits: []edit{
			{"control/view.go", "&& anotherSiteLacksHistory(view)", "&& false"},
		}},
		{name: "sign-of-a-later-generation-is-passed-over", edits: []edit{
			{"base/cluster/evidence.go", "v.Generation >= e.Generation && v.Epoch > e.Number", "v.Generation == e.Generation && v.Epoch > e.Number"},
		}},
		{name: "rows-of-a-store-set-aside-tell-nothing", edits: []edit{
			{"storage/store/remnant.go", "if !slices.Contains(names, replacedFile) {", "if slices.Contains(names, \"\") {"},
		}},
		{name: "store-follows-an-earlier-epoch", edits: []edit{
			{"storage/frontier/follower.go", "f.following.Number < number {", "f.following.Number < number && false {"},
			{"storage/frontier/follower.go", "|| ofAnEarlierTime ||", "|| ofAnEarlierTime && false ||"},
		}},
		{name: "revision-that-forgot-a-twin-is-adopted", edits: []edit{
			{"control/control.go", "return next.Past[0].Start < durable", "return durable < 0"},
		}},
		{name: "last-of-a-site-has-one-vote", edits: []edit{
			{"base/cluster/council.go", "len(e.Council) == 2*FullSite+1 &&", "false &&"},
		}},
		{name: "any-member-casts-the-spare-votes", edits: []edit{
			{"control/proxy.go", "return ok && proxy.Node == node", "return ok || proxy.Node == node"},
		}},
	}...)
}
