package seal

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// A case is written in a short form. Nodes are letters: a to d are at central, e to h at east, and w to z at west.
// Timestamps are digits, and the epoch is the second, which starts at 1.
//
// The first voter leads, and a slash begins a former list. A report is a node, a ' for each restart, and its end. Then may come:
//
//	?   the disk is not its own
//	+9  it has whole entries up to 9 after a gap, and "+9m" has yet to ask all nodes for the gap
//	~9  it may have voted up to 9 for entries that are gone, and "~*" without a bound
//	†   the process has ended since
//	.   in place of the end: it is within reach, and has not reported
//
// A bar begins the reports on a second log, which has the same voters.
type sealCase struct {
	// bug is the entry of journal/bugs that the case is from, if any.
	bug, why        string
	voters, reports string
	// want is an outcome, or its beginning up to a comma.
	want string
	with []sign
}

// sign changes what a case's heartbeats or revision say.
type sign func(*scene)

type scene struct {
	Facts
	statuses map[cluster.NodeID]*cluster.Status
}

const start = 1

func testEpoch() *cluster.Epoch {
	epoch := &cluster.Epoch{Cluster: 7, Generation: 3, Number: 2, Revision: 6, Start: start, Checkpoint: start}
	epoch.Past = []cluster.Past{{Number: 1, Cut: start, Holders: make([][]cluster.NodeID, 1)}}
	for i, names := range []string{"abcd", "efgh", "wxyz"} {
		for _, name := range names {
			epoch.Members = append(epoch.Members, cluster.Member{ID: cluster.NodeID(name), Site: []cluster.Site{"central", "east", "west"}[i]})
		}
	}
	return epoch
}

func testLog(voters string) cluster.Log {
	var sets [][]cluster.Process
	for names := range strings.SplitSeq(voters, "/") {
		var set []cluster.Process
		for _, name := range names {
			set = append(set, cluster.Process{Node: cluster.NodeID(name), Boot: 1})
		}
		sets = append(sets, set)
	}
	return cluster.Log{Voters: sets[0], Former: sets[1:]}
}

var reportForm = regexp.MustCompile(`^([a-z])('*)([\d.])(\??)(?:\+(\d)(m?))?(?:~([\d*]))?(†?)$`)

func timestamp(digit string) clock.Timestamp {
	switch digit {
	case "", ".":
		return 0
	case "*":
		return cluster.Never
	}
	return clock.Timestamp(digit[0] - '0')
}

func (c *sealCase) facts(t *testing.T) Facts {
	s := &scene{Facts: Facts{Epoch: testEpoch()}, statuses: map[cluster.NodeID]*cluster.Status{}}
	for text := range strings.SplitSeq(c.reports, "|") {
		id := cluster.LogID(len(s.Reports))
		s.Epoch.Logs, s.Reports = append(s.Epoch.Logs, testLog(c.voters)), append(s.Reports, nil)
		for word := range strings.FieldsSeq(text) {
			m := reportForm.FindStringSubmatch(word)
			if m == nil {
				t.Fatalf("%q is no report", word)
			}
			from := cluster.Process{Node: cluster.NodeID(m[1]), Boot: cluster.Boot(1 + len(m[2]))}
			e := cluster.LogEvidence{End: timestamp(m[3]), Blank: m[4] != "", Beyond: timestamp(m[5]), Mending: m[6] != "", Lost: timestamp(m[7])}
			if e.Copies = []cluster.Copy{{Process: from, Synced: e.End}}; m[3] != "." {
				s.Reports[id] = append(s.Reports[id], Read(from, e))
			}
			if m[8] == "" {
				s.hear(from, id, e)
			}
		}
	}
	for _, sign := range c.with {
		sign(s)
	}
	for i, node := range s.Nodes {
		s.Nodes[i].Disk = Examine(s.Epoch, node.Node, s.statuses[node.Node])
	}
	return s.Facts
}

// hear gives a node the heartbeat that goes with its report.
func (s *scene) hear(from cluster.Process, id cluster.LogID, e cluster.LogEvidence) {
	if s.node(from.Node) == nil {
		s.Nodes = append(s.Nodes, Node{Process: from})
		s.statuses[from.Node] = &cluster.Status{Epoch: 2, Revision: 6, Generation: 3, Sealed: true, Store: cluster.StoreStatus{Frontier: start}}
	}
	status := s.statuses[from.Node]
	status.Blank, status.LogDamaged = status.Blank || e.Blank, status.LogDamaged || max(e.Beyond, e.Lost) > 0
	status.Logged = append(status.Logged, cluster.Stretch{Epoch: 2, Log: id, After: start, Through: max(e.End, start)})
}

func heartbeat(node cluster.NodeID, change func(*cluster.Status)) sign {
	return func(s *scene) { change(s.statuses[node]) }
}

func frontier(node cluster.NodeID, at clock.Timestamp) sign {
	return heartbeat(node, func(s *cluster.Status) { s.Store.Frontier = at })
}

func lists(node cluster.NodeID, after, through clock.Timestamp) sign {
	return heartbeat(node, func(s *cluster.Status) { s.Logged = []cluster.Stretch{{Epoch: 2, After: after, Through: through}} })
}

func header(node cluster.NodeID, id cluster.LogID, durable clock.Timestamp) sign {
	return heartbeat(node, func(s *cluster.Status) { s.Unreceived = []cluster.Stretch{{Epoch: 2, Log: id, Through: durable}} })
}

func remnant(node cluster.NodeID, r cluster.Remnant) sign {
	return heartbeat(node, func(s *cluster.Status) { s.Remnant = r })
}

func watermark(node cluster.NodeID, v cluster.Voted) sign {
	return heartbeat(node, func(s *cluster.Status) { s.Voted = v })
}

func knows(node cluster.NodeID, epoch cluster.EpochNumber, revision cluster.Revision) sign {
	return heartbeat(node, func(s *cluster.Status) { s.Epoch, s.Revision = epoch, revision })
}

func hasSegmentOf(node cluster.NodeID, epoch cluster.EpochNumber) sign {
	return heartbeat(node, func(s *cluster.Status) { s.LostEpoch = epoch })
}

func checkpoint(at clock.Timestamp) sign { return func(s *scene) { s.Epoch.Checkpoint = at } }
func leaving(site cluster.Site) sign     { return func(s *scene) { s.Leaving = site } }
func slowDisk(node cluster.NodeID) sign  { return func(s *scene) { s.node(node).SlowDisk = true } }
func stuck(node cluster.NodeID) sign     { return func(s *scene) { s.node(node).Stuck = true } }
func late(node cluster.NodeID) sign      { return func(s *scene) { s.node(node).Late = true } }
func far(node cluster.NodeID) sign       { return func(s *scene) { s.node(node).Far = true } }

func offered(cut clock.Timestamp) sign { return func(s *scene) { s.Offered = cut } }

// counted has the first report say how far the log is durable.
func counted(through clock.Timestamp) sign {
	return func(s *scene) { s.Reports[0][0].Durable = through }
}

func council(nodes string) sign { return func(s *scene) { s.Epoch.Council = testLog(nodes).Voters } }

func abandoning(nodes ...cluster.NodeID) sign { return func(s *scene) { s.Abandoning = nodes } }

func abandoned(node cluster.NodeID) sign {
	return func(s *scene) { s.Epoch.Member(node).Abandoned = true }
}

// noStart leaves no store that has got to the epoch's start, and no log of the epoch before.
func noStart(s *scene) {
	for _, status := range s.statuses {
		status.Store.Frontier = 0
	}
}

// founding makes it epoch 0, which has no log.
func founding(s *scene) {
	s.Epoch, s.Reports = &cluster.Epoch{Members: s.Epoch.Members}, nil
	for node := range s.statuses {
		s.statuses[node] = new(cluster.Status)
	}
}

var reasonNames = map[Reason]string{
	UnknownDisks: "unknown disks", LaterEpoch: "later epoch", StoreAhead: "store ahead", BeforeStart: "before start", DamagedLog: "damage",
	BeforeCheckpoint: "before checkpoint", KnownDurable: "known durable", StuckWitness: "stuck", TooFewReports: "too few",
}

// outcome puts a verdict in words. It leaves out the voters that are asked to report, which is all of them.
func outcome(f Facts, v Verdict) string {
	parts := []string{fmt.Sprint("cut ", int64(v.Cut))}
	switch {
	case v.Stage == Waiting:
		parts[0] = strings.TrimSpace("wait: " + reasonNames[v.Obstacle.Reason] + " " + string(v.Obstacle.Witness))
	case v.Cut == cluster.Never:
		parts[0] = "no log"
	}
	if v.Stage == Sealed {
		parts = append(parts, "sealed")
	}
	for _, r := range v.Ask {
		if r.CopyFrom != "" {
			parts = append(parts, fmt.Sprint(r.To, " copies ", r.CopyFrom))
		} else if !f.Epoch.Logs[r.Log].HasVoterAt(r.To) {
			parts = append(parts, fmt.Sprint("ask ", r.To))
		}
	}
	if len(v.Ask) == 0 {
		parts = append(parts, "ask nobody")
	}
	var dropped string
	for id, reports := range f.Reports {
		for _, r := range reports {
			if !slices.ContainsFunc(v.Reports[id], func(kept Report) bool { return kept.From == r.From }) {
				dropped += string(r.From.Node)
			}
		}
	}
	if dropped != "" {
		parts = append(parts, "drop "+dropped)
	}
	return strings.Join(parts, ", ")
}
