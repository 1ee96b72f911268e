package engine

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
)

// A loader is a transaction that begins with TRUNCATE ONLY of an empty table, as each job of pg_restore does. In PostgreSQL that
// lock keeps schema changes waiting, and so pg_restore retries nothing. Here a loader holds a lock on each definition that
// its table needs, and a change of one by the same user waits for it. The locks only schedule: the check of definitions still decides what commits.

// lockedAmong returns those of some definitions that loaders lock one by one. Their order is the one in which all take the locks.
func lockedAmong(scope Scope, definitions []keys.Definition) []keys.Definition {
	temporary := catalog.TempDefinition(scope.Temp)
	return slices.DeleteFunc(slices.Clone(definitions), func(d keys.Definition) bool { return d == catalog.Global || d == temporary })
}

// LoadAfter returns the COPY that follows a statement if that begins a loader, or else nil.
func LoadAfter(source *parse.Statement) *Query {
	n := source.Node.GetTruncateStmt()
	if len(n.GetRelations()) != 1 || n.Relations[0].GetRangeVar().Inh {
		return nil
	}
	load := &pg.CopyStmt{Relation: n.Relations[0].GetRangeVar(), IsFrom: true}
	return NewQuery(&parse.Statement{Author: source.Author, Node: &pg.Node{Node: &pg.Node_CopyStmt{CopyStmt: load}}}, nil)
}

// LoadClaims returns what a user's loader should hold before it takes its snapshot, given the plan of its COPY. The lock
// of Global stands for the whole catalog, on which a column of regclass relies.
func (p *Plan) LoadClaims(user uint32, scope Scope) (claims []advisory.Claim) {
	needed := []keys.Definition{catalog.Global}
	if p.definitions != nil {
		needed = lockedAmong(scope, p.checked)
	}
	for _, d := range needed {
		claims = append(claims, advisory.Claim{Name: advisory.OfDefinition(user, d), Mode: advisory.Share})
	}
	return claims
}

// awaitLoaders comes before the transaction's schema is replaced by another.
func (x *Executor) awaitLoaders(next *catalog.Image) {
	env := x.run.Env
	changed := x.schema.image.Digests.Changed(next.Digests)
	locked := lockedAmong(env.Scope(), changed)
	if !slices.Contains(changed, catalog.TempDefinition(env.Scope().Temp)) { // Work with temporary tables must not stand still.
		locked = append(locked, catalog.Global)
	}
	locks := make([]advisory.Name, len(locked))
	for i, d := range locked {
		locks[i] = advisory.OfDefinition(env.UserOID(), d)
	}
	fail.If(env.AwaitLoaders(locks))
}

// ChangedTablesOf reports whether a lasting table has been made or changed since an earlier catalog.
func (s *Schema) ChangedTablesOf(earlier *catalog.Catalog) bool {
	was := s.image.Next(earlier).Digests
	return slices.ContainsFunc(s.Catalog.Tables, func(t *catalog.Table) bool {
		return !t.Temporary() && !s.image.Digests.Agree(was, []keys.Definition{catalog.RelationName(t.Name).Anywhere(t.Database)})
	})
}
