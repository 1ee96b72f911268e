package engine

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
)

// A loader is a transaction that begins with TRUNCATE ONLY of an empty table, as each job of pg_restore does. In PostgreSQL that
// lock keeps schema changes waiting, and so pg_restore retries nothing. Here a loader holds a lock on each definition that
// its table needs, and a change of one by the same user waits for it. The locks only schedule: the check of definitions still decides what commits.

// loadLocks returns the locks of some definitions, in the one order in which all take them.
func loadLocks(role uint32, scope Scope, definitions []keys.Definition) (names []advisory.Name) {
	temporary := catalog.TempDefinition(scope.Temp)
	for _, d := range definitions {
		if d != catalog.Global && d != temporary && !d.IsProvisional() {
			names = append(names, advisory.OfDefinition(role, d))
		}
	}
	return names
}

// LoadClaims returns what a loader that begins with this statement should hold before it takes its snapshot, if one can begin so.
func (p *Plan) LoadClaims(role uint32, scope Scope) (claims []advisory.Claim) {
	if p.needless != nil {
		for _, name := range loadLocks(role, scope, p.definitions) {
			claims = append(claims, advisory.Claim{Name: name, Mode: advisory.Share})
		}
	}
	return claims
}

// awaitLoaders comes before the transaction's schema is replaced by another.
func (x *Executor) awaitLoaders(next *catalog.Image) {
	env := x.run.Env
	fail.If(env.AwaitLoaders(loadLocks(env.UserOID(), env.Scope(), x.schema.image.Digests.Changed(next.Digests))))
}

// ChangedTablesOf reports whether a lasting table has been made or changed since an earlier catalog.
func (s *Schema) ChangedTablesOf(earlier *catalog.Catalog) bool {
	was := s.image.Next(earlier).Digests
	return slices.ContainsFunc(s.Catalog.Tables, func(t *catalog.Table) bool {
		return !t.Temporary() && !s.image.Digests.Agree(was, []keys.Definition{catalog.RelationDefinition(t.Database, t.Name)})
	})
}
