package keys

import (
	"iter"
	"math/bits"
)

// Set is a set of buckets. The zero value is empty.
type Set [Buckets / 64]uint64

// All is the set of every bucket.
var All = Set{^uint64(0), ^uint64(0), ^uint64(0), ^uint64(0)}

// Add puts b in the set.
func (s *Set) Add(b Bucket) { s[b/64] |= 1 << (b % 64) }

// Remove takes b out of the set.
func (s *Set) Remove(b Bucket) { s[b/64] &^= 1 << (b % 64) }

// Has reports whether b is in the set.
func (s Set) Has(b Bucket) bool { return s[b/64]&(1<<(b%64)) != 0 }

// HasKey is Has for a key's bucket. It spares the loops of every commit a copy of the set.
func (s *Set) HasKey(k Key) bool { return s[k[0]/64]&(1<<(k[0]%64)) != 0 }

// Empty reports whether the set has no bucket.
func (s Set) Empty() bool { return s == Set{} }

// Len returns the number of buckets in the set.
func (s Set) Len() int {
	n := 0
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// Union returns the buckets that are in either set.
func (s Set) Union(t Set) Set {
	for i := range s {
		s[i] |= t[i]
	}
	return s
}

// Without returns the buckets of s that are not in t.
func (s Set) Without(t Set) Set {
	for i := range s {
		s[i] &^= t[i]
	}
	return s
}

// Intersect returns the buckets that are in both sets.
func (s Set) Intersect(t Set) Set { return s.Without(s.Without(t)) }

// Each yields the buckets in rising order.
func (s Set) Each() iter.Seq[Bucket] {
	return func(yield func(Bucket) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(Bucket(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
