package datagram

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

const (
	ms   = time.Millisecond
	tick = ms / 2
)

// world runs senders and receivers over one link, in simulated time.
type world struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	flows  []*simFlow
	events map[time.Duration][]func()

	// These are the link's. Only datagrams are lost, reordered or duplicated, and only packets count against rate.
	delay                    time.Duration
	loss, reorder, duplicate float64
	largest                  int
	rate                     float64
	buffer, busyUntil        time.Duration
	// offered counts the bytes that reached the link, and carried those that it had room for.
	offered, carried int
}

var seed = flag.Uint64("seed", 1, "decides which datagrams are lost")

func newWorld(t *testing.T) *world {
	return &world{t: t, random: rand.New(rand.NewPCG(*seed, 2)), now: time.Second, events: map[time.Duration][]func(){}, delay: 35 * ms, largest: maxDatagram}
}

// simFlow is a stream to which size bytes are written every so often, unless much is waiting.
type simFlow struct {
	*world
	sender   *sender
	receiver *receiver
	size     int
	every    time.Duration
	due      time.Duration
	// runsEvery is how often the sender can flush, and buffer is that of the receiver's socket.
	runsEvery time.Duration
	buffer    int

	numbered, highest, arrived   int
	owesDatagram, owesConnection bool
	connectionClear              time.Duration

	// expected has been written and not yet read. writes has its writes, and waits how long the others took.
	expected      []byte
	written, read int
	writes        []simWrite
	waits         []time.Duration
}

type simWrite struct {
	end int
	at  time.Duration
}

func (w *world) add(policy Policy, size int, every time.Duration) *simFlow {
	f := &simFlow{world: w, receiver: newReceiver(), size: size, every: every, runsEvery: tick}
	f.sender = newSender(f, policy, w.now)
	w.flows = append(w.flows, f)
	return f
}

func (w *world) at(t time.Duration, event func()) {
	t = t.Truncate(tick) + tick
	w.events[t] = append(w.events[t], event)
}

// run forgets the figures so far, and lets time pass.
func (w *world) run(d time.Duration) {
	w.offered, w.carried = 0, 0
	for _, f := range w.flows {
		f.waits = nil
	}
	for end := w.now + d; w.now < end; w.now += tick {
		for _, event := range w.events[w.now] {
			event()
		}
		delete(w.events, w.now)
		for _, f := range w.flows {
			f.step()
		}
	}
}

func (f *simFlow) step() {
	if f.now%f.every == 0 && f.size > 0 && (!f.sender.control.yields || f.sender.backlog < maxBacklog) {
		data := make([]byte, f.size/2+f.random.IntN(f.size))
		for i := 0; i < len(data); i += 97 {
			data[i] = byte(f.random.Uint32())
		}
		f.expected, f.written = append(f.expected, data...), f.written+len(data)
		f.writes = append(f.writes, simWrite{f.written, f.now})
		f.sender.write(data)
		f.due = f.now
	}
	if (f.now >= f.due || !f.sender.byDatagram()) && f.now%f.runsEvery == 0 {
		f.due = f.sender.flush(f.now)
	}
	if f.now >= f.receiver.ackDue {
		f.answer()
	}
}

// cross has a datagram arrive, or not.
func (w *world) cross(left time.Duration, size int, arrive func()) {
	if size > w.largest || w.random.Float64() < w.loss {
		return
	}
	if w.random.Float64() < w.reorder {
		left += 10 * ms
	}
	w.at(left+w.delay, arrive)
	if w.random.Float64() < w.duplicate {
		w.at(left+w.delay+ms, arrive)
	}
}

// leave returns when so many bytes are through the link's queue, unless that is full.
func (w *world) leave(size int) (left time.Duration, ok bool) {
	if w.offered += size; w.rate > 0 && w.busyUntil > w.now+w.buffer {
		return w.busyUntil, false
	}
	if w.carried += size; w.rate == 0 {
		return w.now, true
	}
	w.busyUntil = max(w.busyUntil, w.now) + time.Duration(float64(size)/w.rate*1e9)
	return w.busyUntil, true
}

func (f *simFlow) sendDatagram(p *packet) int {
	data, first := wire.Append(nil, p), true
	size := len(data) + sealOverhead
	if size > maxDatagram {
		f.t.Fatalf("a datagram of %d bytes", size)
	}
	f.numbered++
	if left, ok := f.leave(headers + size); ok {
		number := f.numbered
		f.cross(left, size, func() {
			if first {
				first, f.highest, f.arrived = false, max(f.highest, number), f.arrived+1
			}
			f.owesDatagram = true
			f.receive(data, headers+size)
		})
	}
	return headers + size
}

func (f *simFlow) sendOnConnection(p *packet) int {
	data := wire.Append(nil, p)
	left, _ := f.leave(len(data))
	f.connectionClear = max(f.connectionClear, left+f.delay)
	f.at(f.connectionClear, func() {
		f.owesConnection = true
		f.receive(data, len(data))
	})
	return len(data)
}

func (f *simFlow) connectionFull() bool { return f.connectionClear > f.now+f.delay+100*ms }

func (f *simFlow) receive(data []byte, size int) {
	var p packet
	if wire.Decode(data, &p) != nil || !f.receiver.receive(&p, size, f.now) {
		f.t.Fatalf("an honest packet is refused: %+v", p)
	}
	for _, segment := range f.receiver.ready {
		if !bytes.HasPrefix(f.expected, segment) {
			f.t.Fatalf("the stream differs from what was written, after %d bytes", f.read)
		}
		f.expected, f.read = f.expected[len(segment):], f.read+len(segment)
	}
	for f.receiver.ready = nil; len(f.writes) > 0 && f.writes[0].end <= f.read; f.writes = f.writes[1:] {
		f.waits = append(f.waits, f.now-f.writes[0].at-f.delay)
	}
}

func (f *simFlow) answer() {
	a := f.receiver.acknowledge(f.now)
	a.numbered, a.arrived, a.buffer = f.highest, f.arrived, f.buffer
	arrive := func(asDatagram bool) func() {
		return func() {
			if f.due = f.now; !f.sender.acknowledge(&a, asDatagram, f.now) {
				f.t.Fatalf("an honest ack is refused: %+v", a)
			}
		}
	}
	if f.owesDatagram {
		f.cross(f.now, len(wire.Append(nil, &a))+sealOverhead, arrive(true))
	}
	if f.owesConnection {
		f.at(f.now+f.delay, arrive(false))
	}
	f.owesDatagram, f.owesConnection = false, false
}

// late returns a quantile of how much longer than the link's delay the writes took, those still on their way included.
func (f *simFlow) late(quantile float64) time.Duration {
	waits := slices.Clone(f.waits)
	for _, w := range f.writes {
		waits = append(waits, f.now-w.at-f.delay)
	}
	slices.Sort(waits)
	return waits[int(quantile*float64(len(waits)-1))]
}

// atMost fails the test if a figure is over its limit.
func atMost[T float64 | time.Duration](t *testing.T, what string, got, limit T) {
	t.Helper()
	if t.Logf("%s: %v", what, got); got > limit {
		t.Errorf("%s is %v, and the limit %v", what, got, limit)
	}
}
