package store

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// maxOverwrites bounds the keys that are remembered, in about 20 bytes each.
const maxOverwrites = 1 << 20

// overwrites knows which keys may have been written since a link. To look up the others too, before they are moved, would take a seek
// in every run for each entry of an index, since a piece's entries lie far apart. It is only a cache: the zero value suspects every key.
type overwrites struct {
	// For the links from this timestamp on, unless it is 0, hashes has every later write to one of their tables.
	from   clock.Timestamp
	tables []keys.Table
	hashes map[uint64]struct{}
	// newestCopied is the highest version that has come from another store.
	newestCopied clock.Timestamp
}

// watch follows a layer that ends in a link. A store that lacks some of its buckets may have copied rows that are newer than the link.
func (o *overwrites) watch(l *link, hasAllBuckets bool) {
	if !hasAllBuckets || l.at <= o.newestCopied {
		o.forget()
		return
	}
	if o.from == 0 {
		o.from, o.hashes = l.at, map[uint64]struct{}{}
	}
	for _, t := range l.Tables {
		if i, found := slices.BinarySearch(o.tables, t.ID); !found {
			o.tables = slices.Insert(o.tables, i, t.ID)
		}
	}
}

func (o *overwrites) forget() { *o = overwrites{newestCopied: o.newestCopied} }

// note is given each key of a layer.
func (o *overwrites) note(key keys.Key) {
	if o.from == 0 {
		return
	}
	if _, watched := slices.BinarySearch(o.tables, key.Table()); !watched {
		return
	}
	if o.hashes[key.StableHash()] = struct{}{}; len(o.hashes) > maxOverwrites {
		o.forget()
	}
}

// noteCopied is given the version of each row that comes from another store.
func (o *overwrites) noteCopied(version clock.Timestamp) {
	*o = overwrites{newestCopied: max(o.newestCopied, version)}
}

func (o *overwrites) suspects(key keys.Key, linked clock.Timestamp) bool {
	if o.from == 0 || linked < o.from {
		return true
	}
	_, written := o.hashes[key.StableHash()]
	return written
}
