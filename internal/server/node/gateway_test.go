package node

import (
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/harness/workload"
	"tidewater/internal/sql/session"
	"tidewater/internal/storage/frontier"
)

// BenchmarkGateway times one request of peak at its gateway: the session, the first attempt on the node's own store,
// the encoded request, and the answer. It has no sockets, and every request commits at once.
func BenchmarkGateway(b *testing.B) {
	const cards, perPacket = 200_000, 16
	r := newTraffic(session.NewEngine())
	c, request, sent := r.newCaller(b, 0, load(b, r.sql, workload.Schema, cards), new(frontier.Written)), peak(cards), 0
	var encoded []byte
	b.ReportAllocs()
	for n := 1; b.Loop(); n++ {
		if request(c); n%perPacket == 0 {
			c.gateway.Flush()
			for _, message := range c.Take() {
				encoded = wire.Append(encoded[:0], message.(wire.Value))
				sent += len(encoded)
			}
		}
	}
	b.ReportMetric(float64(sent)/float64(b.N), "sent-B/op")
}
