package plan

import (
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// RowFilter reports whether a publication sends a row.
type RowFilter func(run *exec.Run, row []types.Value) bool

// RowFilter compiles the WHERE of a publication. It depends on nothing but the row, so any later schema gives it the same meaning.
func (s *Schema) RowFilter(t *exec.Table, text string) RowFilter {
	u := unitWithRow(s, t)
	u.sameForAll = true
	e := u.storedCondition(t, 0, text, "publication WHERE expressions")
	if e.mutable || e.volatile || u.CallsFunctions() || hasEnum(e, map[*expr]bool{}) {
		refusal := pgerr.New(pgerr.NotSupported, "invalid publication WHERE expression")
		refusal.Detail = "Only columns, constants, built-in types and immutable built-in functions are allowed."
		fail.Raise(refusal)
	}
	return func(run *exec.Run, row []types.Value) bool {
		f := run.Push(&u.Layout)
		copy(f.Slots, row)
		v := e.eval(f)
		run.Pop()
		return !v.IsNull() && v.Bool()
	}
}

func hasEnum(e *expr, seen map[*expr]bool) bool {
	if e == nil || seen[e] {
		return false
	}
	seen[e] = true
	return e.typ.IsUsers() || slices.ContainsFunc(e.args, func(arg *expr) bool { return hasEnum(arg, seen) })
}

// lackOfIdentity says why subscribers could not follow one kind of write to a table, or is nil.
func (u *Unit) lackOfIdentity(t *exec.Table, event catalog.Events) *pgerr.Error {
	verb, noun := "update", "updates"
	if event == catalog.OnDelete {
		verb, noun = "delete from", "deletes"
	}
	for _, o := range t.Replication.Outlets {
		e := pgerr.New("42P10", "cannot %s table %q", verb, t.Name)
		switch identity := t.IdentityColumns(); {
		case o.Actions&event&(catalog.OnUpdate|catalog.OnDelete) == 0:
			continue
		case o.Filter != "" && !includesAll(identity, unitWithRow(u.schema, t).CheckColumns(t, o.Filter)):
			e.Detail = "Column used in the publication WHERE expression is not part of the replica identity."
		case len(o.Columns) > 0 && (t.Replication.Identity == catalog.ByWholeRow || !includesAll(o.Columns, identity)):
			e.Detail = "Column list used by the publication does not cover the replica identity."
		case len(identity) == 0:
			e = pgerr.New("55000", "cannot %s table %q because it does not have a replica identity and publishes %s", verb, t.Name, noun)
			e.Hint = "Give it a primary key, or set REPLICA IDENTITY using ALTER TABLE."
		default:
			continue
		}
		return e
	}
	return nil
}

func includesAll(set, wanted []int) bool {
	return !slices.ContainsFunc(wanted, func(ordinal int) bool { return !slices.Contains(set, ordinal) })
}
