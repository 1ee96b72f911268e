package control

import (
	"strings"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/commitlog"
)

// The voters are letters, of which the first leads: a to d are at central, e to h at east, and the rest at
// west. A slash begins a former list. A report is a voter, a ' if it has restarted, and its end. A + and a digit
// say how far its log goes on after a gap.
func TestWhichReportsEndALog(t *testing.T) {
	const inDoubt = -1
	epoch := new(cluster.Epoch)
	for site, names := range map[cluster.Site]string{"central": "abcd", "east": "efgh", "west": "wxyz"} {
		for _, name := range names {
			epoch.Members = append(epoch.Members, cluster.Member{ID: cluster.NodeID(name), Site: site})
		}
	}
	for _, c := range []struct {
		why, voters, reports string
		want                 clock.Timestamp
	}{
		{"the leader is lost", "cew", "e5 w7", 7},
		{"a follower is lost", "cew", "c7 e5", 7},
		{"nothing is durable without home", "cew", "c7", 7},
		{"one follower does not know what the other has", "cew", "e5", inDoubt},
		{"the leader knows all that a restarted follower forgot", "cew", "c7 e'0", 7},
		{"a restarted follower may have forgotten what it had with the leader", "cew", "e'5 w7", inDoubt},
		{"so may a restarted leader", "cew", "c'7 e7", inDoubt},
		{"after a power loss, two are too few", "cew", "c'7 e'7", inDoubt},
		{"all three are enough, though one is empty", "cew", "c'0 e'7 w'5", 7},
		{"with two voters, each has every commit", "ce", "e5", 5},
		{"unless it has restarted", "ce", "e'5", inDoubt},
		{"a holder that is no voter does not count", "ce", "e'5 w9", inDoubt},
		{"a damaged log is first given what the others have", "cew", "c'0 e'2+9 w'5", inDoubt},
		{"unless they are enough without it", "cew", "c7 e'2+9", 7},
		{"an entry that is damaged in one site, and in no other, was not durable", "cew", "c'7+9 e'7 w'5", 7},
		{"one that is damaged in two may have been", "cew", "c'7+9 e'7+9 w'5", inDoubt},
		{"and so may one that has left home, where the disk must then be old", "cew", "c'7 e'7+9 w'5", inDoubt},

		{"two at home need no other site", "abcefgwxy", "b7 c6", 7},
		{"one at home may have been outvoted", "abcefgwxy", "b7 e7 f7 g7", inDoubt},
		{"and a restarted one does not make up for that", "abcefgwxy", "a'7 b7 e7 f7 g7", inDoubt},
		{"home is lost, and a node of each other site", "abcefgwxy", "e5 f6 x4 y7", 7},
		{"home is lost, and one of east is all that remembers", "abcefgwxy", "e5 f'6 w4 x4 y4", inDoubt},
		{"west is away, and the leader restarts", "abcefgwxy", "a'0 b7 c7 e5 f5 g5", 7},
		{"west is away, and all of home restarts", "abcefgwxy", "a'7 b'7 c'7 e7 f7 g7", inDoubt},
		{"after a power loss, two of each site are enough", "abcefgwxy", "a'0 b'0 e'7 f'6 w'5 x'5", 7},
		{"a damaged entry that home has forgotten was on no quorum", "abcefgwxy", "a'7 b'7 c'7 e'7+9 f'7 g'7 w'5 x'5", 7},
		{"some may still count by the former voters", "abdefgwxy/abcefgwxy", "b7 d7", inDoubt},
		{"until those are stopped too", "abdefgwxy/abcefgwxy", "b7 c8 d7", 8},
		{"home may have voted under one list, and east under the other", "abdefhwxy/abcefgwxy", "b7 d7 e7 g7 w7 x7", inDoubt},
	} {
		var sets [][]cluster.Process
		for names := range strings.SplitSeq(c.voters, "/") {
			var voters []cluster.Process
			for _, name := range names {
				voters = append(voters, cluster.Process{Node: cluster.NodeID(name), Boot: 1})
			}
			sets = append(sets, voters)
		}
		var reports []report
		for text := range strings.FieldsSeq(c.reports) {
			from := cluster.Process{Node: cluster.NodeID(text[:1]), Boot: cluster.Boot(1 + strings.Count(text, "'"))}
			text, beyond, damaged := strings.Cut(text, "+")
			sealed := commitlog.Sealed{End: clock.Timestamp(text[len(text)-1] - '0')}
			if damaged {
				sealed.Beyond = clock.Timestamp(beyond[0] - '0')
			}
			reports = append(reports, report{from, sealed})
		}
		got, ok := end(epoch, &cluster.Log{Voters: sets[0], Former: sets[1:]}, reports)
		if !ok {
			got = inDoubt
		}
		if got != c.want {
			t.Errorf("%s: %q of %q gave %d, want %d", c.why, c.reports, c.voters, got, c.want)
		}
	}
}

// East is away. The second log has lost its adjudicator, and can be sealed at home. The first has not, but two of
// its former voters at home have restarted.
func TestWaitIsReportedForALogWhoseAdjudicatorRuns(t *testing.T) {
	processes := func(names string) (list []cluster.Process) {
		for _, name := range names {
			list = append(list, cluster.Process{Node: cluster.NodeID(name), Boot: 1})
		}
		return list
	}
	epoch := &cluster.Epoch{Number: 1, Revision: 1, Council: processes("abdewxy"), Logs: []cluster.Log{
		{Voters: processes("abdewxy"), Former: [][]cluster.Process{processes("acdewxy")}},
		{Voters: processes("dabewxy")},
	}}
	view := &cluster.View{Epoch: epoch}
	for i, names := range []string{"abcd", "e", "wxy"} {
		site := []cluster.Site{"central", "east", "west"}[i]
		for _, p := range processes(names) {
			epoch.Members = append(epoch.Members, cluster.Member{ID: p.Node, Site: site})
			if p.Node == "c" || p.Node == "d" {
				p.Boot++
			}
			view.Peers = append(view.Peers, cluster.Peer{Process: p, Site: site, Alive: site != "east", Status: new(cluster.Status)})
		}
	}
	if wait := Awaited(view); wait == nil || wait.Describe(view) != "site east" {
		t.Errorf("the cluster is said to wait for %+v", wait)
	}
}
