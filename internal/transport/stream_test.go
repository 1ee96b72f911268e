package transport

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/actor/actortest"
	"tidewater/internal/cluster"
	"tidewater/internal/wire"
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
		streams := [2]*Stream{NewStream(env, 1, actor.Gateway, ends[1], actor.Gateway), NewStream(env, 1, actor.Gateway, ends[0], actor.Gateway)}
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
	sender, receiver := NewStream(env, 1, actor.Gateway, ends[1], actor.Gateway), NewStream(env, 1, actor.Gateway, ends[0], actor.Gateway)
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
	from, to := NewStream(env, 1, actor.Gateway, ends[1], actor.Gateway), NewStream(env, 1, actor.Gateway, ends[0], actor.Gateway)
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
	env, one := actortest.NewEnv(t), 1
	status := &cluster.Status{Links: []cluster.Link{{Node: "b", Delivery: cluster.Delivery{Narrow: true}}}}
	view := &cluster.View{Peers: []cluster.Peer{{Process: ends[0], Status: status}, bothRun.Peers[1]}}
	s := NewStream(env, 1, actor.Gateway, ends[1], actor.Adjudicator)
	wire.Int(&s.Out, &one)
	for after, want := range []int{1, 0, 1} {
		s.Flush(view, env.Time+time.Duration(after)*4*time.Second)
		if sent := env.Take(); len(sent) != want {
			t.Errorf("after %d s it sent %d packets, want %d", 4*after, len(sent), want)
		}
	}
}

func TestStreamDoesNotRepeatItselfToAnotherProcess(t *testing.T) {
	env, one := actortest.NewEnv(t), 1
	s := NewStream(env, 1, actor.Gateway, cluster.Process{Node: "b", Boot: 3}, actor.Adjudicator)
	wire.Int(&s.Out, &one)
	s.Flush(bothRun, env.Time)
	s.Flush(bothRun, env.Time+time.Minute)
	if sent := env.Take(); len(sent) != 1 {
		t.Errorf("sent %d packets, want 1", len(sent))
	}
}
