package seal

import (
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

func TestOffers(t *testing.T) {
	nextEpoch := cluster.Voted{Epoch: 3, Cluster: 7, Generation: 3}
	for want, rows := range map[Offer][]sealCase{
		MayOffer: {
			row("", "the end is on its way from home", nine, "b7 c7", "cut 7"),
			row("", "or between the other sites", nine, "e7 f7 w6 x6", "cut 7"),
			row("", "a member at home need not vote", nine, "b7 c7", "cut 7", council("bcdefgwxy")),
		},
		NoOffer: {
			row("", "a cut in two sites is proposed", nine, "b7 c7 e7", "cut 7, sealed"),
			row("", "there is no cut", nine, "b7", "wait: too few"),
			row("", "a voter has restarted", nine, "a'7 b7 c7", "cut 7"),
			row("", "there are two logs", three, "c7|c7", "cut 7"),
			row("", "an operator is at work", nine, "b7 c7", "cut 7", abandoning("w")),
			row("", "a majority could lack any voter that can take the copy", nine, "b7 c7", "cut 7", council("bcdefhwxy")),
			row("", "durable, but the second copy is out of reach", nine, "e7 f7 w6 x6", "cut 7, w copies e", offered(7), counted(7)),
			row("", "the other sites deny the offered cut", nine, "e6 f6 w6 x6", "cut 6, sealed", offered(7)),
			row("", "one site cannot deny it", nine, "w6 x6 y6", "wait: too few", offered(7)),
			row("", "nor can disks that may be old", nine, "e'6 f'6 g'6 w6 x6", "wait: too few", offered(7)),
			row("", "nor can damaged ones", three, "c'6? e'6~7 w'6", "wait: damage e", offered(7)),
			row("", "a copy counts only where the offer says to look", nine, "b7 c7 e5 h7", "cut 7, e copies b", offered(7)),
			row("", "no offer stands against a proof", three, "c'8 e'8 w'8", "wait: store ahead w", offered(7), frontier("w", 8)),
		},
		Binding: {
			row("", "one voter elsewhere is no quorum", nine, "b7 c7 e7", "cut 7, sealed", offered(7), counted(6)),
			row("", "a later seal finds more", nine, "a9 b7 c7 e7", "cut 7, sealed", offered(7)),
			row("", "too few report, but two sites have it", three, "c'7 e'7", "cut 7, sealed", offered(7)),
			row("", "home began the offered epoch, and its file control is old", three, "c'7 e7 w5", "cut 7, sealed", offered(7), watermark("c", nextEpoch)),
			row("", "on an operator's word any copy counts", "ce", "c7 w7", "cut 7, sealed", offered(7), abandoning("e")),
		},
		Certain: {
			row("", "durable, and in two sites", nine, "b7 c7 e7 f7", "cut 7, sealed", offered(7), counted(7)),
		},
	} {
		for _, c := range rows {
			facts := c.facts(t)
			v := Decide(facts)
			if got := outcome(facts, v); v.Offer != want || got != c.want && !strings.HasPrefix(got, c.want+",") {
				t.Errorf("%s: %q with offer %d, want %q with %d", c.why, got, v.Offer, c.want, want)
			}
		}
	}
}

// An offer must lose nothing that the cases of past bugs have saved. It may end a wait, but only at its own cut, and above every proof.
func TestOfferLowersNoCutOfAnyCase(t *testing.T) {
	for _, c := range cases {
		facts := c.facts(t)
		plain := Decide(facts)
		for cut := clock.Timestamp(start); cut <= 9 && len(facts.Epoch.Logs) == 1; cut++ {
			facts.Offered = cut
			disproves := func(p Proof) bool { return p.Through != cluster.Never && p.exceeds(0, cut) }
			switch v := Decide(facts); {
			case v.Stage == Waiting:
			case v.Cut == cut && !slices.ContainsFunc(facts.proofs(), disproves):
			case v.Cut < cut && plain.Stage != Waiting && v.Cut == plain.Cut:
			default:
				t.Errorf("%s: with an offer of %d, %q", c.why, cut, outcome(facts, v))
			}
		}
	}
}

func TestOfferThatIsDurableIsNeverVoid(t *testing.T) {
	forWorlds(t, func(w *world) { w.suffer(2, w.oneBadSite()); w.Offered = w.durable },
		func(w *world, v Verdict) bool { return v.Stage == Waiting || v.Cut == w.Offered })
}
