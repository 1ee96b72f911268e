// Package config reads the cluster file, which is the same on every node.
package config

import "time"

// Cluster is the content of a cluster file.
type Cluster struct {
	// Name keeps the nodes of different clusters apart.
	Name string `toml:"name"`
	// Placement is "auto", which gathers the adjudicators where commits are fastest, or "spread",
	// which gives ranges to every node.
	Placement string `toml:"placement"`
	// Adjudicators is how many nodes adjudicate under automatic placement.
	Adjudicators int `toml:"adjudicators"`
	// SecondCopies says which sites keep each row on two of their nodes: "home", which is the adjudicators',
	// "everywhere" or "nowhere".
	SecondCopies string `toml:"second_copies"`
	// RepairAfter is how long a node may be away before its site's other nodes take over its data.
	RepairAfter time.Duration `toml:"repair_after"`
	// HistoryAge and HistoryMiB bound the commit logs that a node keeps for the change feed.
	HistoryAge time.Duration `toml:"history_age"`
	HistoryMiB int           `toml:"history_mib"`
	// NameAge is how long the fate of a named transaction is kept.
	NameAge time.Duration `toml:"name_age"`
	// CacheMiB is the size of each node's caches of stored blocks, rows and keys.
	CacheMiB int `toml:"cache_mib"`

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
		SecondCopies: "home",
		RepairAfter:  30 * time.Second,
		HistoryAge:   6 * time.Hour,
		HistoryMiB:   1024,
		NameAge:      24 * time.Hour,
		CacheMiB:     512,
	}
}
