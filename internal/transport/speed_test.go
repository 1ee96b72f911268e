package transport

import (
	"testing"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/transport/reactor"
)

// BenchmarkMessage times one small message from its sender to its receiver, and counts what both allocate.
func BenchmarkMessage(b *testing.B) {
	for _, site := range []cluster.Site{"east", "west"} {
		b.Run("to "+string(site), func(b *testing.B) {
			epoch, arrived := new(cluster.Epoch), make(chan struct{}, 1)
			opts := Options{Deliver: func(_ cluster.Process, _ actor.Part, message any) {
				if _, is := message.(*Packet); is {
					arrived <- struct{}{}
				}
			}}
			opts.Reactor, _ = reactor.New(func() {}, func() {})
			b.Cleanup(opts.Reactor.Close)
			startReceiver := addMember(b, epoch, cluster.Member{ID: "receiver", Site: site}, opts)
			startSender := addMember(b, epoch, cluster.Member{ID: "sender", Site: "east"}, opts)
			startReceiver()
			from, message := startSender(), &Packet{Data: make([]byte, 100)}
			for b.ReportAllocs(); b.Loop(); <-arrived {
				from.Send("receiver", actor.Gateway, message)
			}
		})
	}
}
