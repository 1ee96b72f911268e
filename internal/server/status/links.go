package status

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

// badLoss is the percentage of lost packets above which a link needs mending. Parity hides less at little cost.
const badLoss = 2

// Link is the way between two sites.
type Link struct {
	Sites [2]cluster.Site `json:"sites"`
	// State is up, relayed by the third site, down, or unknown if neither end is within reach.
	State string `json:"state"`
	RTT   Millis `json:"rtt_ms"`
	// Directions are from the first site to the second, and back.
	Directions [2]Direction `json:"directions"`
}

// Direction is what the nodes of one site that are within reach have lately sent to another's.
type Direction struct {
	From cluster.Site `json:"from"`
	To   cluster.Site `json:"to"`
	// Route is direct, or "through" and the third site if any of the nodes goes that way. It is "" if there is none.
	Route string `json:"route"`
	// Carrier is the worst that any of the nodes has.
	Carrier Carrier `json:"carrier"`
	// Loss is a percentage of the packets, and Rate in bytes a second. Both are of the direct link.
	Loss float64 `json:"loss_percent"`
	Rate int     `json:"bytes_per_second"`
	// Narrow says that commits have had to be sent more slowly than they came.
	Narrow bool `json:"narrow"`
	// packets is how many Loss rests on.
	packets int
}

// Carrier is how packets travel.
type Carrier string

// The carriers, in the order of cluster's.
const (
	Datagrams   Carrier = "datagrams"
	TooLarge    Carrier = "TCP (datagrams are too large)"
	NoDatagrams Carrier = "TCP (datagrams are blocked)"
)

func describeLink(view *cluster.View, a, b cluster.Site) Link {
	link := Link{Sites: [2]cluster.Site{a, b}}
	link.State, link.RTT = linkState(view, a, b)
	link.Directions = [2]Direction{describeDirection(view, a, b, link.State), describeDirection(view, b, a, link.State)}
	return link
}

// linkState takes a link to be up if each end that is within reach hears the other directly.
func linkState(view *cluster.View, a, b cluster.Site) (state string, rtt Millis) {
	rtts := map[cluster.Site]time.Duration{}
	for i := range view.Peers {
		peer := &view.Peers[i]
		other := map[cluster.Site]cluster.Site{a: b, b: a}[peer.Site]
		if other == "" || !up(view, peer) || peer.Quiet {
			continue
		}
		least := rtts[peer.Site]
		for _, l := range peer.Status.Links {
			if l.Direct && l.RTT != 0 && view.Epoch.SiteOf(l.Node) == other {
				least = min(cmp.Or(least, l.RTT), l.RTT)
			}
		}
		rtts[peer.Site] = least
	}
	switch ends := slices.Collect(maps.Values(rtts)); {
	case len(ends) == 0:
		return "unknown", 0
	case slices.Min(ends) != 0:
		return "up", millis(slices.Min(ends))
	case len(ends) == 2:
		return "relayed", 0
	}
	return "down", 0
}

func describeDirection(view *cluster.View, from, to cluster.Site, state string) Direction {
	d := Direction{From: from, To: to}
	worst, lost, detour := cluster.Datagrams, 0, state == "relayed"
	for i := range view.Peers {
		peer := &view.Peers[i]
		if peer.Site != from || !up(view, peer) {
			continue
		}
		for _, l := range peer.Status.Links {
			if view.Epoch.SiteOf(l.Node) == to {
				d.packets, lost, d.Rate = d.packets+l.Packets, lost+l.Lost, d.Rate+l.Rate
				worst, d.Narrow, detour = max(worst, l.Carrier), d.Narrow || l.Narrow, detour || l.Detour
			}
		}
	}
	d.Carrier = [...]Carrier{Datagrams, TooLarge, NoDatagrams}[worst]
	d.Loss = math.Round(1e5*float64(lost)/float64(max(d.packets, 1))) / 1e3
	if state == "up" {
		d.Route = "direct"
	}
	for _, third := range view.Epoch.Sites() {
		if detour && third != from && third != to {
			d.Route = fmt.Sprint("through ", third)
		}
	}
	return d
}

// Lossy reports whether so much is lost that the link needs mending. A few pings prove nothing.
func (d *Direction) Lossy() bool { return d.Loss > badLoss && d.Loss*float64(d.packets)/100 >= 5 }

// problems has a sentence for each thing that is wrong with the link.
func (l *Link) problems() (problems []string) {
	add := func(format string, args ...any) {
		problems = append(problems, fmt.Sprintf("The link between %s and %s ", l.Sites[0], l.Sites[1])+fmt.Sprintf(format, args...))
	}
	there, back := &l.Directions[0], &l.Directions[1]
	if l.State == "relayed" {
		add("is down, and the third site relays.")
	}
	if l.State != "up" {
		return problems
	}
	if there.Lossy() || back.Lossy() {
		add("loses %.0f%% of its packets. The route is %s.", max(there.Loss, back.Loss), max(there.Route, back.Route))
	}
	switch {
	case there.Carrier == NoDatagrams || back.Carrier == NoDatagrams:
		add("passes no datagrams, so it uses TCP, on which every lost packet delays commits. Open the peer ports for UDP.")
	case there.Carrier == TooLarge || back.Carrier == TooLarge:
		add("passes only small datagrams, so it uses TCP, on which every lost packet delays commits. Its MTU must be 1,408 or more.")
	}
	return problems
}
