package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"

	"tidewater/internal/nowait"
	"tidewater/internal/wire"
)

// While the designs are compared, TIDEWATER_BUNDLE sets these, as in "8 2".
var bundleWidth, bundleCopies = 8, 2

func init() { fmt.Sscan(os.Getenv("TIDEWATER_BUNDLE"), &bundleWidth, &bundleCopies) }

const pieceHeader = 12

// bundle is several connections to another site that carry one stream. A loss then halves the window of
// only one of them. Each piece goes over bundleCopies, and the first copy to arrive counts.
type bundle struct {
	// conns are the connections, and sockets the same without TLS.
	conns, sockets []net.Conn
	next           uint64
	turn           int
	piece          []byte
	sampled        tally
}

// strand follows the hello, and names the bundle to which a connection belongs. 0 is none.
type strand struct{ bundle uint64 }

func (s *strand) Fields(c *wire.Codec) { wire.Fixed(c, &s.bundle) }

func (b *bundle) Write(p []byte) (int, error) {
	for data := range slices.Chunk(p, 64<<10) {
		b.piece = binary.LittleEndian.AppendUint64(b.piece[:0], b.next)
		b.piece = append(binary.LittleEndian.AppendUint32(b.piece, uint32(len(data))), data...)
		b.next++
		for _, i := range b.choose() {
			if _, err := b.conns[i].Write(b.piece); err != nil {
				return 0, err
			}
		}
	}
	return len(p), nil
}

// choose takes the connections in turn, but passes over those that are behind, as when BBR measures its path.
func (b *bundle) choose() []int {
	order, unsent := make([]int, len(b.conns)), make([]int, len(b.conns))
	for i := range order {
		order[i], unsent[i] = (b.turn+i)%len(order), nowait.Unsent(b.sockets[i])
	}
	slices.SortStableFunc(order, func(i, j int) int { return unsent[i] - unsent[j] })
	order = order[:min(bundleCopies, len(order))]
	b.turn = order[len(order)-1] + 1
	return order
}

// sample returns what has been sent since the last call.
func (b *bundle) sample() tally {
	last := b.sampled
	b.sampled = tally{}
	for _, socket := range b.sockets {
		packets, lost, bytes := nowait.Retransmissions(socket)
		b.sampled.add(tally{packets, lost, bytes})
	}
	if b.sampled.packets < last.packets {
		return tally{} // It has been closed.
	}
	return b.sampled.since(last)
}

// resequencer puts the pieces of a bundle back in order.
type resequencer struct {
	mu      sync.Mutex
	arrived sync.Cond
	early   map[uint64][]byte
	next    uint64
	rest    []byte
	err     error
}

// join returns the stream of a bundle to its first connection, and nil to the others when they end.
func (m *Mesh) join(id uint64, conn io.Reader) io.Reader {
	fresh := &resequencer{early: map[uint64][]byte{}}
	fresh.arrived.L = &fresh.mu
	if r, known := m.bundles.LoadOrStore(id, fresh); known {
		r.(*resequencer).collect(conn)
		return nil
	}
	m.workers.Go(func() {
		fresh.collect(conn)
		m.bundles.Delete(id)
	})
	return fresh
}

func (r *resequencer) collect(conn io.Reader) {
	in := bufio.NewReaderSize(conn, 64<<10)
	for err := error(nil); err == nil; r.arrived.Signal() {
		var header [pieceHeader]byte
		var data []byte
		if _, err = io.ReadFull(in, header[:]); err == nil {
			data = make([]byte, min(binary.LittleEndian.Uint32(header[8:]), 64<<10))
			_, err = io.ReadFull(in, data)
		}
		r.mu.Lock()
		if seq := binary.LittleEndian.Uint64(header[:]); err != nil {
			r.err = err
		} else if seq >= r.next {
			r.early[seq] = data
		}
		r.mu.Unlock()
	}
}

func (r *resequencer) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.rest) == 0 {
		if data, ok := r.early[r.next]; ok {
			delete(r.early, r.next)
			r.rest, r.next = data, r.next+1
		} else if r.err != nil {
			return 0, r.err
		} else {
			r.arrived.Wait()
		}
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
