package plan

import (
	"slices"
	"sync"
)

// keptMemos is enough for a few databases, each around a schema change.
const keptMemos = 8

// memos has what has been derived from the versions of the catalog that were asked about last. It is not
// kept with each version, since any cached plan keeps its version alive.
type memos struct {
	mu sync.Mutex
	// recent has the latest last.
	recent []*memo
}

type memo struct {
	version  *version
	database uint32
	made     sync.Map
}

func (m *memos) of(s *Schema) *memo {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, known := range slices.Backward(m.recent) {
		if known.version == s.version && known.database == s.at.Database {
			return known
		}
	}
	if len(m.recent) == keptMemos {
		m.recent = slices.Delete(m.recent, 0, 1)
	}
	m.recent = append(m.recent, &memo{version: s.version, database: s.at.Database})
	return m.recent[len(m.recent)-1]
}

// Memo returns what build makes of a database, which must not depend on the viewpoint.
func Memo[T any](s *Schema, name string, build func() T) T {
	m := s.library.memos.of(s)
	made, ok := m.made.Load(name)
	if !ok {
		made, _ = m.made.LoadOrStore(name, build())
	}
	return made.(T)
}
