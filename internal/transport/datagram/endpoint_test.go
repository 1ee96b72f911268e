package datagram

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var testTerms = Terms{ID: 6, Secret: []byte("what the connection exported")}

// listen returns the receiving end of a stream, and a channel of the datagrams that it sends.
func listen(t testing.TB, e *Endpoint, conn net.Conn) (*Reader, chan []byte) {
	terms, answers := testTerms, make(chan []byte, 1<<12)
	terms.Send = func(datagrams [][]byte) { answers <- datagrams[0] }
	r, err := e.NewReader(conn, terms)
	check(t, err)
	go r.Run()
	t.Cleanup(r.Close)
	return r, answers
}

func TestBadDatagramsAreDroppedCountedAndUnanswered(t *testing.T) {
	e, s := new(Endpoint), sealer{keys: testTerms.packetKeys()}
	conn, _ := net.Pipe()
	r, answers := listen(t, e, conn)
	seal := func(s *sealer, seq uint64, text string) []byte {
		return s.seal(nil, wire.Append(nil, &packet{kind: pushPacket, sent: time.Second, seq: seq, body: []byte(text)}))
	}
	good := seal(&s, 0, "a fare")
	if bytes.Contains(good, []byte("fare")) {
		t.Error("a datagram shows what it carries")
	}
	expect := func(datagram []byte, want ...Drop) {
		t.Helper()
		count := func() (n uint64) {
			for _, reason := range want {
				n += e.Dropped(reason)
			}
			return n
		}
		before := count()
		if e.Receive([][]byte{bytes.Clone(datagram)}); count() != before+1 {
			t.Errorf("%x is not counted as %v", datagram, want)
		}
	}
	for i := range good {
		expect(good[:i], Malformed, Forged)
		flipped := bytes.Clone(good)
		flipped[i] ^= 0x10
		expect(flipped, Stray, Forged)
	}
	expect(seal(&sealer{keys: keys{id: s.id, secret: []byte("a guess")}}, 0, "a gift"), Forged)
	expect(s.seal(nil, []byte{byte(kinds), 0, 0, 0}), Malformed)
	if len(answers) > 0 {
		t.Error("a bad datagram was answered")
	}

	e.Receive([][]byte{bytes.Clone(good)})
	reflected := <-answers
	expect(good, Replayed)
	expect(reflected, Stray)
	e.Receive([][]byte{seal(&s, 1, " and no more")})
	got := make([]byte, len("a fare and no more"))
	if _, err := io.ReadFull(r, got); err != nil || string(got) != "a fare and no more" {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestKeysChangeBeforeTheyWearOut(t *testing.T) {
	const edge = 1 << keyBits
	s, o := sealer{keys: testTerms.packetKeys(), next: edge - 1}, opener{keys: testTerms.packetKeys(), numbered: edge - 1}
	last, first := s.seal(nil, []byte("old")), s.seal(nil, []byte("new"))
	if _, err := s.of(edge-1).Open(nil, first[:sealHeader], first[sealHeader:], nil); err == nil {
		t.Error("the key is still the same")
	}
	for _, datagram := range [][]byte{first, last} {
		if _, drop := o.open(datagram); drop != notDropped {
			t.Errorf("a datagram beside the change is taken for %v", drop)
		}
	}
}

// Two probes a second use up a key's numbers in some weeks, and a firewall may be closed for longer.
func TestDatagramsPassAfterMillionsWereBlocked(t *testing.T) {
	s, o := sealer{keys: testTerms.packetKeys(), next: 5 << keyBits}, opener{keys: testTerms.packetKeys()}
	forger := sealer{keys: keys{id: s.id, secret: []byte("a guess")}, next: 9 << keyBits}
	for range 2 {
		if _, drop := o.open(s.seal(nil, []byte("probe"))); drop != notDropped {
			t.Errorf("an honest datagram is taken for %v", drop)
		}
		kept := o.cached
		if _, drop := o.open(forger.seal(nil, []byte("probe"))); drop != Forged || o.cached != kept {
			t.Errorf("a forged one is taken for %q, or has pushed out a key", drop)
		}
	}
}

// With goroutines and real time: a large write arrives, although datagrams are lossy and then stop.
func TestWriterAndReader(t *testing.T) {
	var here, there Endpoint
	near, far := net.Pipe()
	r, answers := listen(t, &there, far)
	terms, datagrams, count := testTerms, make(chan []byte, 1<<12), 0
	terms.Send = func(batch [][]byte) {
		for _, datagram := range batch {
			if count++; count%50 != 0 && count < 2000 {
				datagrams <- bytes.Clone(datagram)
			}
		}
	}
	w, err := here.NewWriter(near, terms, Prompt)
	check(t, err)
	ended := make(chan error)
	go func() { ended <- w.Run() }()
	go func() {
		for {
			select {
			case datagram := <-datagrams:
				there.Receive([][]byte{datagram})
			case datagram := <-answers:
				here.Receive([][]byte{datagram})
			case <-t.Context().Done():
				return
			}
		}
	}()
	data, got := make([]byte, 8<<20), make([]byte, 8<<20)
	rand.Read(data)
	go w.Write(data)
	if _, err := io.ReadFull(r, got); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("the stream did not arrive as it was written: %v", err)
	}
	r.Close()
	<-ended
	if _, err := w.Write(data); err == nil {
		t.Error("a stream takes writes after its connection has ended")
	}
}

// FuzzDatagram: nothing that a stranger sends is delivered or answered.
func FuzzDatagram(f *testing.F) {
	forger := sealer{keys: keys{id: testTerms.packetKeys().id}}
	f.Add(forger.seal(nil, wire.Append(nil, &packet{body: []byte("x")})))
	e := new(Endpoint)
	conn, _ := net.Pipe()
	r, answers := listen(f, e, conn)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if e.dispatch(bytes.Clone(datagram), clock()) == notDropped || len(answers)+r.unread.Len() > 0 {
			t.Fatal("it was accepted")
		}
	})
}

// FuzzPackets: whatever a peer with the keys sends, a receiver neither panics nor keeps more than its window.
func FuzzPackets(f *testing.F) {
	segments, s := [][]byte{[]byte("one"), []byte("two"), []byte("three")}, shape{3, 2}
	seed := wire.Append(nil, &packet{seq: 1, body: segments[1]})
	for i, shard := range new(encoder).encode(s, segments) {
		seed = wire.Append(seed, &packet{kind: parityPacket, shape: s, index: i, body: shard})
	}
	f.Add(seed)
	f.Add(wire.Append(seed, &packet{kind: parityPacket, seq: window - 1, shape: shape{maxGroup, 1}, body: []byte("abc")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		r, c := newReceiver(), wire.Decoder(data)
		for now := time.Second; c.More(); now += ms {
			var p packet
			if p.Fields(&c); c.Err() != nil {
				return
			}
			r.receive(&p, len(p.body), now)
			a := r.acknowledge(now)
			check(t, wire.Decode(wire.Append(nil, &a), new(ack)))
			if len(r.segments) > window+2*maxGroup || len(r.groups) > maxGroups {
				t.Fatalf("it keeps %d segments and %d groups", len(r.segments), len(r.groups))
			}
		}
	})
}

// FuzzAcks: the same for a sender, which must also keep a rate that it can work with.
func FuzzAcks(f *testing.F) {
	var seed []byte
	for i := range 8 {
		seed = wire.Append(seed, &ack{next: uint64(i), beyond: []byte{6}, echo: time.Second + time.Duration(i)*40*ms, padded: time.Second, bytes: i << 10, numbered: 9 * i, arrived: 5 * i})
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		w, c := newWorld(t), wire.Decoder(data)
		s := w.add(Prompt, 0, ms).sender
		for now := w.now; c.More(); now += 50 * ms {
			s.write(make([]byte, 3*maxSegment))
			s.flush(now)
			var a ack
			if a.Fields(&c); c.Err() != nil {
				return
			}
			if s.acknowledge(&a, len(a.beyond) < 2, now+40*ms); !(s.control.rate >= leastRate) {
				t.Fatalf("the rate is %v", s.control.rate)
			}
		}
	})
}
