package transport

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

func init() {
	Register[Preload](5, Bulk)
	Register[Preloaded](6, Normal)
}

const (
	// maxPreloadBytes has room for two of the largest requests.
	maxPreloadBytes = 256 << 20
)

// Preload brings the bulk of a later message ahead of it, by the class that nothing waits behind. The later
// message then has only the PreloadID, and takes no time on the way.
//
// Receivers keep preloads as a cache. Whoever names one must cope with its absence.
type Preload struct {
	ID   PreloadID
	Data []byte
	// PassOn are the receiver's neighbours that need it too, so that it enters their site only once.
	PassOn []cluster.NodeID
}

// PreloadID names some bytes for good: no process uses a Number twice. The zero value names nothing.
type PreloadID struct {
	Origin cluster.Process
	Number uint64
}

// Preloaded tells the origin's gateway that a part of the sender has a Preload.
type Preloaded struct {
	ID   PreloadID
	Part actor.Part
}

// Fields implements wire.Value.
func (m *Preload) Fields(c *wire.Codec) {
	m.ID.Fields(c)
	wire.Bytes(c, &m.Data)
	wire.Each(c, &m.PassOn, wire.String[cluster.NodeID])
}

// Fields implements wire.Value. The zero value takes one byte.
func (id *PreloadID) Fields(c *wire.Codec) {
	if wire.Int(c, &id.Number); id.Number != 0 {
		id.Origin.Fields(c)
	} else if c.Decoding() {
		id.Origin = cluster.Process{}
	}
}

// Fields implements wire.Value.
func (m *Preloaded) Fields(c *wire.Codec) {
	m.ID.Fields(c)
	wire.Int(c, &m.Part)
}

// Preloads is the cache of one core, which keeps each Preload as a T. The zero value is empty.
type Preloads[T any] struct {
	// kept are oldest first. Invariant: bytes is the sum of their sizes.
	kept  []keptPreload[T]
	bytes int
}

type keptPreload[T any] struct {
	id      PreloadID
	value   T
	size    int
	expires time.Duration
}

// Keep stores what a part has made of a Preload, passes the Preload on, and tells its origin.
func (p *Preloads[T]) Keep(env actor.Env, part actor.Part, m *Preload, value T, size int) {
	for _, node := range m.PassOn {
		env.Send(node, part, &Preload{ID: m.ID, Data: m.Data})
	}
	p.kept, p.bytes = append(p.kept, keptPreload[T]{m.ID, value, size, env.Now() + preloadLife}), p.bytes+size
	for p.bytes > maxPreloadBytes && len(p.kept) > 1 {
		p.remove(0)
	}
	env.Send(m.ID.Origin.Node, actor.Gateway, &Preloaded{m.ID, part})
}

// Expire forgets those that are too old.
func (p *Preloads[T]) Expire(now time.Duration) {
	for len(p.kept) > 0 && now > p.kept[0].expires {
		p.remove(0)
	}
}

func (p *Preloads[T]) remove(i int) {
	p.bytes -= p.kept[i].size
	p.kept = slices.Delete(p.kept, i, i+1)
}

func (p *Preloads[T]) index(id PreloadID) int {
	return slices.IndexFunc(p.kept, func(k keptPreload[T]) bool { return k.id == id })
}

// Empty reports whether none is kept, as is usual.
func (p *Preloads[T]) Empty() bool { return len(p.kept) == 0 }

// Get returns one, if it is kept.
func (p *Preloads[T]) Get(id PreloadID) (value T, ok bool) {
	if i := p.index(id); i >= 0 {
		return p.kept[i].value, true
	}
	return value, false
}

// Take is Get for one that is needed only once.
func (p *Preloads[T]) Take(id PreloadID) (value T, ok bool) {
	if value, ok = p.Get(id); ok {
		p.remove(p.index(id))
	}
	return value, ok
}

// Find returns the newest that matches.
func (p *Preloads[T]) Find(match func(T) bool) (id PreloadID, value T, ok bool) {
	for _, k := range slices.Backward(p.kept) {
		if match(k.value) {
			return k.id, k.value, true
		}
	}
	return id, value, false
}
