package cluster

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
)

// Settings are those of a cluster file that bear on a promise, as in config.Cluster. The zero value means that they are not known.
//
// Files differ while a setting is changed node by node, and any one node that went by a less safe value could break a promise for all:
// by forgetting a name, say. So every node goes by the safest value that any member has, whether or not that member is within reach.
// A safer value thus holds once one node has it, and a less safe one once all do. See journal/cluster-settings.md.
type Settings struct {
	Spread       bool
	Adjudicators int
	SecondCopies string
	RepairAfter  time.Duration
	HistoryAge   time.Duration
	HistoryMiB   int
	NameAge      time.Duration
}

// Known reports whether the settings are those of some file.
func (s Settings) Known() bool { return s != Settings{} }

var byCopies = []string{"nowhere", "home", "everywhere"}

// safest returns the safer of each pair of values: the fewest adjudicators, the most copies, the soonest repair and the longest memory.
func (s Settings) safest(other Settings) Settings {
	switch {
	case !other.Known():
		return s
	case !s.Known():
		return other
	}
	return Settings{
		Spread:       s.Spread && other.Spread,
		Adjudicators: min(s.Adjudicators, other.Adjudicators),
		SecondCopies: byCopies[max(slices.Index(byCopies, s.SecondCopies), slices.Index(byCopies, other.SecondCopies), 0)],
		RepairAfter:  min(s.RepairAfter, other.RepairAfter),
		HistoryAge:   max(s.HistoryAge, other.HistoryAge),
		HistoryMiB:   max(s.HistoryMiB, other.HistoryMiB),
		NameAge:      max(s.NameAge, other.NameAge),
	}
}

// Agreement is what a revision remembers of the members' cluster files, so that they count while a member is away.
type Agreement struct {
	// Files has the members whose settings have been heard, in the order of Members.
	Files []File
	// NamesSince is 0 until name_age is lengthened. Names that were settled before it may have been forgotten under the shorter age.
	NamesSince clock.Timestamp
}

// File is what one member's cluster file said when the member was last heard.
type File struct {
	Node NodeID
	Settings
}

// Of returns a member's settings.
func (a *Agreement) Of(node NodeID) Settings {
	if i := slices.IndexFunc(a.Files, func(f File) bool { return f.Node == node }); i >= 0 {
		return a.Files[i].Settings
	}
	return Settings{}
}

// Safest returns the settings that the revision holds all nodes to.
func (a *Agreement) Safest() (safest Settings) {
	for i := range a.Files {
		safest = safest.safest(a.Files[i].Settings)
	}
	return safest
}

// FileOf returns a member's latest settings, which the revision may not have yet.
func (v *View) FileOf(node NodeID) Settings {
	if peer := v.Peer(node); (peer.Alive || peer == v.Self()) && peer.Status.Wants.Known() {
		return peer.Status.Wants
	}
	return v.Epoch.Agreement.Of(node)
}

// Settings returns those that are in force. A safer value counts as soon as it is heard of, and a less safe one only from a revision.
func (v *View) Settings() Settings {
	settings := v.Epoch.Agreement.Safest()
	for i := range v.Peers {
		if v.Peers[i].Alive || i == 0 {
			settings = settings.safest(v.Peers[i].Status.Wants)
		}
	}
	return settings
}

// Forever is an age that nothing reaches, with room for arithmetic.
const Forever = 100 * 365 * 24 * time.Hour

// NameAge returns the age at which this node may forget names. While it does not serve it forgets none, since it may have
// missed the revision that lengthened their life.
func (v *View) NameAge() time.Duration {
	if v.Trouble != "" {
		return Forever
	}
	return min(max(v.Settings().NameAge, time.Second), Forever)
}

// Fields implements wire.Value.
func (s *Settings) Fields(c *wire.Codec) {
	wire.Bool(c, &s.Spread)
	wire.Int(c, &s.Adjudicators)
	wire.String(c, &s.SecondCopies)
	wire.Int(c, &s.RepairAfter)
	wire.Int(c, &s.HistoryAge)
	wire.Int(c, &s.HistoryMiB)
	wire.Int(c, &s.NameAge)
}

// Fields implements wire.Value.
func (f *File) Fields(c *wire.Codec) {
	wire.String(c, &f.Node)
	f.Settings.Fields(c)
}

// Fields implements wire.Value.
func (a *Agreement) Fields(c *wire.Codec) {
	wire.Slice(c, &a.Files)
	wire.Int(c, &a.NamesSince)
}
