package status

import (
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// Thread is one of an adjudicator's, with its range of buckets, as in a cluster.RangeLoad.
type Thread struct {
	Buckets     string `json:"buckets"`
	PerSecond   int    `json:"transactions_per_second"`
	BusyPercent int    `json:"busy_percent"`
}

func describeThreads(adjudicator *cluster.Peer) []Thread {
	threads := []Thread{}
	if !adjudicator.Alive {
		return threads
	}
	for _, r := range adjudicator.Status.Figures.Ranges {
		var buckets keys.Set
		for bucket := int(r.First); bucket <= int(r.Last); bucket++ {
			buckets.Add(keys.Bucket(bucket))
		}
		threads = append(threads, Thread{spell(buckets), r.PerSecond, r.BusyPercent})
	}
	return threads
}
