package transport

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// A preload is the bulk of later messages, sent ahead of them in small pieces that other messages overtake. So the
// link is as busy as if those messages were whole, and nobody waits behind it. Receivers keep preloads as a cache.
// Whoever names one must cope with its absence.

func init() {
	Register[PreloadPiece](5, Normal)
	Register[Preloaded](6, Normal)
}

const (
	// PreloadAbove takes a stream 60 ms at its opening rate. Less is not worth a round trip.
	PreloadAbove = 1 << 20
	// PieceBytes is half of what a stream may have unsent anyway.
	PieceBytes = 32 << 10
	// maxPreloadBytes has room for two of the largest requests.
	maxPreloadBytes = 256 << 20
	// A preload is kept for PreloadLife from its first piece, and for usedLife once a message has named it.
	PreloadLife, usedLife = time.Minute, 5 * time.Second
)

// PreloadID names some bytes for good: no process uses a Number twice. The zero value names nothing.
type PreloadID struct {
	Origin cluster.Process
	Number uint64
}

// Preload is one that has arrived whole. Its Data is never changed.
type Preload struct {
	ID   PreloadID
	Data []byte
}

// PreloadPiece is PieceBytes of a preload of Size bytes, or its rest.
type PreloadPiece struct {
	ID           PreloadID
	Size, Offset int
	Data         []byte
	// PassOn are the receiver's neighbours that need it too, so that it enters their site only once.
	PassOn []cluster.NodeID
}

// Preloaded tells the origin how many bytes the sender has, from the first on.
type Preloaded struct {
	ID    PreloadID
	Bytes int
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
func (m *PreloadPiece) Fields(c *wire.Codec) {
	m.ID.Fields(c)
	wire.Int(c, &m.Size)
	wire.Int(c, &m.Offset)
	wire.Bytes(c, &m.Data)
	wire.Each(c, &m.PassOn, wire.String[cluster.NodeID])
	c.Require(0 <= m.Offset && m.Offset < m.Size && m.Size <= maxPreloadBytes)
	c.Require(m.Offset%PieceBytes == 0 && len(m.Data) == min(PieceBytes, m.Size-m.Offset))
}

// Fields implements wire.Value.
func (m *Preloaded) Fields(c *wire.Codec) {
	m.ID.Fields(c)
	wire.Int(c, &m.Bytes)
}

// Preloads is the cache of one core. The zero value is empty.
type Preloads struct {
	// kept are oldest first.
	kept []*keptPreload
}

type keptPreload struct {
	Preload
	// missing has an element for each piece from the first that has yet to come. They overtake each other when a route changes.
	missing []bool
	expires time.Duration
}

func pieces(bytes int) int { return (bytes + PieceBytes - 1) / PieceBytes }

// Add takes a piece, and returns how many bytes have come without a gap. It also returns the preload if this has made it whole.
func (p *Preloads) Add(m *PreloadPiece, now time.Duration) (bytes int, completed *Preload) {
	k := p.find(m.ID)
	if k == nil && m.Offset != 0 {
		return 0, nil // It may have been forgotten to make room, and must not take that back.
	} else if k == nil {
		k = p.keep(Preload{m.ID, make([]byte, m.Size)}, now)
		k.missing = slices.Repeat([]bool{true}, pieces(m.Size))
	}
	first := pieces(len(k.Data)) - len(k.missing)
	if i := m.Offset/PieceBytes - first; i >= 0 && m.Size == len(k.Data) {
		copy(k.Data[m.Offset:], m.Data)
		for k.missing[i] = false; len(k.missing) > 0 && !k.missing[0]; first++ {
			k.missing = k.missing[1:]
		}
		if len(k.missing) == 0 {
			completed = &k.Preload
		}
	}
	return min(first*PieceBytes, len(k.Data)), completed
}

// Keep takes a whole one.
func (p *Preloads) Keep(m *Preload, now time.Duration) { p.keep(*m, now) }

func (p *Preloads) keep(m Preload, now time.Duration) *keptPreload {
	k, size := &keptPreload{Preload: m, expires: now + PreloadLife}, len(m.Data)
	for _, other := range p.kept {
		size += len(other.Data)
	}
	for ; size > maxPreloadBytes && len(p.kept) > 0; p.kept = slices.Delete(p.kept, 0, 1) {
		size -= len(p.kept[0].Data)
	}
	p.kept = append(p.kept, k)
	return k
}

// Empty reports whether none is kept.
func (p *Preloads) Empty() bool { return len(p.kept) == 0 }

// Expire forgets those that are too old.
func (p *Preloads) Expire(now time.Duration) {
	p.kept = slices.DeleteFunc(p.kept, func(k *keptPreload) bool { return now > k.expires })
}

func (p *Preloads) find(id PreloadID) *keptPreload {
	if i := slices.IndexFunc(p.kept, func(k *keptPreload) bool { return k.ID == id }); i >= 0 {
		return p.kept[i]
	}
	return nil
}

// Use returns the newest whole one that matches, or nil.
func (p *Preloads) Use(now time.Duration, matches func(*Preload) bool) *Preload {
	for _, k := range slices.Backward(p.kept) {
		if len(k.missing) == 0 && matches(&k.Preload) {
			k.expires = now + usedLife
			return &k.Preload
		}
	}
	return nil
}

// Names is a condition for Use.
func (id PreloadID) Names(m *Preload) bool { return m.ID == id }
