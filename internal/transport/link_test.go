package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// socket takes only a part of most direct writes.
type socket struct {
	mu     sync.Mutex
	random *rand.Rand
	data   []byte
	// torn counts the direct writes that it took in part.
	torn int
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.data = append(s.data, b...)
	return len(b), nil
}

func (s *socket) WriteNow(b []byte) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := min(s.random.IntN(2*len(b)), len(b))
	if s.data = append(s.data, b[:n]...); 0 < n && n < len(b) {
		s.torn++
	}
	return n
}

// payload returns the data of packet i, which is of any size, and compresses well in three cases of four.
func payload(i uint64) []byte {
	random := rand.New(rand.NewPCG(i, 0))
	data := make([]byte, []int{1, 100, 100, minPacked, 20 * minPacked}[random.IntN(5)])
	if i%500 == 7 {
		data = make([]byte, maxPacked/2*int(1+i/500))
	}
	for j := range data {
		if data[j] = byte(i); i%4 == 0 {
			data[j] = byte(random.Uint32())
		}
	}
	return data
}

func TestLinkDeliversEveryMessageAndCompresses(t *testing.T) {
	const count = 1500
	l, s := &link{wake: make(chan struct{}, 1)}, &socket{random: rand.New(rand.NewPCG(1, 2))}
	// With its context ended, write returns as soon as it has caught up.
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	raw, under := 0, &spill{to: s}
	out := &outlet{frameWriter{to: under}, under}
	for i := range uint64(count) {
		l.push(&Envelope{Format: wire.Format9, Message: &Packet{Seq: i, Data: payload(i)}})
		if raw += len(payload(i)); s.random.IntN(3) == 0 || i == count-1 {
			if err := l.write(ended, out); err != nil {
				t.Fatal(err)
			}
		}
	}
	in := frameReader{from: bytes.NewReader(s.data)}
	for i := range uint64(count) {
		var e Envelope
		if err := in.read(maxFrame, &e); err != nil || !bytes.Equal(e.Message.(*Packet).Data, payload(i)) {
			t.Fatalf("packet %d did not arrive as it was sent: %v", i, err)
		}
	}
	if err := in.read(maxFrame, new(Envelope)); err != io.EOF || s.torn == 0 || len(s.data) > raw-maxPacked {
		t.Errorf("%d bytes were sent as %d, with %d torn writes, and ended with %v", raw, len(s.data), s.torn, err)
	}
}

// FuzzPackedFrame: whatever a compressed frame holds, reading it ends in messages or an error.
func FuzzPackedFrame(f *testing.F) {
	frame := appendFrame(nil, &Envelope{Format: wire.Format9, Message: &Packet{Data: make([]byte, minPacked)}})
	for _, inner := range [][]byte{frame, frame[:len(frame)-1], append(frame, 1), append(frame[:len(frame)-1:len(frame)-1], 1)} {
		f.Add(bytes.Clone(new(frameWriter).pack(inner)[frameHeader:]))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		packed := append(make([]byte, frameHeader), body...)
		fillHeader(packed, packedBit)
		in := frameReader{from: bytes.NewReader(packed)}
		var err error
		for err == nil {
			err = in.read(maxFrame, new(Envelope))
		}
		if err != io.EOF && !errors.Is(err, wire.ErrMalformed) {
			t.Fatal(err)
		}
	})
}

func TestLinkToAStrangerEnds(t *testing.T) {
	board := cluster.NewBoard(cluster.Process{Node: "a"}, clock.System())
	board.View.Store(&cluster.View{Epoch: &cluster.Epoch{}})
	m := &Mesh{opts: Options{Board: board}, ctx: t.Context(), links: map[linkID]*link{}}
	m.Send("removed", 0, &Packet{})
	if m.workers.Wait(); len(m.links) > 0 {
		t.Error("the link is still kept")
	}
}

// If the relay fails, the two nodes have only the link that they are waiting for. And once pings pass directly, which
// on a very lossy link they do now and then, there is no relay.
func TestStalledHandshakeIsGivenUpSoon(t *testing.T) {
	const soon = 1800 * time.Millisecond
	for _, c := range []struct {
		alive bool
		via   cluster.NodeID
		want  []time.Duration
	}{
		{false, "", []time.Duration{handshakeTimeout, handshakeTimeout}},
		{true, "c", []time.Duration{soon, soon}},
		{true, "", []time.Duration{soon, 2 * soon, 4 * soon, handshakeTimeout, handshakeTimeout}},
	} {
		synctest.Test(t, func(t *testing.T) {
			board := cluster.NewBoard(cluster.Process{Node: "a"}, clock.System())
			peer := cluster.Peer{Process: cluster.Process{Node: "b"}, Alive: c.alive, Via: c.via, RTT: 200 * time.Millisecond}
			board.View.Store(&cluster.View{Epoch: new(cluster.Epoch), Peers: []cluster.Peer{peer}})
			l := &link{mesh: &Mesh{opts: Options{Board: board}}, peer: "b"}
			for _, want := range c.want {
				stalled, _ := net.Pipe()
				began := time.Now()
				if _, err := l.handshake(stalled, func() { stalled.Close() }); err == nil || time.Since(began) != want {
					t.Errorf("with relay %q, it ended after %v with %v, want a failure after %v", c.via, time.Since(began), err, want)
				}
			}
		})
	}
}

// The handshake has come through a link that lost nearly all, but for its last message. The link has healed since,
// and pings pass, while TCP waits for seconds to send that message again.
func TestStreamThatIsNeverHeardIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		board := cluster.NewBoard(cluster.Process{Node: "a"}, clock.System())
		board.View.Store(&cluster.View{
			Epoch: &cluster.Epoch{Members: []cluster.Member{{ID: "a", Site: "east"}, {ID: "b", Site: "west"}}},
			Peers: []cluster.Peer{{
				Process: cluster.Process{Node: "b"}, Alive: true, RTT: 100 * time.Millisecond,
				Status: &cluster.Status{Links: []cluster.Link{{Node: "a", Direct: true}}},
			}},
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		m := &Mesh{ctx: ctx, opts: Options{Board: board, Dial: func(context.Context, string, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			go func() {
				new(hello).read(theirs)
				(&hello{greeting{oldest: wire.Spoken.Oldest, from: "b", to: "a"}, formats{newest: wire.Spoken.Newest}}).write(theirs)
				io.Copy(io.Discard, theirs)
			}()
			return ours, nil
		}}}
		l := &link{mesh: m, peer: "b", class: Normal, wake: make(chan struct{}, 1)}
		for _, want := range []time.Duration{1200 * time.Millisecond, 2400 * time.Millisecond} {
			began := time.Now()
			if err := l.serve(); time.Since(began) != want {
				t.Errorf("it ended after %v with %v, want that after %v", time.Since(began), err, want)
			}
			m.workers.Wait()
		}
	})
}

func TestRefusingPeerIsSeldomDialedUntilItCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		board := cluster.NewBoard(cluster.Process{Node: "a"}, clock.System())
		board.View.Store(&cluster.View{Epoch: &cluster.Epoch{Members: []cluster.Member{{ID: "b"}}}})
		var dials atomic.Int64
		m := &Mesh{ctx: t.Context(), links: map[linkID]*link{}, opts: Options{
			Board: board, Deliver: func(cluster.Process, actor.Part, any) {},
			Dial: func(context.Context, string, string) (net.Conn, error) {
				dials.Add(1)
				return nil, syscall.ECONNREFUSED
			},
		}}
		m.link("b", Urgent)
		if time.Sleep(time.Minute); dials.Swap(0) > 70 {
			t.Error("it was dialed more than about once a second")
		}
		m.redial("b")
		if synctest.Wait(); dials.Load() != 1 {
			t.Error("it was not dialed as soon as it had called")
		}
	})
}
