package transport

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

var (
	ends    = [2]cluster.Process{{Node: "a", Boot: 1}, {Node: "b", Boot: 2}}
	bothRun = &cluster.View{Peers: []cluster.Peer{{Process: ends[0], Alive: true}, {Process: ends[1], Alive: true}}}
)

// Both ends write numbers over a network that loses, repeats and shuffles packets.
func TestStreamDeliversOnceAndInOrder(t *testing.T) {
	const count = 300
	for seed := range uint64(20) {
		random, env := rand.New(rand.NewPCG(seed, 0)), actortest.NewEnv(t)
		streams := [2]*Stream{NewStream(env, &cluster.Epoch{Number: 1}, actor.Gateway, ends[1], actor.Gateway), NewStream(env, &cluster.Epoch{Number: 1}, actor.Gateway, ends[0], actor.Gateway)}
		var written, read [2]int
		var flying []any
		for end := env.Time + time.Hour; read != [2]int{count, count} || len(streams[0].unacked)+len(streams[1].unacked) > 0; env.Time += 10 * time.Millisecond {
			if env.Time > end {
				t.Fatalf("seed %d: the ends have read %v of %d", seed, read, count)
			}
			for i, s := range streams {
				if written[i] < count && random.IntN(4) == 0 {
					wire.Int(&s.Out, &written[i])
					written[i]++
				}
				s.Flush(bothRun, env.Time)
			}
			flying = slices.DeleteFunc(append(flying, env.Take()...), func(m any) bool {
				p, fate := m.(*Packet), random.IntN(10)
				to := int(p.To) - 1
				if fate < 2 {
					return fate == 0
				}
				for c := wire.Decoder(streams[to].Receive(p)); c.More(); read[to]++ {
					var n int
					if wire.Int(&c, &n); n != read[to] {
						t.Fatalf("seed %d: read %d where %d was next", seed, n, read[to])
					}
				}
				return fate > 2
			})
		}
	}
}

func TestStreamNeedsNoSecondCopyOfWhatCameEarly(t *testing.T) {
	env := actortest.NewEnv(t)
	sender, receiver := NewStream(env, &cluster.Epoch{Number: 1}, actor.Gateway, ends[1], actor.Gateway), NewStream(env, &cluster.Epoch{Number: 1}, actor.Gateway, ends[0], actor.Gateway)
	for _, text := range []string{"a", "b", "c"} {
		sender.Out = wire.Encoder([]byte(text))
		sender.Flush(bothRun, env.Time)
	}
	var read []byte
	for _, p := range slices.Backward(env.Take()) {
		read = append(read, receiver.Receive(p.(*Packet))...)
	}
	if string(read) != "abc" {
		t.Errorf("read %q", read)
	}
}

func TestStreamCutsWhatIsTooLargeForAFrame(t *testing.T) {
	defer func(was int) { maxPiece = was }(maxPiece)
	maxPiece = 4
	env, text := actortest.NewEnv(t), "eleven long"
	from, to := NewStream(env, &cluster.Epoch{Number: 1}, actor.Gateway, ends[1], actor.Gateway), NewStream(env, &cluster.Epoch{Number: 1}, actor.Gateway, ends[0], actor.Gateway)
	wire.String(&from.Out, &text)
	from.Flush(bothRun, env.Time)
	var got []string
	for _, m := range env.Take() {
		got = append(got, string(to.Receive(m.(*Packet))))
	}
	if want := []string{"", "", "\x0beleven long"}; !slices.Equal(got, want) {
		t.Errorf("received %q, want %q", got, want)
	}
}

func TestStreamIsPatientOnANarrowLink(t *testing.T) {
	for name, c := range map[string]struct {
		via         cluster.NodeID
		first, next cluster.Delivery
		want        []int
	}{
		"behind a backlog":               {first: cluster.Delivery{Narrow: true, Hauling: true}, want: []int{1, 0, 1}},
		"in a queue on the way":          {first: cluster.Delivery{Narrow: true, Full: true}, want: []int{1, 0, 1}},
		"before a relay":                 {via: "c", first: cluster.Delivery{Narrow: true, Hauling: true}, want: []int{1, 0, 1}},
		"after a relay":                  {via: "c", next: cluster.Delivery{Narrow: true, Hauling: true}, want: []int{1, 0, 1}},
		"not where nothing waits":        {first: cluster.Delivery{Narrow: true}, want: []int{1, 1, 1}},
		"not where the link is but busy": {first: cluster.Delivery{Hauling: true}, want: []int{1, 1, 1}},
	} {
		env, one := actortest.NewEnv(t), 1
		view := &cluster.View{Peers: []cluster.Peer{
			{Process: ends[0], Status: &cluster.Status{Links: []cluster.Link{{Node: cmp.Or(c.via, "b"), Delivery: c.first}}}},
			{Process: ends[1], Alive: true, Via: c.via},
			{Process: cluster.Process{Node: "c"}, Alive: true, Status: &cluster.Status{Links: []cluster.Link{{Node: "b", Delivery: c.next}}}},
		}}
		s := NewStream(env, &cluster.Epoch{Number: 1}, actor.Gateway, ends[1], actor.Adjudicator)
		wire.Int(&s.Out, &one)
		for after, want := range c.want {
			s.Flush(view, env.Time+time.Duration(after)*4*time.Second)
			if sent := env.Take(); len(sent) != want {
				t.Errorf("%s: after %d s it sent %d packets, want %d", name, 4*after, len(sent), want)
			}
		}
	}
}

// A second copy would take the link for as long again, and all of the gateway's later requests would wait behind it.
func TestLargePacketIsNotRepeatedWhileItCrosses(t *testing.T) {
	env := actortest.NewEnv(t)
	status := &cluster.Status{Links: []cluster.Link{{Node: "b", Delivery: cluster.Delivery{Hauling: true}}}}
	view := &cluster.View{Peers: []cluster.Peer{{Process: ends[0], Status: status}, bothRun.Peers[1]}}
	s := NewStream(env, &cluster.Epoch{Number: 1}, actor.Gateway, ends[1], actor.Adjudicator)
	sentIn := func(d time.Duration) int {
		for end := env.Time + d; env.Time < end; env.Time += 10 * time.Millisecond {
			s.Flush(view, env.Time)
		}
		return len(env.Take())
	}
	one := 1
	wire.Int(&s.Out, &one)
	s.Flush(view, env.Time)
	s.Out = wire.Encoder(make([]byte, 20<<20))
	s.Flush(view, env.Time)
	s.Receive(&Packet{Ack: 1})
	if sent := sentIn(10 * time.Second); sent != 2 {
		t.Errorf("it has sent %d packets, want 2", sent)
	}
	status.Links[0].Hauling = false
	if sent := sentIn(200 * time.Millisecond); sent != 0 {
		t.Error("it was sent again before the receiver could say that it had come")
	}
	if sent := sentIn(2 * time.Second); sent != 1 {
		t.Errorf("once nothing is on its way it has sent %d packets, want 1", sent)
	}
}

func TestStreamDoesNotRepeatItselfToAnotherProcess(t *testing.T) {
	env, one := actortest.NewEnv(t), 1
	s := NewStream(env, &cluster.Epoch{Number: 1}, actor.Gateway, cluster.Process{Node: "b", Boot: 3}, actor.Adjudicator)
	wire.Int(&s.Out, &one)
	s.Flush(bothRun, env.Time)
	s.Flush(bothRun, env.Time+time.Minute)
	if sent := env.Take(); len(sent) != 1 {
		t.Errorf("sent %d packets, want 1", len(sent))
	}
}

func TestRecordsAreInTheFormatOfTheEpoch(t *testing.T) {
	const next = wire.Format9 + 1
	for _, format := range []wire.Format{wire.Format9, next} {
		s := NewStream(new(actortest.Env), &cluster.Epoch{Number: 1, Format: format}, actor.Gateway, cluster.Process{Node: "b"}, actor.Adjudicator)
		for flush := range 2 {
			if s.Out.Since(next) != (format == next) {
				t.Errorf("after %d flushes, a stream of format %d writes in another", flush, format)
			}
			wire.Int(&s.Out, &flush)
			s.Flush(nil, 0)
		}
	}
}
