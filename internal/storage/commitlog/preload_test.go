package commitlog

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/knownbug"
	"tidewater/internal/transport"
)

// preload gives a voter some bytes, under the name that all of a test's preloads have.
func (n *node) preload(data []byte) {
	id := transport.PreloadID{Origin: n.all.nodes[0].board.Self, Number: 1}
	for offset := 0; offset < len(data); offset += transport.PieceBytes {
		piece := data[offset:min(offset+transport.PieceBytes, len(data))]
		n.Handle(id.Origin, &transport.PreloadPiece{ID: id, Size: len(data), Offset: offset, Data: piece})
	}
}

// smallEntryWaits reports whether an entry of ten bytes is held up by one of 32 MiB, on a link of 50 Mbit/s.
func smallEntryWaits(t *testing.T, preloaded bool) bool {
	const size, rate = 32 << 20, 50e6 / 8
	v := newVoters(t, 1<<30, "c1", "e1")
	v.trip = func(_, _ cluster.NodeID, bytes int) time.Duration {
		return step + time.Duration(bytes)*time.Second/rate
	}
	for _, n := range v.nodes {
		if preloaded {
			n.preload(make([]byte, size))
		}
	}
	v.add(size)
	v.add(10)
	v.run(3*time.Second, 0)
	leader := v.nodes[0].log()
	return leader.durable < leader.synced()
}

func TestSmallEntryDoesNotWaitForALargeOne(t *testing.T) {
	if smallEntryWaits(t, true) {
		t.Error("an entry of ten bytes is not durable after 3 s")
	}
}

func TestSmallEntryDoesNotWaitForOneThatHasNoPreload(t *testing.T) {
	var evidence error
	if smallEntryWaits(t, false) {
		evidence = errors.New("an entry of ten bytes is not durable after 3 s")
	}
	knownbug.Always(t, "some-large-commits-cross-whole", evidence)
}

func TestEntryArrivesRightWhateverWasPreloaded(t *testing.T) {
	const size = 3 << 20
	right, wrong := make([]byte, size-100), bytes.Repeat([]byte{1}, size-100)
	for name, c := range map[string]struct {
		home, away []byte
		copies     int
	}{
		"both have it":               {right, right, 0},
		"the receiver lacks it":      {right, nil, 1},
		"the receiver's differs":     {right, wrong, 1},
		"the receiver's is shorter":  {right, right[1:], 1},
		"the sender lacks it":        {nil, right, 1},
		"the commit has been edited": {wrong, wrong, 1},
	} {
		v, copies := newVoters(t, 1<<30, "c1", "c2", "c3", "e1", "e2", "e3"), 0
		v.trip = func(from, to cluster.NodeID, bytes int) time.Duration {
			if from[0] != to[0] && bytes >= size {
				copies++
			}
			return step
		}
		for i := range 3 {
			v.nodes[i].preload(c.home)
			v.nodes[3+i].preload(c.away)
		}
		v.run(100*time.Millisecond, 10)
		index := v.nodes[0].log().next()
		v.add(size)
		v.run(100*time.Millisecond, 10)
		v.run(time.Second, 0)
		v.expectAllEven(t)
		for _, n := range v.nodes {
			if !bytes.Equal(n.log().read(index, index+1, 0)[0], v.nodes[0].log().read(index, index+1, 0)[0]) {
				t.Errorf("%s: %s has another entry", name, n.board.Self.Node)
			}
		}
		if copies != c.copies {
			t.Errorf("%s: it has crossed the link %d times", name, copies)
		}
	}
}
