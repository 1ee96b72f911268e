package lock

import (
	"bytes"
	"cmp"
	"math"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// Rank orders those who want the same keys. The lower goes first.
type Rank struct {
	Age clock.Timestamp
	// Tie is different for any two who have the same Age.
	Tie uint64
}

// Last comes after every other Rank.
var Last = Rank{math.MaxInt64, math.MaxUint64}

// Compare is as cmp.Compare.
func (r Rank) Compare(s Rank) int {
	if r.Age != s.Age {
		return cmp.Compare(r.Age, s.Age)
	}
	return cmp.Compare(r.Tie, s.Tie)
}

// Index finds the locks that exclude a given one, and their owners. The zero value is empty.
//
// Each table and mode has an interval tree: a treap in the order of first key and then rank, whose nodes
// know how far their subtree reaches, and its lowest rank. So a search costs the logarithm of the number of
// locks, whether they are on many keys or wait in line for one. A B-tree could find keys, but not the spans
// around a key, and the libraries of interval trees know nothing of rank.
type Index[T any] struct {
	roots map[tableMode]*Entry[T]
	size  int
	// serial counts insertions, and so tells apart entries that are otherwise alike.
	serial uint64
}

type tableMode struct {
	table keys.Table
	mode  Mode
}

func tableModeOf(l *Lock) tableMode { return tableMode{l.Table(), l.Mode} }

// Entry is a lock in an Index.
type Entry[T any] struct {
	Lock  *Lock
	Owner T

	bounds
	rank        Rank
	serial      uint64
	left, right *Entry[T]
	// Invariant: of all entries in this subtree, furthest reaches furthest and least is the lowest rank.
	furthest *bounds
	least    Rank
}

// bounds include both ends, and so may include a key that a span does not. Lock.Excludes has the last word.
type bounds struct {
	first, last []byte
	endless     bool
}

func boundsOf(l *Lock) bounds {
	if l.Key != nil {
		return bounds{first: l.Key.Columns(), last: l.Key.Columns()}
	}
	span := &l.Span.Span
	return bounds{span.Start, span.End, len(span.End) == 0}
}

func (b *bounds) reaches(columns []byte) bool {
	return b.endless || bytes.Compare(b.last, columns) >= 0
}

// Len returns the number of locks.
func (ix *Index[T]) Len() int { return ix.size }

// Insert adds an owner's locks, which must not change until their entries have been removed.
func (ix *Index[T]) Insert(locks []Lock, rank Rank, owner T) []Entry[T] {
	if ix.roots == nil {
		ix.roots = map[tableMode]*Entry[T]{}
	}
	entries := make([]Entry[T], len(locks))
	for i := range entries {
		l := &locks[i]
		ix.serial++
		entries[i] = Entry[T]{Lock: l, Owner: owner, bounds: boundsOf(l), rank: rank, serial: ix.serial}
		ix.roots[tableModeOf(l)] = ix.roots[tableModeOf(l)].insert(&entries[i])
	}
	ix.size += len(entries)
	return entries
}

// Remove takes out what one Insert has added.
func (ix *Index[T]) Remove(entries []Entry[T]) {
	for i := range entries {
		at := tableModeOf(entries[i].Lock)
		if root := ix.roots[at].remove(&entries[i]); root != nil {
			ix.roots[at] = root
		} else {
			delete(ix.roots, at)
		}
	}
	ix.size -= len(entries)
}

// Find returns an entry that excludes l, ranks below limit and is accepted, or nil. Of those on one key
// it tries the highest rank first, so that each in a line finds the one just ahead of it.
func (ix *Index[T]) Find(l *Lock, limit Rank, accept func(*Entry[T]) bool) *Entry[T] {
	visits := math.MaxInt
	return ix.FindWithin(&visits, l, limit, accept)
}

// FindWithin is Find for those who can afford to miss a shared lock. It takes one from visits for each of those that it
// looks at, and looks at no more once none is left. Any number of them may lie around one key, and exclude nothing.
func (ix *Index[T]) FindWithin(visits *int, l *Lock, limit Rank, accept func(*Entry[T]) bool) *Entry[T] {
	if ix.size == 0 {
		return nil
	}
	within, unbounded := boundsOf(l), math.MaxInt
	found := ix.roots[tableMode{l.Table(), Exclusive}].find(&unbounded, l, &within, limit, accept)
	if found == nil && l.Mode == Exclusive {
		found = ix.roots[tableMode{l.Table(), Shared}].find(visits, l, &within, limit, accept)
	}
	return found
}

func (e *Entry[T]) find(visits *int, l *Lock, within *bounds, limit Rank, accept func(*Entry[T]) bool) *Entry[T] {
	for ; e != nil && *visits > 0 && e.least.Compare(limit) < 0 && e.furthest.reaches(within.first); e = e.left {
		if !within.reaches(e.first) {
			continue
		}
		*visits--
		if found := e.right.find(visits, l, within, limit, accept); found != nil {
			return found
		}
		if e.rank.Compare(limit) < 0 && e.Lock.Excludes(l) && accept(e) {
			return e
		}
	}
	return nil
}

func (e *Entry[T]) precedes(other *Entry[T]) bool {
	if order := bytes.Compare(e.first, other.first); order != 0 {
		return order < 0
	}
	return cmp.Or(e.rank.Compare(other.rank), cmp.Compare(e.serial, other.serial)) < 0
}

// priority looks random, and is the same in every run from one seed.
func (e *Entry[T]) priority() uint64 {
	h := e.serial * 0x9e3779b97f4a7c15
	return (h ^ h>>32) * 0xd6e8feb86659fd93
}

func (e *Entry[T]) insert(added *Entry[T]) *Entry[T] {
	switch {
	case e == nil || added.priority() > e.priority():
		added.left, added.right = e.split(added)
		return added.summarize()
	case added.precedes(e):
		e.left = e.left.insert(added)
	default:
		e.right = e.right.insert(added)
	}
	return e.summarize()
}

// split divides a subtree into what precedes an entry, and the rest.
func (e *Entry[T]) split(at *Entry[T]) (below, above *Entry[T]) {
	switch {
	case e == nil:
		return nil, nil
	case e.precedes(at):
		e.right, above = e.right.split(at)
		return e.summarize(), above
	}
	below, e.left = e.left.split(at)
	return below, e.summarize()
}

func (e *Entry[T]) remove(gone *Entry[T]) *Entry[T] {
	switch {
	case e == gone:
		return join(e.left, e.right)
	case gone.precedes(e):
		e.left = e.left.remove(gone)
	default:
		e.right = e.right.remove(gone)
	}
	return e.summarize()
}

func join[T any](below, above *Entry[T]) *Entry[T] {
	switch {
	case below == nil:
		return above
	case above == nil:
		return below
	case below.priority() > above.priority():
		below.right = join(below.right, above)
		return below.summarize()
	}
	above.left = join(below, above.left)
	return above.summarize()
}

func (e *Entry[T]) summarize() *Entry[T] {
	e.furthest, e.least = &e.bounds, e.rank
	for _, child := range [...]*Entry[T]{e.left, e.right} {
		if child == nil {
			continue
		}
		if child.furthest.endless || !e.furthest.reaches(child.furthest.last) {
			e.furthest = child.furthest
		}
		if child.least.Compare(e.least) < 0 {
			e.least = child.least
		}
	}
	return e
}
