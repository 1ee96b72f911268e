package status

import (
	"cmp"
	"fmt"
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

// linkSum sums up the links that the nodes of one site which are within reach have to those of another.
type linkSum struct {
	cluster.Delivery
	detour bool
	// prompt says that some of the nodes are not quiet. rtt is the least that those have measured over a direct link, or 0.
	prompt bool
	rtt    time.Duration
}

// linkSums has one for each site, toward each site.
type linkSums map[[2]cluster.Site]linkSum

func sumLinks(view *cluster.View) linkSums {
	sums, sites, siteOf := linkSums{}, view.Epoch.Sites(), view.Epoch.SitesByNode()
	for _, from := range sites {
		toward, prompt := make([]linkSum, len(sites)), false
		for i := range view.Peers {
			peer := &view.Peers[i]
			if peer.Site != from || !up(view, peer) {
				continue
			}
			prompt = prompt || !peer.Quiet
			for j := range peer.Status.Links {
				l := &peer.Status.Links[j]
				if to := slices.Index(sites, siteOf[l.Node]); to >= 0 {
					toward[to].add(l, peer)
				}
			}
		}
		for to, sum := range toward {
			sum.prompt = prompt
			sums[[2]cluster.Site{from, sites[to]}] = sum
		}
	}
	return sums
}

func (s *linkSum) add(l *cluster.Link, from *cluster.Peer) {
	s.Packets, s.Lost, s.Rate = s.Packets+l.Packets, s.Lost+l.Lost, s.Rate+l.Rate
	s.Carrier, s.Narrow, s.detour = max(s.Carrier, l.Carrier), s.Narrow || l.Narrow, s.detour || l.Detour
	if l.Direct && l.RTT != 0 && !from.Quiet {
		s.rtt = min(cmp.Or(s.rtt, l.RTT), l.RTT)
	}
}

func describeLink(view *cluster.View, sums linkSums, a, b cluster.Site) Link {
	link := Link{Sites: [2]cluster.Site{a, b}}
	there, back := sums[link.Sites], sums[[2]cluster.Site{b, a}]
	link.State, link.RTT = linkState(there, back)
	link.Directions = [2]Direction{describeDirection(view, there, a, b, link.State), describeDirection(view, back, b, a, link.State)}
	return link
}

// linkState takes a link to be up if each end that is within reach hears the other directly.
func linkState(sums ...linkSum) (state string, rtt Millis) {
	var ends []time.Duration
	for _, sum := range sums {
		if sum.prompt {
			ends = append(ends, sum.rtt)
		}
	}
	switch {
	case len(ends) == 0:
		return "unknown", 0
	case slices.Min(ends) != 0:
		return "up", millis(slices.Min(ends))
	case len(ends) == 2:
		return "relayed", 0
	}
	return "down", 0
}

func describeDirection(view *cluster.View, sum linkSum, from, to cluster.Site, state string) Direction {
	d := Direction{From: from, To: to, Rate: sum.Rate, Narrow: sum.Narrow, packets: sum.Packets}
	detour := sum.detour || state == "relayed"
	d.Carrier = [...]Carrier{Datagrams, TooLarge, NoDatagrams}[sum.Carrier]
	d.Loss = math.Round(1e5*float64(sum.Lost)/float64(max(d.packets, 1))) / 1e3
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
		add("passes no datagrams, so it uses TCP, on which every lost packet delays commits. Open the peer ports for UDP. If a node has moved, see that its host name has followed.")
	case there.Carrier == TooLarge || back.Carrier == TooLarge:
		add("passes only small datagrams, so it uses TCP, on which every lost packet delays commits. Its MTU must be 1,408 or more.")
	}
	return problems
}
