package ddl

import (
	"maps"
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
)

// The catalog is one row, which every change sends to every node. At twice maxCatalog, a run of changes left the farthest
// site seconds behind. A part of it is kept for superusers, so that they can always make what they need to clean up.
const (
	maxCatalog       = 8 << 20
	maxSharedCatalog = 7 << 20
	maxOwned         = 4 << 20
)

// maxNewTables bounds the tables that one transaction creates, empties or rewrites. Each leaves a definition and
// some marks at every site. What it drops beside those is bounded by the catalog's size.
const maxNewTables = 10_000

// catalogWorkPerByte is for copying, checking, hashing and encoding.
const catalogWorkPerByte = 4

// requireRoom lets a catalog that is over a bound, as an earlier release's may be, change as long as it does not grow.
func (c *Change) requireRoom(size int) {
	c.run.Spend(catalogWorkPerByte * size)
	if size <= maxOwned || size <= maxCatalog && c.run.Role == nil || !c.adds() {
		return
	}
	limit := maxCatalog
	if c.run.Role != nil {
		limit = maxSharedCatalog
	}
	if size > limit {
		fail.With(pgerr.LimitExceeded, "the definitions of all databases may take %d MiB, of which the last %d is for superusers; drop some",
			maxCatalog>>20, (maxCatalog-maxSharedCatalog)>>20)
	}
	before, after := c.before.Catalog.SizesByOwner(), c.Catalog.SizesByOwner()
	for _, role := range c.Catalog.Roles {
		if !role.Superuser && after[role.Name] > max(maxOwned, before[role.Name]) {
			fail.With(pgerr.LimitExceeded, "the definitions that role %q owns may take %d MiB; drop some", role.Name, maxOwned>>20)
		}
	}
}

// adds reports whether the catalog has grown by more than the digits of its ids, so that TRUNCATE works in a full one.
func (c *Change) adds() bool {
	now := *c.Catalog
	now.Taken = c.before.Catalog.Taken
	return catalog.Weight(&now) > catalog.Weight(c.before.Catalog)
}

// payForNumbers counts the ids and OIDs that the change has taken. Neither is ever used again, so a role
// that is no superuser may have taken only as many as are left for everybody else.
func (c *Change) payForNumbers() {
	old := c.before.Catalog
	ids, oids := c.Catalog.IDsSince(old), int64(c.Catalog.NextOID-old.NextOID)
	if ids > 0 {
		pending := c.run.Pending()
		if pending.NewTables += ids; pending.NewTables > maxNewTables {
			fail.With(pgerr.LimitExceeded, "a transaction may create, empty or rewrite %d tables; split it into several", maxNewTables)
		}
		c.run.SetPending(pending, 0)
	}
	maps.DeleteFunc(c.Catalog.Taken, func(oid uint32, _ int64) bool {
		return !slices.ContainsFunc(c.Catalog.Roles, func(r *catalog.Role) bool { return r.OID == oid })
	})
	login := c.Catalog.Role(c.run.Env.User())
	if ids+oids == 0 || login == nil || login.Superuser {
		return
	}
	if c.Catalog.Taken == nil {
		c.Catalog.Taken = map[uint32]int64{}
	}
	if c.Catalog.Taken[login.OID] += max(ids, oids); c.Catalog.Taken[login.OID] > c.Catalog.NumbersLeft() {
		fail.With(pgerr.LimitExceeded, "role %q has created or emptied %d objects, which is more than the cluster has numbers left for; "+
			"a new role starts from none", login.Name, c.Catalog.Taken[login.OID])
	}
}
