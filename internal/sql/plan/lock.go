package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
)

// lockTarget is a relation that LOCK names, or that one of its views reads.
type lockTarget struct {
	catalog.Object
	// owner is that of the view, if it is the owner's privileges that count.
	owner exec.Actor
	// only says that a partitioned table is locked without its partitions, and implied that this is one of those, which needs no privilege.
	only, implied bool
	// hasPartitions says that it is a partitioned table, which is locked with those.
	hasPartitions bool
}

// lockTables compiles LOCK. Its locks exclude writers and other LOCK statements. ACCESS SHARE, which is what any query
// would take, excludes nothing.
func (u *Unit) lockTables(n *pg.LockStmt) exec.Step {
	mode, anyOf := advisory.Mode(n.Mode), []catalog.Privileges{catalog.Update, catalog.Delete, catalog.Truncate}
	switch mode {
	case advisory.AccessShare:
		anyOf = []catalog.Privileges{catalog.Select}
	case advisory.RowExclusive:
		anyOf = append(anyOf, catalog.Insert)
	}
	var tables []lockTarget
	for _, node := range n.Relations {
		name := node.GetRangeVar()
		in, found := u.Locate(name)
		if found && catalog.IsSystemSchema(in.Schema) {
			continue
		}
		o, found := u.schema.Catalog.Relation(in, name.Relname)
		if !found || u.findSequence(name) != nil {
			u.Table(name) // which says what is wrong
		} else if o.Kind == catalog.MaterializedKind {
			fail.With("42809", "cannot lock %s", o)
		}
		tables = u.appendLockTargets(tables, lockTarget{Object: o, only: !name.Inh})
	}
	listed := map[uint32]bool{}
	for _, t := range tables {
		listed[t.OID] = true
	}
	if mode != advisory.AccessShare {
		u.Writes, u.Locks, u.Local = true, true, true
	}
	return func(f *exec.Frame) bool {
		for _, t := range tables {
			if t.authorize(f, anyOf); mode == advisory.AccessShare {
				continue
			}
			lock := func(oid uint32) {
				claim := advisory.Claim{Name: advisory.Name{Space: advisory.Relation, ID: int64(oid)}, Mode: mode}
				if !f.Lock(claim, exec.ForTransaction, !n.Nowait) {
					fail.With(pgerr.LockNotAvailable, "could not obtain lock on relation %q", t.Name)
				}
			}
			if lock(t.OID); !t.hasPartitions {
				continue
			}
			// A snapshot that could not move may lack some, whose writers must wait too.
			for _, oid := range fail.Must(f.Env.NewestPartitions(t.OID)) {
				if !listed[oid] {
					lock(oid)
				}
			}
		}
		return true
	}
}

// appendLockTargets appends a relation, and all that it reads if it is a view.
func (u *Unit) appendLockTargets(list []lockTarget, t lockTarget) []lockTarget {
	if slices.ContainsFunc(list, func(had lockTarget) bool {
		return had.OID == t.OID && had.owner.User == t.owner.User && had.only == t.only && !had.implied
	}) {
		return list
	}
	u.relyOnRelation(*t.In, t.Name)
	list = append(list, t)
	if table := u.noteTable(u.schema.tables[qualified{*t.In, t.Name}]); table != nil && !t.only {
		list[len(list)-1].hasPartitions = table.Partitioning != nil
		for _, partition := range u.schema.Catalog.PartitionsOf(table.Table) {
			list = append(list, lockTarget{Object: partition.Object(), implied: true})
		}
	}
	v := u.schema.Catalog.View(*t.In, t.Name)
	if v == nil {
		return list
	}
	var owner exec.Actor
	if !v.SecurityInvoker {
		owner = u.schema.Actor(v.Owner)
	}
	for _, used := range v.Uses {
		if table := u.schema.Catalog.TableByOID(used.OID); table != nil && table.Materialized == nil {
			list = u.appendLockTargets(list, lockTarget{Object: table.Object(), owner: owner})
		} else if view := catalog.Find(u.schema.Catalog.Views, func(v *catalog.View) bool { return v.OID == used.OID }); view != nil {
			list = u.appendLockTargets(list, lockTarget{Object: view.Object(), owner: owner})
		}
	}
	return list
}

func (t lockTarget) authorize(f *exec.Frame, anyOf []catalog.Privileges) {
	if t.implied {
		return
	}
	if t.owner.User == "" {
		f.RequireAny(t.Object, anyOf...)
		return
	}
	if !slices.ContainsFunc(anyOf, func(p catalog.Privileges) bool {
		return f.Catalog.AllowsOn(t.owner.Role, p, t.Object) && !f.RevokedFrom(t.owner.User, p, t.Object)
	}) {
		fail.With(InsufficientPrivilege, "permission denied for %s", t.Object)
	}
}

func (u *Unit) notify(n *pg.NotifyStmt) exec.Step {
	u.Writes = true
	return func(f *exec.Frame) bool {
		f.Notify(n.Conditionname, n.Payload)
		return true
	}
}
