package check

import (
	"math/rand/v2"
	"sync"

	"tidewater/internal/harness/check/history"
)

const (
	hotGroups  = 2
	coldGroups = 256
	// picksPerGroup retires a group while its lists are still short enough to read whole.
	picksPerGroup = 400
	// rivalsPerSeat is how many claims race for each seat.
	rivalsPerSeat = 4
)

// keyspace deals out keys so that transactions meet: a few hot rows, many cold ones, and the rows
// that were written a moment ago, where a stale read shows best.
type keyspace struct {
	mu                sync.Mutex
	groups            [hotGroups + coldGroups]group
	opened            int64
	claims, pairPicks int64
	// recent is the key of the latest acknowledged append, and acked each key's length after one.
	recent history.Key
	acked  map[history.Key]int32
}

type group struct {
	first history.Key
	picks int
}

func newKeyspace() *keyspace {
	s := &keyspace{acked: map[history.Key]int32{}}
	for i := range s.groups {
		s.groups[i].first = s.open()
	}
	s.recent = s.groups[0].first
	return s
}

// open returns the first key of a group never used before. Multiplying by an odd number scatters
// groups over the ranges without repeating one.
func (s *keyspace) open() history.Key {
	s.opened++
	return history.Key(s.opened * 0x9e3779b1 % (1 << 32) * history.GroupSize)
}

// private returns a key that no other caller is given.
func (s *keyspace) private() history.Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open()
}

// pick returns a key, which is a hot one with the given chance.
func (s *keyspace) pick(rng *rand.Rand, hot float64) history.Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	g, offset := &s.groups[hotGroups+rng.IntN(coldGroups)], rng.IntN(history.GroupSize)
	switch chance := rng.Float64(); {
	case chance < hot:
		g, offset = &s.groups[rng.IntN(hotGroups)], rng.IntN(3)
	case chance < hot+0.15:
		return s.recent
	}
	if g.picks++; g.picks > picksPerGroup {
		*g = group{first: s.open()}
	}
	return g.first + history.Key(offset)
}

func (s *keyspace) seat() history.Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claims++
	return history.Key(-1 - s.claims/rivalsPerSeat)
}

// threshold returns a length that key has just reached or is about to, so that the answer to "is it
// that long?" turns on the latest commit.
func (s *keyspace) threshold(rng *rand.Rand, key history.Key) int32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(1, s.acked[key]+rng.Int32N(2))
}

// acknowledge notes the appends of a transaction that committed.
func (s *keyspace) acknowledge(appended map[history.Key]int32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, length := range appended {
		s.acked[key] = max(s.acked[key], length)
		if !key.Seat() && !key.Paired() && length < picksPerGroup/2 {
			s.recent = key
		}
	}
}

func groupOf(key history.Key) history.Key { return key - key%history.GroupSize }
