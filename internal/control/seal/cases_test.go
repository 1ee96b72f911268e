package seal

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/cluster"
)

const three, nine = "cew", "abcefgwxy"

func row(bug, why, voters, reports, want string, with ...sign) sealCase {
	return sealCase{bug, why, voters, reports, want, with}
}

// script_test.go explains the form.
var cases = []sealCase{
	// One voter in each site.
	row("", "the leader is lost", three, "e5 w7", "cut 7, e copies w"),
	row("", "a follower is lost", three, "c7 e5", "cut 7, e copies c"),
	row("", "two sites have the end", three, "c7 e7", "cut 7, sealed"),
	row("", "nothing is durable without home", three, "c7", "cut 7"),
	row("", "one follower does not know what the other has", three, "e5", "wait: too few"),
	row("", "the leader knows all that a restarted follower forgot", three, "c7 e'0", "cut 7"),
	row("", "a restarted follower may have forgotten what it had with the leader", three, "e'5 w7", "wait: too few"),
	row("", "so may a restarted leader", three, "c'7 e7", "wait: too few"),
	row("", "after a power loss, two are too few", three, "c'7 e'7", "wait: too few"),
	row("", "all three are enough, though one is old", three, "c'0 e'7 w'5", "cut 7"),
	row("", "or empty", three, "c'0? e'7 w'5", "cut 7"),
	row("", "with two voters, each has every commit", "ce", "e5", "cut 5"),
	row("", "unless it has restarted", "ce", "e'5", "wait: too few"),
	row("", "a holder that is no voter does not count", "ce", "e'5 w9", "wait: too few"),
	row("", "the cut is the least of the ends", three, "c7 e7|c5 e5", "cut 5, sealed"),

	// Three in each.
	row("", "two at home need no other site", nine, "b7 c6", "cut 7"),
	row("", "one at home may have been outvoted", nine, "b7 e7 f7 g7", "wait: too few"),
	row("", "and a restarted one does not make up for that", nine, "a'7 b7 e7 f7 g7", "wait: too few"),
	row("", "home is lost, and a node of each other site", nine, "e5 f6 x4 y7", "cut 7"),
	row("", "home is lost, and one of east is all that remembers", nine, "e5 f'6 w4 x4 y4", "wait: too few"),
	row("", "west is away, and the leader restarts", nine, "a'0 b7 c7 e5 f5 g5", "cut 7"),
	row("", "west is away, and all of home restarts", nine, "a'7 b'7 c'7 e7 f7 g7", "wait: too few"),
	row("", "after a power loss, two of each site are enough", nine, "a'0 b'0 e'7 f'6 w'5 x'5", "cut 7"),
	row("", "some may still count by the former voters", "abdefgwxy/abcefgwxy", "b7 d7", "wait: too few"),
	row("", "until those are stopped too", "abdefgwxy/abcefgwxy", "b7 c8 d7", "cut 8"),
	row("", "home may have voted under one list, and east under the other", "abdefhwxy/abcefgwxy", "b7 d7 e7 g7 w7 x7", "wait: too few"),

	// The copy to a second site.
	row("", "a late node's copy does not count", three, "c7 e7 w5", "cut 7, e copies c, w copies c", late("e")),
	row("", "a node that is no voter stands in for a slow disk", three, "c7 e5 x.", "cut 7, e copies c, x copies c", slowDisk("e")),
	row("", "the only copy has gone, so the rest will make a lower cut", three, "c7† e5 w5", "cut 7, drop c"),

	// Damage.
	row("bad-byte-in-log-drops-later-commits", "a damaged log is first given what the others have", three, "c'0 e'2+9 w'5", "wait: damage e"),
	row("bad-byte-in-log-drops-later-commits", "unless they are enough without it", three, "c7 e'2+9", "cut 7"),
	row("bad-byte-in-log-drops-later-commits", "it has yet to ask all nodes for the gap", three, "c'7+9m e'7 w'5", "wait: damage c"),
	row("bad-byte-in-log-drops-later-commits", "an entry that is damaged at home, and in no other site, was not durable", three, "c'7+9 e'7 w'5", "cut 7"),
	row("bad-byte-in-log-drops-later-commits", "one that is damaged in two may have been", three, "c'7+9 e'7+9 w'5", "wait: damage c"),
	row("bad-byte-in-log-drops-later-commits", "an empty disk is no witness against it", three, "c'7+9 e'0? w'5", "wait: damage c"),
	row("bad-byte-in-log-drops-later-commits", "one that home has forgotten was on no quorum", nine, "a'7 b'7 c'7 e'7+9 f'7 g'7 w'5 x'5", "cut 7"),
	row("bad-byte-in-log-drops-later-commits", "a process that went while it mended is not awaited", three, "c'2+9m† c''7 e'7 w'7", "cut 7, sealed, drop c"),
	row("damage-passes-for-a-torn-end", "each entry has a good copy", three, "c'3+9m e'5+9m w'2", "wait: damage c"),
	row("damage-passes-for-a-torn-end", "and the gaps have been filled", three, "c'9 e'9 w'2", "cut 9, sealed"),
	row("gaps-are-mended-one-by-one", "the seal waits while any gap is being filled", three, "c'4+9m e'4 w'4", "wait: damage c"),
	row("fragment-is-not-placed-after-two-runs", "one entry is whole only after a gap", three, "c'5~7 e'5+7 w'5", "wait: damage c"),
	row("fragment-finds-no-place-in-an-empty-run", "it has found its place", three, "c'5~7 e'7 w'5", "cut 7, c copies e, w copies e"),
	row("log-is-misread-at-start", "an unreadable sector is damage like any other", three, "c'3+7 e'0? w'3", "wait: damage c"),
	row("damaged-end-passes-for-a-torn-one", "the end is damaged in both sites that had it", three, "c'5~7 e'5~7 w'5", "wait: damage c"),
	row("damaged-end-passes-for-a-torn-one", "or in one, and the other is emptied", three, "c'0? e'5~* w'5", "wait: damage e"),
	row("damaged-end-passes-for-a-torn-one", "another copy has it", three, "c'5~7 e'7 w'5", "cut 7"),
	row("cut-or-removed-log-passes-for-whole", "only the watermarks are left", three, "c'1?~7 e'1?~7 w'5", "wait: damage c"),
	row("cut-or-removed-log-passes-for-whole", "one site's loss needs no help", three, "c'7 e'1?~7 w'5", "cut 7"),
	row("watermark-outgrows-its-sector", "the older slot still tells of votes", three, "c'1?~6 e'5~7 w'5", "wait: damage c"),
	row("torn-write-beside-a-lost-site-waits", "a hole above the watermark is not reported", three, "c'7 e'0? w'5", "cut 7"),
	row("write-torn-out-of-order-stops-the-seal", "the other sites' last writes have nothing that home lacks", three, "c'7+9 e'5+7 w'5", "cut 7"),
	row("decayed-tail-stops-the-seal", "home has a tail that it cannot send", three, "c9 e5 w5", "cut 9, e copies c, w copies c"),
	row("decayed-tail-stops-the-seal", "its next process reports the damage", three, "c9† c'5+9 e5 w5", "cut 9, drop c"),
	row("decayed-tail-stops-the-seal", "and the others deny that tail", three, "c'5+9 e5 w5", "cut 5, sealed"),
	row("snapshot-at-home-disproves-damaged-entries", "an entry has left home, whose disk must then be old", three, "c'7 e'7+9 w'5", "wait: damage e"),
	row("snapshot-at-home-disproves-damaged-entries", "damage without a bound shows no entry", three, "c'7 e'7~* w'5", "cut 7"),
	row("mended-file-stops-a-later-seal", "files that are still there stop it", three, "c'7~* e'7~* w'0?", "wait: damage c"),
	row("mended-file-stops-a-later-seal", "so they are removed", three, "c'7 e'7 w'0?", "cut 7, sealed"),
	row("mended-segment-comes-back", "one such file is enough, beside an empty disk", three, "c'0? e'7~* w'7", "wait: damage e"),
	row("trimmed-disk-is-taken-for-an-empty-one", "a disk that had nothing to keep speaks for its voter", "ce", "c'5+9 e'1 w'1", "cut 5"),
	row("damaged-tail-beside-a-new-voter", "so does one that has yet to get any log", three, "c'5+9 e'1 w'5", "cut 5, sealed"),
	row("old-copy-of-upgraded-disk-is-trusted", "an earlier copy of a disk is not that disk", three, "c'5~7 e'3? w'5", "wait: damage c"),

	// Empty disks.
	row("two-emptied-voters-go-on", "they were a quorum", three, "c'0? e'5 w'0?", "wait: unknown disks"),
	row("two-emptied-voters-go-on", "one has its own disk again", three, "c'0?† c''7 e'5 w'0?", "cut 7"),
	row("two-emptied-voters-go-on", "the operator gives one up", three, "e'5 w'0?", "cut 5", abandoning("c")),
	row("two-emptied-sites-go-on", "two whole sites are empty", nine, "a'0? b'0? c'0? e'5 f'5 g'5 w'0? x'0? y'0?", "wait: unknown disks"),
	row("two-emptied-sites-go-on", "empty disks in two sites that were no quorum", nine, "a'0? b'7 c'7 e'0? f'7 g'7 w'5 x'5 y'5", "cut 7, sealed"),
	row("upgraded-standby-seems-emptied", "one empty disk needs no operator", three, "c'7 d'. e'0? w'7", "wait: too few d, ask d"),
	row("empty-and-damaged-disks-hide-a-quorum", "each of two sites has an empty disk and a damaged one", nine,
		"a'0? b'5~7 c'5 e'0? f'5~7 g'5 w'5 x'5 y'5", "wait: damage b"),

	// An operator's word.
	row("two-nodes-stay-down-after-a-power-loss", "the logs can be ended, though the council cannot", nine, "a'7 b'7 c'7 e'7 f'7 w'5 x'5", "cut 7, sealed"),
	row("small-council-needs-every-seat", "the absent node and one old site are a quorum", "abcewxy", "a'7 b'7 c'7 w'7 x'7 y'7", "wait: too few"),
	row("small-council-needs-every-seat", "until it is abandoned", "abcewxy", "a'7 b'7 c'7 w'7 x'7 y'7", "cut 7, sealed", abandoning("e")),
	row("", "all that are left must report", three, "c'7 w'.", "wait: too few", abandoning("e")),
	row("", "a gap is filled first", three, "c'5+7m w'5", "wait: too few", abandoning("e")),
	row("most-of-a-council-cannot-be-abandoned", "one lost site is started empty, and the other abandoned", three, "c'0? w'5", "cut 5, c copies w", abandoning("e")),
	row("seal-waits-for-an-abandoned-voter", "it counts as empty", "cw/ce", "c'7 w'5", "cut 7", abandoned("e")),
	row("seal-waits-for-an-abandoned-voter", "once all others have reported", "cw/ce", "c'7 w'.", "wait: too few", abandoned("e")),
	row("seal-waits-for-an-abandoned-voter", "and is no witness against damage", "cw/ce", "c'5~7 w'5", "wait: damage c", abandoned("e")),

	// Voters of a revision that has been forgotten.
	row("forgotten-voter-has-the-commit", "it lists more", three, "c'5 e'5 w'5 x'.", "wait: too few x, ask x", lists("x", start, 7)),
	row("forgotten-voter-has-the-commit", "and has reported", three, "c'0? e'5 w'5 x'7", "cut 7, c copies x, e copies x"),
	row("forgotten-voter-has-the-commit", "a running adjudicator has forgotten nothing", three, "c5 e5 x.", "cut 5, sealed", lists("x", start, 7)),
	row("forgotten-voter-has-the-commit", "an ordinary fail-over asks no node that lists nothing", three, "e5 w5 x.", "cut 5, sealed"),
	row("slow-forgotten-voter-is-passed-over", "after a power loss it is asked", three, "c'5 e'5 w'5 x'.", "wait: too few x, ask x", lists("x", start, 7), slowDisk("x")),
	row("slow-forgotten-voter-is-passed-over", "but not while enough voters run", three, "e5 w5 x.", "cut 5, sealed", lists("x", start, 7), slowDisk("x")),
	row("slow-forgotten-voter-is-passed-over", "beside an empty disk even a stuck one is", three, "c'0? e'5 w'5 x'.", "wait: stuck x, ask x", stuck("x")),
	row("damaged-forgotten-voter-is-passed-over", "it lists nothing, and is asked", three, "c'0? e'5 w'5 x'.", "wait: too few x, ask x"),
	row("damaged-forgotten-voter-is-passed-over", "it has entries after damage", three, "c'0? e'5 w'5 x'5+7", "wait: damage x, ask x"),
	row("damaged-forgotten-voter-is-passed-over", "or a watermark", three, "c'0? e'5 w'5 x'5~7", "wait: damage x, ask x"),
	row("damaged-forgotten-voter-is-passed-over", "with no empty disk the voters deny that", three, "c'5 e'5 w'5 x'5~7", "cut 5, sealed"),

	// Proofs.
	row("two-spoiled-disks-lose-a-commit", "two snapshots leave no sign, and no rule can tell", three, "c'5 e'5 w'5", "cut 5, sealed"),
	row("two-spoiled-disks-lose-a-commit", "a store has got further", three, "c'5 e'5 w'5", "wait: store ahead w", frontier("w", 7)),
	row("two-spoiled-disks-lose-a-commit", "no operator overrides that", three, "e'5 w'5", "wait: store ahead w", frontier("w", 7), abandoning("c")),
	row("two-spoiled-disks-lose-a-commit", "a disk that is taken out no longer speaks", three, "c'5† e'5 w'5", "wait: store ahead w, drop c", frontier("w", 7)),
	row("store-beyond-the-cut-serves", "a store counts against every log", three, "c'7 e'7 w'7|c'5 e'5 w'5", "wait: store ahead c", frontier("c", 6)),
	row("store-beyond-the-cut-serves", "but not one that is in the next epoch", three, "c5 e5 w5", "cut 5, sealed", frontier("w", 7), knows("w", 3, 7)),
	row("epoch-ends-though-its-start-is-missing", "no log is stopped, and no report kept", three, "c'1 e'1 w'1", "wait: before start, ask nobody, drop cew", noStart),
	row("epoch-ends-though-its-start-is-missing", "no operator overrides that", three, "e'1 w'1", "wait: before start", noStart, abandoning("c")),
	row("epoch-ends-though-its-start-is-missing", "one store has it", three, "c'1 e'1 w'1", "cut 1, sealed", noStart, frontier("w", start)),
	row("epoch-is-cut-below-its-checkpoint", "no disk has it", three, "c'3 e'3 w'3", "wait: before checkpoint, ask nobody", checkpoint(5)),
	row("epoch-is-cut-below-its-checkpoint", "new voters have skipped what nobody has", "ce", "c'7 e'7", "wait: before checkpoint", checkpoint(5), lists("c", 3, 7), lists("e", 3, 7)),
	row("epoch-is-cut-below-its-checkpoint", "only a node that is too late to be asked has it", three, "c'3 e'3 w'3 x'.", "wait: before checkpoint", checkpoint(5), lists("x", start, 7), late("x")),
	row("epoch-is-cut-below-its-checkpoint", "the operator gives it up", three, "e'3 w'3", "cut 3, sealed", checkpoint(5), abandoning("c")),
	row("log-ends-below-what-a-header-knows", "the third site had heard of more", three, "c'5 e'5 w'3", "wait: known durable w", header("w", 0, 7)),
	row("log-ends-below-what-a-header-knows", "another site has it", three, "c'7 e'5 w'3", "cut 7", header("w", 0, 7)),
	row("log-ends-below-what-a-header-knows", "it tells only of its own log", three, "c'7 e'7 w'3|c'5 e'5 w'3", "cut 5, sealed", header("w", 0, 7)),
	row("log-ends-below-what-a-header-knows", "the operator gives it up", three, "e'5 w'3", "cut 5", header("w", 0, 7), abandoning("c")),
	row("store-that-is-set-aside-shows-nothing", "it had flushed more", three, "c'5 e'5 w'5", "wait: known durable e", remnant("e", cluster.Remnant{Frontier: 7, Cluster: 7, Generation: 3})),
	row("signs-of-a-lost-commit-are-passed-over", "a store that was set aside in another generation", three, "c'5 e'5 w'5", "cut 5, sealed", remnant("e", cluster.Remnant{Frontier: 7, Cluster: 7, Generation: 2})),
	row("two-sites-lose-control-files", "a node has the log of a later epoch", three, "c'5 e'5 w'5", "wait: later epoch e", hasSegmentOf("e", 3)),
	row("segment-outruns-its-epoch", "no operator overrides that, so no segment may come before its epoch", three, "e'5 w'0?", "wait: later epoch e", hasSegmentOf("e", 3), abandoning("c")),
	row("watermark-of-a-forgotten-epoch", "it has voted in a later one", three, "c'0? e'5 w'5", "wait: later epoch c", watermark("c", cluster.Voted{Epoch: 3, Cluster: 7, Generation: 3})),
	row("watermark-of-a-forgotten-epoch", "of another cluster", three, "c'0? e'5 w'5", "cut 5, sealed", watermark("c", cluster.Voted{Epoch: 3, Cluster: 8, Generation: 3})),
	row("old-watermark-stops-a-founding", "it names no cluster", three, "c. e. w.", "no log, sealed", founding, watermark("c", cluster.Voted{Epoch: 3})),
	row("old-watermark-stops-a-founding", "a segment does stop it", three, "c. e. w.", "wait: later epoch c", founding, hasSegmentOf("c", 3)),
	row("two-returned-sites-outvote-the-epoch", "a later epoch has a lower revision", "cw", "c'5 e'. w'5", "wait: later epoch e", knows("e", 3, 2)),
	row("forgotten-revision-undoes-an-epoch", "the epoch that was left is not ended again", three, "c'5 e'5 w'5", "wait: later epoch e", knows("e", 3, 6)),

	// Slow sites.
	row("narrow-home-stalls-other-sites", "the cut lies below what is stuck at home", three, "c9 e5 w5", "cut 5, sealed", leaving("central")),
	row("narrow-home-stalls-other-sites", "unless the others are too few", three, "c9 e5", "cut 9", leaving("central")),
	row("seal-is-given-up-before-a-slow-site-answers", "after restarts only home can tell", three, "c. e'5 w'5", "wait: too few", far("c")),
	row("seal-is-given-up-before-a-slow-site-answers", "and it has", three, "c5 e'5 w'5", "cut 5, sealed", far("c")),
	row("wait-for-another-log-is-not-reported", "an epoch ends with all its logs", three, "c5 e5|c. e5", "wait: too few"),
}

// notAboutTheVerdict has the entries that speak of a seal, and in which no verdict was wrong or could have helped.
var notAboutTheVerdict = map[string]string{
	"start-discards-the-redo-file":                     "a start destroyed the entries, and the seal rightly waited",
	"torn-page-destroys-earlier-entries":               "a write destroyed the entries, and the seal rightly waited",
	"log-goes-on-after-a-failed-write":                 "the log had a hole, and the seal rightly waited",
	"old-watermark-and-no-redo-file-pass-for-whole":    "the disk's report was wrong, and no rule could have known",
	"foreign-node-answers-at-first":                    "the transport drops another cluster's messages",
	"pauses-exceed-their-limits":                       "it is about how long a hand-off takes",
	"lost-history-passes-the-check-of-twins":           "it is about a disk that comes back after the cut",
	"twin-epochs-are-not-told-apart":                   "it is about a disk that comes back after the cut",
	"planned-move-outruns-requests-sent-ahead":         "it is about requests in flight",
	"removal-loses-history":                            "it is about who holds a log after its seal",
	"spread-stalls-on-slow-disks":                      "it is about how soon voters sync",
	"site-lost-node-by-node-loses-its-vote":            "it is about the choice of voters",
	"returning-disk-adopts-a-cut-below-its-checkpoint": "it is about a disk that comes back after the cut",
}

func TestCases(t *testing.T) {
	for _, c := range cases {
		t.Run(cmp.Or(c.bug, "design")+"/"+c.why, func(t *testing.T) {
			facts := c.facts(t)
			if got := outcome(facts, Decide(facts)); got != c.want && !strings.HasPrefix(got, c.want+",") {
				t.Errorf("%q of %q gave %q, want %q", c.reports, c.voters, got, c.want)
			}
		})
	}
}

// Every node must be able to tell an operator of a wait that only an operator can end, and of no other.
func TestForecastTellsOfEveryLastingWait(t *testing.T) {
	for _, c := range cases {
		facts := c.facts(t)
		if len(facts.Abandoning) > 0 {
			continue // Only the nodes that were told know of that.
		}
		v, forecast := Decide(facts), Forecast(facts)
		unasked := slices.ContainsFunc(facts.Nodes, func(n Node) bool { return n.Stuck || n.Late })
		if v.Obstacle.Explain(2) != "" && forecast.Reason == None && !unasked {
			t.Errorf("%s: nothing tells of %q", c.why, outcome(facts, v))
		}
		// Damage is told until it has been mended, and a report says more than a heartbeat.
		if v.Stage != Waiting && forecast.Reason != None && forecast.Reason != DamagedLog {
			t.Errorf("%s: %q is told as %q", c.why, outcome(facts, v), reasonNames[forecast.Reason])
		}
	}
}

// The files `control` have gone back to before generation 4, in which central has voted and east has flushed.
func TestSignOfAForgottenGenerationStopsTheSeal(t *testing.T) {
	for _, sign := range []sign{
		watermark("c", cluster.Voted{Epoch: 3, Cluster: 7, Generation: 4}),
		remnant("e", cluster.Remnant{Frontier: 7, Cluster: 7, Generation: 4}),
		remnant("e", cluster.Remnant{Frontier: 7}),
	} {
		c := row("", "", three, "c'0? e'5 w'5", "", sign)
		if v := Decide(c.facts(t)); v.Stage != Waiting {
			t.Errorf("the epoch is cut at %d", v.Cut)
		}
	}
}

func TestEveryBugOfTheSealHasACase(t *testing.T) {
	const folder = "../../../journal/bugs/"
	bearsOnTheSeal := regexp.MustCompile(`(?i)\bseal(s|ed|ing)?\b|\b(epoch|log) (is |was |never )(ended|cut)|\bwent on without|two-spoiled-disks`)
	lostData := regexp.MustCompile("(?s)Kind:\\*\\* lost data.*`internal/storage/commitlog`")
	named := map[string]bool{}
	for _, c := range cases {
		named[c.bug] = true
	}
	for name := range notAboutTheVerdict {
		named[name] = true
	}
	paths, _ := filepath.Glob(folder + "[a-z]*.md")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		name, words := strings.TrimSuffix(filepath.Base(path), ".md"), strings.Join(strings.Fields(string(text)), " ")
		if !named[name] && (bearsOnTheSeal.MatchString(words) || lostData.MatchString(words)) {
			t.Errorf("journal/bugs/%s.md bears on the seal; add its case, or say in notAboutTheVerdict why it has none", name)
		}
		delete(named, name)
	}
	delete(named, "")
	for name := range named {
		t.Errorf("a case names %s, which is not in journal/bugs", name)
	}
}
