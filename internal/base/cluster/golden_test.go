package cluster

import (
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/base/wire/wiretest"
)

func TestGoldenRecords(t *testing.T) {
	a, b := Process{"a", 1}, Process{"b", 2}
	wiretest.Golden(t, "epoch", wire.Format8, func(f wire.Format) wire.Value {
		return &Epoch{
			Cluster: 3, Format: f, Number: 4, Revision: 5, Founder: 6, Generation: 7, Forks: []Fork{{8, 9}}, Start: 10, Checkpoint: 11, Resumed: 12, FailOver: true, Reason: "why",
			Members:  []Member{{ID: "a", Site: "east", Peer: "p", SQL: "s", HTTP: "h", Stores: keys.All, Leaving: true, Generation: 13, Vouch: Vouch{14, 15}}},
			Logs:     []Log{{Buckets: keys.All, Voters: []Process{a, b}, Former: [][]Process{{b, a}}, Holders: []NodeID{"b"}}},
			Gathered: []keys.Table{16}, Standby: b, Council: []Process{a, b},
			Past:      []Past{{Number: 17, Founder: 18, Start: 19, Cut: 20, Holders: [][]NodeID{{"a"}}}},
			Agreement: Agreement{Files: make([]File, 1), NamesSince: 21},
		}
	})
}
