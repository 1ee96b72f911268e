package engine

import (
	"maps"
	"sync"

	"tidewater/internal/base/sched"
)

// A plan keeps its version of the catalog alive, and whoever keeps a statement does not count that. So the engine does: the
// queries that were last used with the oldest versions lose their plans. One that is in use is fitted to each new version, and keeps its own.

const (
	// maxOldVersionBytes bounds the versions that queries keep, if those are more than keptSchemas.
	maxOldVersionBytes = 32 << 20
	// A version takes about as much of its own as its catalog's text does, and versionOverhead.
	versionOverhead = 16 << 10
)

// oldVersions lists the versions to which queries have been fitted, oldest first.
type oldVersions struct {
	mu       sync.Mutex
	versions []*dependents
	bytes    int
}

// dependents are the queries that have been fitted to one version.
type dependents struct {
	all   *oldVersions
	bytes int
	// queries is nil unless the version is listed. Those that are gone are dropped when there are pruneAt.
	queries map[sched.Weak[Query]]bool
	pruneAt int
}

// add follows the storing of the version's schema in a query.
func (d *dependents) add(q *Query) {
	all := d.all
	all.mu.Lock()
	defer all.mu.Unlock()
	if d.queries == nil {
		d.queries = map[sched.Weak[Query]]bool{}
		all.versions, all.bytes = append(all.versions, d), all.bytes+d.bytes
	}
	if d.queries[sched.MakeWeak(q)] = true; len(d.queries) > d.pruneAt {
		maps.DeleteFunc(d.queries, func(q sched.Weak[Query], _ bool) bool { return q.Value() == nil })
		d.pruneAt = 2 * len(d.queries)
	}
	for all.bytes > maxOldVersionBytes && len(all.versions) > keptSchemas {
		oldest := all.versions[0]
		all.versions, all.bytes = all.versions[1:], all.bytes-oldest.bytes
		for kept := range oldest.queries {
			if q := kept.Value(); q != nil {
				q.forget(oldest)
			}
		}
		oldest.queries = nil
	}
}

// forget drops all that the query has of a version.
func (q *Query) forget(version *dependents) {
	for i := range q.plans {
		if f := q.plans[i].Load(); f != nil && f.schema.dependents == version {
			q.plans[i].CompareAndSwap(f, nil)
		}
	}
	if f := q.failed.Load(); f != nil && f.schema.dependents == version {
		q.failed.CompareAndSwap(f, nil)
	}
	for before := q.others.Load(); before != nil; before = q.others.Load() {
		others := maps.Clone(*before)
		maps.DeleteFunc(others, func(_ string, f *fitted) bool { return f.schema.dependents == version })
		if q.others.CompareAndSwap(before, &others) {
			return
		}
	}
}
