package verify

import (
	"bytes"
	"slices"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// Difference is a row on which copies disagree.
type Difference struct {
	Key keys.Key
	// Groups has the stores that answered, by what they have. The largest comes first.
	Groups []Group
	// Settled says that the first group is a clear majority, so that all other copies are rebuilt.
	Settled bool
	// Memory is the node whose table of rows contradicts that majority, or "".
	Memory cluster.NodeID
}

// Group is the stores that have the same for a key.
type Group struct {
	Sum   Sum
	Nodes []cluster.NodeID
}

// listing is a store's entries in some range, in order.
type listing struct {
	node     cluster.NodeID
	entries  []Entry
	unproven keys.Set
}

// firstKey returns the least key in any listing, or nil.
func firstKey(listings []listing) (key keys.Key) {
	for _, l := range listings {
		if len(l.entries) > 0 && (key == nil || bytes.Compare(l.entries[0].Key, key) < 0) {
			key = l.entries[0].Key
		}
	}
	return key
}

// vote takes a key off the front of the listings, and says who has what. copies is how many stores should have answered.
//
// A majority is clear if it is more than half of those, in at least two sites [R13]. A site's two copies are often made from
// each other, so they are no two witnesses. Stores forget names at their own pace, so one that lacks a name has no say on it.
//
// A store whose bucket is unproven may only repeat its source. So a majority that outvotes a store must also be clear among the others alone.
func vote(key keys.Key, listings []listing, copies int, epoch *cluster.Epoch) Difference {
	d := Difference{Key: key}
	var unproven []cluster.NodeID
	for i := range listings {
		l, sum := &listings[i], Absent
		if len(l.entries) > 0 && bytes.Equal(l.entries[0].Key, key) {
			sum, l.entries = l.entries[0].Sum, l.entries[1:]
		} else if key.Table() == keys.NameTable {
			continue
		}
		if l.unproven.Has(key.Bucket()) {
			unproven = append(unproven, l.node)
		}
		if g := slices.IndexFunc(d.Groups, func(g Group) bool { return g.Sum == sum }); g >= 0 {
			d.Groups[g].Nodes = append(d.Groups[g].Nodes, l.node)
		} else {
			d.Groups = append(d.Groups, Group{sum, []cluster.NodeID{l.node}})
		}
	}
	if len(d.Groups) > 0 {
		slices.SortStableFunc(d.Groups, func(a, b Group) int { return len(b.Nodes) - len(a.Nodes) })
		most := d.Groups[0].Nodes
		witnesses := slices.DeleteFunc(slices.Clone(most), func(node cluster.NodeID) bool { return slices.Contains(unproven, node) })
		d.Settled = isClear(most, copies, epoch) && (len(d.Groups) == 1 || isClear(witnesses, copies-len(unproven), epoch))
	}
	return d
}

func isClear(majority []cluster.NodeID, copies int, epoch *cluster.Epoch) bool {
	elsewhere := func(node cluster.NodeID) bool { return epoch.SiteOf(node) != epoch.SiteOf(majority[0]) }
	return 2*len(majority) > copies && slices.ContainsFunc(majority, elsewhere)
}

// Odd returns the stores that are outvoted.
func (d *Difference) Odd() (nodes []cluster.NodeID) {
	for i := 1; i < len(d.Groups) && d.Settled; i++ {
		nodes = append(nodes, d.Groups[i].Nodes...)
	}
	return nodes
}
