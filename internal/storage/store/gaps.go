package store

import (
	"bytes"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/staged"
)

// A store that has moved a link has no patches to give, and its rows do not tell what else a piece wrote. But pieces are ordinary
// commits, so the logs have them too. A search goes through all of a stage's there, and keeps a few.

// One search fills at most maxGaps, each with up to gapBytes. Gaps that nobody can fill must not crowd out the copies that go around them.
const maxGaps, gapBytes = 16, 4 << 20

// Gaps gathers the patches of one link that no other store has given.
type Gaps struct {
	Stage staged.ID
	// LinkedAt is the timestamp of the link, which is above that of every piece.
	LinkedAt clock.Timestamp
	// left counts the pieces and fragments that have yet to be seen.
	left    int
	patches []*patch
	sizes   []int
}

// Gaps returns those to search for next, or nil. The store forgets them, until a read meets them again.
func (s *Store) Gaps() *Gaps {
	missed := s.patches.takeMissed()
	if len(missed) == 0 || !s.Steady() {
		return nil
	}
	links := copyOf(s.newestBase().staging).links
	i := slices.IndexFunc(links, func(l link) bool { return l.ID == staged.IDOf(missed[0]) })
	if i < 0 {
		return nil
	}
	g := &Gaps{Stage: links[i].ID, LinkedAt: links[i].at, left: links[i].Pieces, sizes: make([]int, len(missed))}
	for _, from := range missed {
		g.patches = append(g.patches, &patch{Range: Range{from, keys.PrefixEnd(g.Stage.Prefix(from.Bucket()))}})
	}
	return g
}

// Add takes a commit of the stage's pieces. They may come in any order of their keys.
func (g *Gaps) Add(at clock.Timestamp, pieces []keys.Write) {
	g.left -= len(pieces)
	for _, w := range pieces {
		for i, p := range g.patches {
			if !p.Contains(w.Key) {
				continue
			}
			place, _ := slices.BinarySearchFunc(p.rows, w.Key, func(row recent.Row, key keys.Key) int { return bytes.Compare(row.Key, key) })
			p.rows = slices.Insert(p.rows, place, recent.Row{Key: bytes.Clone(w.Key), Version: at, Value: bytes.Clone(w.Value)})
			for g.sizes[i] += len(w.Key) + len(w.Value); g.sizes[i] > gapBytes && len(p.rows) > 1; {
				last := len(p.rows) - 1
				g.sizes[i] -= len(p.rows[last].Key) + len(p.rows[last].Value)
				p.To, p.rows = p.rows[last].Key, slices.Delete(p.rows, last, last+1)
			}
		}
	}
}

// Whole reports whether it has seen every piece. Only then can it vouch for the keys between those that it has kept.
func (g *Gaps) Whole() bool { return g.left == 0 }

// Fill takes gaps that are Whole.
func (s *Store) Fill(g *Gaps) {
	if !s.failed() {
		return // It has been replaced meanwhile.
	}
	s.patches.mu.Lock()
	defer s.patches.mu.Unlock()
	for _, p := range g.patches {
		s.patches.keep(p)
	}
}

// noteMissed follows a request that has had no answer. The caller holds the lock.
func (ps *patches) noteMissed(from keys.Key) {
	isOther := len(ps.missed) > 0 && staged.IDOf(ps.missed[0]) != staged.IDOf(from)
	if !isOther && len(ps.missed) < maxGaps && !slices.ContainsFunc(ps.missed, func(key keys.Key) bool { return bytes.Equal(key, from) }) {
		ps.missed = append(ps.missed, from)
	}
}

func (ps *patches) takeMissed() (missed []keys.Key) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	missed, ps.missed = ps.missed, nil
	return missed
}
