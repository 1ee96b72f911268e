package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/staged"
	"tidewater/internal/base/wire"
)

// A read of a row needs a piece of each link to its table, and a bad piece cannot be moved. So with another bad piece in each
// site, no store could give that row, although nothing is lost. A store therefore fetches the pieces that it cannot read from
// the others, and reads around its bad blocks with those patches. A store that has moved the pieces needs none, and gives the rows.
// Where that is not enough, the pieces come from the logs: see gaps.go.

const (
	// maxPatchBytes has room for all fragments of a very large value. Older patches are dropped, and fetched again if need be.
	maxPatchBytes = 256 << 20
	// At most maxWanted patches are asked for at a time, and one that has not come after patchTimeout may be asked for again.
	maxWanted, patchTimeout = 64, time.Second
)

// patchRequest asks for a stage's pieces and fragments in one bucket, from a key on. A store that cannot give them does not answer.
type patchRequest struct{ from keys.Key }

// patch is all of those in a range.
type patch struct {
	Range
	rows []recent.Row
}

func (m *patchRequest) Fields(c *wire.Codec) { m.from.Fields(c) }

func (m *patch) Fields(c *wire.Codec) {
	m.Range.Fields(c)
	wire.Slice(c, &m.rows)
}

func (m *patch) size() int { return max((&Page{Rows: m.rows}).Size(), minChunkBytes) }

// patches are safe for concurrent use.
type patches struct {
	mu sync.Mutex
	// all are oldest first.
	all    []*patch
	size   int
	wanted []wantedPatch
	// missed are of one stage, and have been asked for in vain.
	missed []keys.Key
}

type wantedPatch struct {
	from keys.Key
	// until is 0 if it has yet to be asked for.
	until time.Duration
}

// from returns the rest of a patch from a key on. If there is none, one is wanted.
func (ps *patches) from(key keys.Key) (_ patch, found bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.all {
		if p.Contains(key) {
			i, _ := slices.BinarySearchFunc(p.rows, key, func(row recent.Row, key keys.Key) int { return bytes.Compare(row.Key, key) })
			return patch{Range{key, p.To}, p.rows[i:]}, true
		}
	}
	if len(ps.wanted) < maxWanted && !slices.ContainsFunc(ps.wanted, func(w wantedPatch) bool { return bytes.Equal(w.from, key) }) {
		ps.wanted = append(ps.wanted, wantedPatch{from: bytes.Clone(key)})
	}
	return patch{}, false
}

// add keeps a patch, if it is still wanted.
func (ps *patches) add(p *patch) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	before := len(ps.wanted)
	if ps.wanted = slices.DeleteFunc(ps.wanted, func(w wantedPatch) bool { return p.Contains(w.from) }); len(ps.wanted) < before {
		ps.keep(p)
	}
}

// keep is for a caller that holds the lock.
func (ps *patches) keep(p *patch) {
	ps.missed = slices.DeleteFunc(ps.missed, p.Contains)
	for ps.all, ps.size = append(ps.all, p), ps.size+p.size(); ps.size > maxPatchBytes; ps.all = slices.Delete(ps.all, 0, 1) {
		ps.size -= ps.all[0].size()
	}
}

// due returns the keys from which patches are to be asked for now.
func (ps *patches) due(now time.Duration) (due []keys.Key) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for i := range ps.wanted {
		if w := &ps.wanted[i]; w.until == 0 {
			w.until, due = now+patchTimeout, append(due, w.from)
		} else if w.until <= now && !slices.ContainsFunc(ps.all, func(p *patch) bool { return p.Contains(w.from) }) {
			ps.noteMissed(w.from)
		}
	}
	ps.wanted = slices.DeleteFunc(ps.wanted, func(w wantedPatch) bool { return w.until <= now })
	return due
}

func (ps *patches) forget() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.all, ps.size, ps.wanted, ps.missed = nil, 0, nil, nil
}

// askForPatches asks all other stores that have the bucket, since none says which links it has yet to move.
func (c *Copier) askForPatches() {
	if !c.store.failed() {
		return
	}
	for _, from := range c.store.patches.due(c.env.Now()) {
		peers := c.board.View.Load().Peers
		for i := range peers {
			if p := &peers[i]; p.Alive && p.Process != c.board.Self && p.Status.Store.Complete.Union(p.Status.Store.Salvage).Has(from.Bucket()) {
				c.env.Send(p.Node, actor.Frontier, &patchRequest{from})
			}
		}
	}
}

// servePatch answers only for a bucket that the store had at the link. It then has all of those pieces, or has moved them and has none.
func (s *Store) servePatch(to cluster.NodeID, from keys.Key) {
	b, id := s.newestBase(), staged.IDOf(from)
	hadAll := func(l link) bool { return l.ID == id && l.complete.Has(from.Bucket()) }
	if !bytes.HasPrefix(from, id.Prefix(from.Bucket())) || !slices.ContainsFunc(copyOf(b.staging).links, hadAll) {
		return
	}
	b.refs.Add(1)
	s.background(actor.Reads, func() error {
		p, err := readPatch(b.stored, from, &s.quarantine)
		if s.fail(err); !p.Empty() {
			s.env.Send(to, actor.Frontier, p)
		}
		return nil
	}, b.release)
}

// readPatch stops before any damage, and before a piece that writes an outvoted row.
func readPatch(stored Snapshot, from keys.Key, q *quarantine) (*patch, error) {
	p, prefix := &patch{Range: Range{from, from}}, staged.IDOf(from).Prefix(from.Bucket())
	end := keys.PrefixEnd(prefix)
	it, err := stored.Iterate(from, end)
	if err != nil {
		return p, err
	}
	var copies recent.Arena
	more := it.First()
	for ; more && copies.Size() < minChunkBytes; more = it.Next() {
		row := parseRow(copies.Copy(it.Key()), copies.Copy(it.Value()))
		if it.Error() != nil || q.taints(row) {
			break
		}
		p.rows, p.To = append(p.rows, row), successor(row.Key)
	}
	if !more && it.Error() == nil {
		if it.SetBounds(prefix, end); len(p.rows) > 0 || it.First() {
			p.To = end
		}
	}
	return p, it.Close()
}

// taints reports whether a piece may be why some rows were outvoted.
func (q *quarantine) taints(piece recent.Row) bool {
	if staged.IsFragment(piece.Key) {
		return false
	}
	writes, err := staged.Piece(piece.Value).AppendAll(nil)
	return err != nil || slices.ContainsFunc(writes, func(w keys.Write) bool { return q.has(w.Key) })
}

// patched is a Snapshot for reading one link's pieces.
type patched struct {
	Snapshot
	patches *patches
	// buckets may be patched. In any other, the store may lack a later deletion that overrides a piece.
	buckets keys.Set
}

func (s *patched) patchFrom(key keys.Key) (_ patch, found bool) {
	if !s.buckets.Has(key.Bucket()) {
		return patch{}, false
	}
	return s.patches.from(key)
}

func (s *patched) Get(key []byte) ([]byte, error) {
	value, err := s.Snapshot.Get(key)
	if err == nil {
		return value, nil
	}
	if p, _ := s.patchFrom(key); len(p.rows) > 0 && bytes.Equal(p.rows[0].Key, key) {
		return appendValue(nil, p.rows[0]), nil
	}
	return nil, err
}

func (s *patched) Iterate(start, end []byte) (Iterator, error) {
	return &patchedIterator{snapshot: s, start: start, end: end}, nil
}

// patchedIterator goes by the Engine as far as it can, and by patches where that fails.
type patchedIterator struct {
	snapshot   *patched
	start, end []byte
	// stored is the Engine's, and stands at the entry. It is nil before the first seek, and after it has failed.
	stored     Iterator
	key, value []byte
	err        error
}

// open readies stored for some bounds.
func (it *patchedIterator) open(start, end []byte) bool {
	if it.stored != nil {
		it.stored.SetBounds(start, end)
	} else if stored, err := it.snapshot.Snapshot.Iterate(start, end); err == nil {
		it.stored = stored
	} else {
		it.err = cmp.Or(it.err, err)
	}
	return it.err == nil
}

// take follows a move of stored. It leaves the key alone if that has failed.
func (it *patchedIterator) take(moved bool) (bool, error) {
	if moved {
		it.value = it.stored.Value()
	}
	if err := it.stored.Error(); err != nil {
		_ = it.stored.Close() // It would give the same error.
		it.stored = nil
		return false, err
	}
	if moved {
		it.key = append(it.key[:0], it.stored.Key()...)
	}
	return moved, nil
}

// seek goes to the first entry from a key on.
func (it *patchedIterator) seek(from []byte) bool {
	for bytes.Compare(from, it.end) < 0 && it.open(from, it.end) {
		ok, err := it.take(it.stored.First())
		if err == nil {
			return ok
		}
		p, found := it.snapshot.patchFrom(from)
		if !found {
			it.err = err
			return false
		}
		if from = p.To; len(p.rows) > 0 {
			it.key, it.value = append(it.key[:0], p.rows[0].Key...), appendValue(nil, p.rows[0])
			return bytes.Compare(it.key, it.end) < 0
		}
	}
	return false
}

func (it *patchedIterator) First() bool { return it.seek(it.start) }

func (it *patchedIterator) Next() bool {
	if it.stored != nil {
		if ok, err := it.take(it.stored.Next()); err == nil {
			return ok
		}
	}
	return it.seek(successor(it.key))
}

// seekBefore goes to the last entry before a key. Patches only reach forwards, so where the Engine fails it walks up to that key.
func (it *patchedIterator) seekBefore(end []byte) bool {
	if bytes.Compare(it.start, end) >= 0 || !it.open(it.start, end) {
		return false
	}
	if ok, err := it.take(it.stored.Last()); err == nil {
		return ok
	}
	var last []byte
	for ok := it.First(); ok && bytes.Compare(it.key, end) < 0; ok = it.Next() {
		last = append(last[:0], it.key...)
	}
	return last != nil && it.seek(last)
}

func (it *patchedIterator) Last() bool                  { return it.seekBefore(it.end) }
func (it *patchedIterator) Prev() bool                  { return it.seekBefore(bytes.Clone(it.key)) }
func (it *patchedIterator) Key() []byte                 { return it.key }
func (it *patchedIterator) Value() []byte               { return it.value }
func (it *patchedIterator) SetBounds(start, end []byte) { it.start, it.end = start, end }
func (it *patchedIterator) Error() error                { return it.err }

func (it *patchedIterator) Close() error {
	if it.stored == nil {
		return it.err
	}
	return errors.Join(it.err, it.stored.Close())
}
