package commitlog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
)

const placeSize = 40

func closing(timestamps ...clock.Timestamp) (places []place) {
	for _, closed := range timestamps {
		places = append(places, place{closed: closed, size: placeSize})
	}
	return places
}

// Entries 2 to 4 were missing before the fragment, and have come back in two runs. No other node has entry 5 to compare it with.
func TestFragmentIsPlacedAfterAGapThatWasFilledInTwoRuns(t *testing.T) {
	// It is being written, so nothing is read from disk for it yet.
	second := &run{first: 3, after: 20, places: closing(30, 40), writingSince: 1}
	r := &replica{runs: []*run{{first: 1, places: closing(10, 20)}, second, {first: 9, after: 80}}}
	g := &fragment{places: closing(50, 60), from: 2, gap: 3 * (recordHeader + placeSize)}
	r.attach(g)
	if first, ok := g.firstIn(second); !ok || first != 5 {
		t.Errorf("the fragment's first index is %d (known: %t), want 5", first, ok)
	}
}

// Entries 2 to 4 have come back. Only the head has room, and it is an empty run that begins where the fragment does.
func TestFragmentIsPlacedInAnEmptyRunAtTheEndOfItsGap(t *testing.T) {
	r := &replica{runs: []*run{{first: 1, places: closing(10, 20, 30, 40)}, {first: 5, after: 40}}}
	g := &fragment{places: closing(50, 60), from: 2, gap: 3 * (recordHeader + placeSize)}
	r.countGap(g)
	if first, ok := g.firstIn(r.head()); !ok || first != 5 || !r.hasRoomAfter(1) {
		t.Errorf("the fragment's first index is %d (known: %t), want 5", first, ok)
	}
}

// Some entries of a log go bad. Other nodes have only those, and give them back in any order and in any pieces, while the
// head skips ahead and the node restarts. In the end the node has every entry again, each under its own index.
func TestMendingGetsEveryEntryBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3000) {
		m := newMendTrial(t, seed)
		lacking := m.spoil()
		m.restart()
		for len(lacking) > 0 {
			switch m.random.IntN(8) {
			case 0:
				m.restart()
			case 1:
				m.skipAhead()
			case 2, 3:
				m.attachAll()
			case 4:
				m.settle()
			default:
				i := m.random.IntN(len(lacking))
				end := i + 1
				for end < len(lacking) && lacking[end] == lacking[end-1]+1 && m.random.IntN(2) == 0 {
					end++
				}
				m.r.insert(m.stretch(lacking[i], lacking[end-1]+1))
			}
			lacking = slices.DeleteFunc(lacking, func(index uint64) bool { return m.read(index) != nil })
		}
		for range m.entries {
			m.attachAll()
			m.settle()
		}
		for i, want := range m.entries {
			if got := m.read(firstIndex + uint64(i)); !bytes.Equal(got, want) {
				t.Fatalf("seed %d: entry %d is %q, want %q", seed, firstIndex+i, got, want)
			}
		}
	}
}

// mendTrial is a log on one node's disk, and the entries that it should have.
type mendTrial struct {
	t       *testing.T
	random  *rand.Rand
	env     *actortest.Env
	entries []Entry
	written *run
	r       *replica
}

func newMendTrial(t *testing.T, seed uint64) *mendTrial {
	m := &mendTrial{t: t, random: rand.New(rand.NewPCG(seed, 0)), env: actortest.NewEnv(t)}
	disk := Disk{FS: vfs.NewMem(), Dir: "log", SegmentBytes: int64(150 + m.random.IntN(600))}
	if _, err := load(m.env, disk); err != nil {
		t.Fatal(err)
	}
	m.written = &run{env: m.env, disk: disk, name: Name{Epoch: 3}, first: firstIndex, after: 5}
	for index := uint64(firstIndex); index < firstIndex+16; index++ {
		entry := append(testEntry(index), make([]byte, m.random.IntN(3))...)
		if m.random.IntN(4) == 0 {
			entry = NewEntry(0) // An empty entry may repeat a timestamp.
			entry.Close(m.written.closed())
		}
		m.entries = append(m.entries, entry)
		m.written.append([]Entry{entry}, 0, func() {})
		m.env.Settle()
	}
	return m
}

// spoil inverts a byte in each of some entries, and returns their indexes.
func (m *mendTrial) spoil() (bad []uint64) {
	f := m.written
	for i, p := range f.places {
		if index := f.first + uint64(i); m.random.IntN(3) == 0 {
			after := slices.IndexFunc(append(slices.Clip(f.segments), &segment{segmentHeader: segmentHeader{first: f.next()}}),
				func(s *segment) bool { return s.first > index })
			at := int(p.offset) + m.random.IntN(recordHeader+int(p.size))
			rewrite(m.t, f.disk.FS, f.segments[after-1].path, func(data []byte) []byte { data[at] ^= 0xff; return data })
			bad = append(bad, index)
		}
	}
	return bad
}

func (m *mendTrial) restart() {
	if m.r != nil {
		m.settle()
	}
	logs, err := load(m.env, m.written.disk)
	if err != nil || len(logs) != 1 {
		m.t.Fatalf("found %d logs, with %v", len(logs), err)
	}
	if m.r = logs[0]; m.random.IntN(2) == 0 {
		m.r.current = true
		m.r.detachAfterDamage(m.written.after)
	}
}

func (m *mendTrial) settle() {
	m.r.write()
	m.env.Settle()
}

// skipAhead begins an empty head, as a voter does that is far behind.
func (m *mendTrial) skipAhead() {
	if first := m.r.next() + uint64(m.random.IntN(3)); !m.r.writing() && !m.r.head().empty() && first <= m.written.next() {
		m.r.runs = append(m.r.runs, m.r.newRun(first, m.written.closedBefore(first)))
	}
}

func (m *mendTrial) stretch(first, end uint64) *stretch {
	return &stretch{first: first, after: m.written.closedBefore(first), skips: true, entries: m.entries[first-firstIndex : end-firstIndex]}
}

func (m *mendTrial) attachAll() {
	for _, g := range slices.Clone(m.r.fragments) {
		m.r.placeOthersBy(g)
		m.r.attach(g)
	}
}

// read returns an entry from any run that has it, or nil.
func (m *mendTrial) read(index uint64) Entry {
	for _, f := range m.r.runs {
		if got := f.read(index, index+1, 0); len(got) > 0 {
			return got[0]
		}
	}
	return nil
}
