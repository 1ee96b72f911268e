package fault

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"
)

var (
	there = []Path{{0, 1}}
	back  = []Path{{1, 0}}
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newBoard returns a board that stays mapped, since a courier may outlive its test by a moment.
func newBoard(t testing.TB) *Board {
	b, err := OpenBoard(filepath.Join(t.TempDir(), "faults"))
	check(t, err)
	return b
}

// connect returns both ends of a connection from a node to node 1.
func connect(t testing.TB, b *Board, from int) (dialer, acceptor net.Conn) {
	network, err := b.Network(from)
	check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	dialer, err = network.Dial(t.Context(), 1, listener.Addr().String())
	check(t, err)
	acceptor, err = listener.Accept()
	check(t, err)
	t.Cleanup(func() { dialer.Close(); acceptor.Close(); network.Close() })
	return dialer, acceptor
}

func noise(size int) []byte {
	p := make([]byte, size)
	rand.Read(p)
	return p
}

// lateness sends count stamped messages, and returns by how much each missed delay, in order of size.
func lateness(t testing.TB, delay time.Duration, count int) []time.Duration {
	b := newBoard(t)
	check(t, b.SetDistance(there, delay))
	dialer, acceptor := connect(t, b, 0)
	go func() {
		for i := range count {
			dialer.Write(order.AppendUint64(nil, uint64(now())))
			if i%4 == 0 {
				time.Sleep(50 * time.Microsecond)
			}
		}
	}()
	late := make([]time.Duration, count)
	for i := range late {
		var stamp [8]byte
		_, err := io.ReadFull(acceptor, stamp[:])
		check(t, err)
		late[i] = now().sub(instant(order.Uint64(stamp[:]))) - delay
	}
	slices.Sort(late)
	return late
}

func TestNothingArrivesEarly(t *testing.T) {
	if late := lateness(t, 35*time.Millisecond, 2000); late[0] < 0 {
		t.Fatalf("a message came %v early", -late[0])
	}
}

func BenchmarkLateness(b *testing.B) {
	late := lateness(b, 35*time.Millisecond, b.N)
	b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-µs")
}

func expectSilence(t *testing.T, c net.Conn) {
	t.Helper()
	check(t, c.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if n, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes through a cut, with %v", n, err)
	}
	check(t, c.SetReadDeadline(time.Time{}))
}

func TestCutHoldsBytesAndTheCloseUntilHealed(t *testing.T) {
	b := newBoard(t)
	dialer, acceptor := connect(t, b, 0)
	check(t, b.Cut(there))
	sent := noise(2 * window)
	check(t, dialer.SetWriteDeadline(time.Now().Add(time.Second)))
	if n, err := dialer.Write(sent); n != window || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a cut link took %d bytes, with %v; its window is %d", n, err, window)
	}
	check(t, dialer.Close())
	expectSilence(t, acceptor)

	check(t, b.Heal())
	if got, err := io.ReadAll(acceptor); err != nil || !bytes.Equal(got, sent[:window]) {
		t.Fatalf("got %d bytes that differ from the %d sent, with %v", len(got), window, err)
	}
}

func TestOneWayCutHidesTheOtherEnd(t *testing.T) {
	b := newBoard(t)
	dialer, acceptor := connect(t, b, 0)
	check(t, b.Cut(back))
	_, err := dialer.Write([]byte("?"))
	check(t, err)
	_, err = acceptor.Read(make([]byte, 1))
	check(t, err)
	_, err = acceptor.Write([]byte("!"))
	check(t, errors.Join(err, acceptor.Close()))
	expectSilence(t, dialer)

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := dialer.(*conn).network.Dial(ctx, 1, acceptor.LocalAddr().String()); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a dial through a cut ended with %v", err)
	}

	check(t, b.Heal())
	if got, err := io.ReadAll(dialer); string(got) != "!" || err != nil {
		t.Fatalf("got %q, with %v", got, err)
	}
}

func TestStreamSurvivesAnyChangeOfFaults(t *testing.T) {
	b := newBoard(t)
	dialer, acceptor := connect(t, b, 0)
	faults := []func() error{
		func() error { return b.Cut(there) },
		func() error { return b.Slow(there, 3*time.Millisecond) },
		func() error { return b.Slow(there, time.Hour) },
		func() error { return b.Cap(there, 100e6) },
	}
	sent := noise(3 * window)
	go func() {
		defer dialer.Close()
		for i, piece := range slices.Collect(slices.Chunk(sent, 50_001)) {
			if i%4 == 0 {
				faults[i/4%len(faults)]()
			} else if i%4 == 2 || len(piece) < 50_001 {
				b.Heal()
			}
			dialer.Write(piece)
		}
		b.Heal()
	}()
	if got, err := io.ReadAll(acceptor); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d bytes that differ from the %d sent, with %v", len(got), len(sent), err)
	}
}

func TestNodesShareACap(t *testing.T) {
	const bitRate, size = 8e6, 100_000
	b := newBoard(t)
	check(t, b.Cap([]Path{{0, 1}, {2, 1}}, bitRate))
	began := time.Now()
	var wg sync.WaitGroup
	for _, from := range []int{0, 2} {
		dialer, acceptor := connect(t, b, from)
		go dialer.Write(noise(size))
		wg.Go(func() {
			if _, err := io.ReadFull(acceptor, make([]byte, size)); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	if took, least := time.Since(began), time.Duration(2*size*8*time.Second/bitRate); took < least {
		t.Fatalf("sent in %v what takes %v under the cap", took, least)
	}
}

func TestWriteFailsOnceThePeerHasGone(t *testing.T) {
	b := newBoard(t)
	check(t, b.SetDistance(there, time.Millisecond))
	dialer, acceptor := connect(t, b, 0)
	check(t, acceptor.Close())
	check(t, dialer.SetWriteDeadline(time.Now().Add(time.Minute)))
	var err error
	for err == nil {
		_, err = dialer.Write(make([]byte, 100))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("writes to a closed peer never failed")
	}
}
