// Package config reads the cluster file, which is the same on every node.
package config

import "time"

// Cluster is the content of a cluster file.
type Cluster struct {
	// Name keeps the nodes of different clusters apart.
	Name string `toml:"name"`
	// Placement is "auto", which gathers the adjudicators where commits are fastest, or "spread",
	// which gives ranges to every node.
	//
	// "spread" has shown no gain. It is off because a hold then lasts a wide-area round trip, and every commit waits for the
	// farthest log: at 2,000 a second p99 was 414 to 733 ms above the floor (fac0a9d), against 9 or 10 under "auto" (87b39b2). A
	// later run still had 265 at west (65058e9). Its pauses can also pass the promised 2 s
	// (journal/bugs/pauses-exceed-their-limits.md). Turn it on only to test transactions that span adjudicators. See
	// journal/placement.md.
	Placement string `toml:"placement"`
	// Adjudicators is how many nodes adjudicate under automatic placement.
	//
	// More than one share the work of deciding, but no run has gained from that. The default is one because each adds about 40 µs
	// to a commit's 228 (fac0a9d), and on twelve machines four made about 155,000 commits a second (9c665c3) where one made
	// 185,000 (dbd821e). Try more only if the adjudicator's thread is full and the traffic falls apart by key, which was not
	// measured. See journal/placement.md.
	Adjudicators int `toml:"adjudicators"`
	// SecondCopies says which sites keep each row on two of their nodes, if they have the room: "everywhere", "home", which is the
	// adjudicators', or "nowhere".
	//
	// "home" and "nowhere" keep four and three copies on disk in place of six, and "home" saved 4 to 20% of a commit's CPU (3018610).
	// They are off because a site with one copy pays a second round trip while one of its nodes is lost: a p99 of 170 ms on a floor
	// of 70 (4d04225). Choose them only if machines are short and that wait does no harm. See journal/late-stores.md.
	SecondCopies string `toml:"second_copies"`
	// RepairAfter is how long a node may be away before its site's other nodes take over its data. Rows of which
	// the site has no other copy are copied sooner.
	RepairAfter time.Duration `toml:"repair_after"`
	// HistoryAge and HistoryMiB bound the commit logs that a node keeps for the change feed.
	HistoryAge time.Duration `toml:"history_age"`
	HistoryMiB int           `toml:"history_mib"`
	// NameAge is how long the fate of a named transaction is kept.
	NameAge time.Duration `toml:"name_age"`
	// CacheMiB is the size of each node's caches of stored blocks, rows and keys. 0 follows the machine's memory.
	CacheMiB int `toml:"cache_mib"`
	// RowMemoryMiB bounds the table of rows of a node that adjudicates or stands by for that. 0 is up to a quarter of the machine's memory.
	RowMemoryMiB int `toml:"row_memory_mib"`

	// Nodes found the cluster, in exactly three sites. Later members are added by command.
	Nodes []Node `toml:"node"`
}

// Node is one node's entry in the cluster file. Addresses are host:port.
type Node struct {
	Name string `toml:"name"`
	Site string `toml:"site"`
	Peer string `toml:"peer"`
	SQL  string `toml:"sql"`
	HTTP string `toml:"http"`
}

// Defaults returns the settings that hold where a cluster file is silent.
func Defaults() Cluster {
	return Cluster{
		Placement:    "auto",
		Adjudicators: 1,
		SecondCopies: "everywhere",
		RepairAfter:  10 * time.Minute,
		HistoryAge:   6 * time.Hour,
		HistoryMiB:   1024,
		NameAge:      24 * time.Hour,
	}
}
