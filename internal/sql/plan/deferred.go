package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// Settle runs what the transaction has deferred, in order: all of it, or what is now immediate. The
// statements that deferred it have relied on the definitions. Triggers that are not volatile all read as of one snapshot.
func (s *Schema) Settle(run *exec.Run, asOf exec.Snapshot, all bool) {
	f := run.Push(&exec.Layout{})
	f.BeginStatement()
	host, caller := HostOf(f), NewUnit(s)
	var recompiled map[uint32]exec.Deferred
	for again := true; again; {
		again = false
		pending := run.Pending()
		checks, passed := pending.Checks.Reversed(), pending.Passed.Reversed()
		pending.Checks, pending.Passed = nil, nil
		run.SetPending(pending, 0)
		for i := 0; i < len(passed) && !all; i++ {
			run.Pass(passed[i])
		}
		host.Latest(caller).whileHolding(host, checks, func(d exec.Deferred) {
			run.Tick()
			// A trigger may have changed the schema.
			if now := host.Latest(caller); recompiled == nil || now.Catalog != s.Catalog {
				s, recompiled = now, map[uint32]exec.Deferred{}
			}
			// SET CONSTRAINTS may come from a SECURITY DEFINER function, which must not go by its caller's search path.
			otherPath := !all && d.Viewpoint != "" && d.Viewpoint != s.Viewpoint
			if otherPath {
				run.RelyOnCatalog()
			}
			if d.Catalog != s.Catalog || otherPath {
				now, known := recompiled[d.Constraint]
				if !known {
					now = s.deferrable(d)
					recompiled[d.Constraint] = now
				}
				d.Settle, d.Deferral, d.Viewpoint, d.Stable = now.Settle, now.Deferral, now.Viewpoint, now.Stable
			}
			switch {
			case d.Settle == nil: // The constraint has been dropped.
			case !all && run.Defers(d.Constraint, d.Deferral):
				run.Defer(d)
			case d.Stable:
				pinned := run.Push(&exec.Layout{})
				pinned.Pin(asOf)
				d.Settle(pinned, d)
				run.Pop()
				again = all
			default:
				d.Settle(f, d)
				again = all // A trigger may have deferred more.
			}
		})
	}
	run.Pop()
}

// whileHolding visits checks that are no longer in Pending, and keeps their tables from being altered meanwhile.
func (s *Schema) whileHolding(host Host, checks []exec.Deferred, visit func(exec.Deferred)) {
	held, seen := NewUnit(s), map[uint32]bool{}
	for _, d := range checks {
		for _, oid := range d.Tables {
			if !seen[oid] && s.Catalog.TableByOID(oid) != nil {
				held.tableByOID(oid)
			}
			seen[oid] = true
		}
	}
	defer host.Enter(held)()
	for _, d := range checks {
		visit(d)
	}
}

// deferrable compiles anew the constraint of what was deferred in another schema.
func (s *Schema) deferrable(old exec.Deferred) exec.Deferred {
	if s.Catalog.TableByOID(old.Tables[0]) == nil {
		return exec.Deferred{}
	}
	u := NewUnit(s)
	t := u.tableByOID(old.Tables[0])
	if def := catalog.Find(t.ForeignKeys, func(k *catalog.ForeignKey) bool { return k.OID == old.Constraint }); def != nil {
		return u.foreignKey(t.Table, def).deferrable()
	}
	if index := t.IndexByOID(old.Constraint); index != nil {
		x, _ := u.indexWriter(t, index, 0, 0)
		return deferrableUnique(x)
	}
	if def := catalog.Find(t.Triggers, func(g *catalog.Trigger) bool { return g.OID == old.Constraint }); def != nil {
		return u.trigger(t, def).deferrable()
	}
	return exec.Deferred{}
}

// nowOrLater returns the reaction that settles a constraint at once, unless it is deferred. harmless, if
// not nil, finds the values for which it need not be settled at all.
func nowOrLater(constraint exec.Deferred, harmless func(f *exec.Frame, values []types.Value) bool) exec.Reaction {
	return func(f *exec.Frame, values []types.Value) {
		d := constraint
		switch d.Values = values; {
		case !f.Defers(d.Constraint, d.Deferral):
			d.Settle(f, d)
		case harmless == nil || !harmless(f, values):
			f.Defer(d)
		}
	}
}

func deferrableUnique(x *exec.IndexWriter) exec.Deferred {
	return exec.Deferred{Constraint: x.Index.OID, Deferral: x.Index.Deferral, Tables: [2]uint32{x.Table.OID}, Settle: func(f *exec.Frame, d exec.Deferred) {
		if x.Duplicated(f, d.Values) {
			x.Refuse(f, d.Values)
		}
	}}
}

func (u *Unit) setConstraints(n *pg.ConstraintsSetStmt) exec.Step {
	u.Locks = u.Locks || !n.Deferred // The triggers that it fires may.
	oids := []uint32{0}
	if len(n.Constraints) > 0 {
		oids, u.ReadsCatalog = nil, true
	}
	for _, name := range n.Constraints {
		oids = append(oids, u.deferrablesNamed(name.GetRangeVar(), n.Deferred)...)
	}
	return func(f *exec.Frame) bool {
		pending := f.Pending()
		if slices.Contains(oids, 0) {
			pending.Modes = nil
		}
		for _, oid := range oids {
			pending.Modes = &exec.List[exec.Mode]{Head: exec.Mode{Constraint: oid, Deferred: n.Deferred}, Tail: pending.Modes}
		}
		f.SetPending(pending, len(oids)*types.Null.Size())
		if !n.Deferred {
			HostOf(f).Current(u).Settle(f.Run, f.Now(), false)
		}
		return true
	}
}

// deferrablesNamed returns the OIDs of the constraints of a name, in the first schema that has any.
func (u *Unit) deferrablesNamed(name *pg.RangeVar, toDefer bool) (oids []uint32) {
	for _, in := range u.Path(name.Schemaname) {
		found := false
		for _, t := range u.schema.Catalog.Tables {
			oid, deferral, ok := t.Constraint(name.Relname)
			if !ok || t.Namespace != in {
				continue
			}
			if found = true; deferral != catalog.NotDeferrable {
				oids = append(oids, oid)
				for _, partition := range u.schema.Catalog.PartitionsOf(t) {
					oids = append(oids, cmp.Or(partition.Heir(oid), oid))
				}
			} else if toDefer {
				fail.With("42809", "constraint %q is not deferrable", name.Relname)
			}
		}
		if found {
			return oids
		}
	}
	fail.With("42704", "constraint %q does not exist", name.Relname)
	return nil
}
