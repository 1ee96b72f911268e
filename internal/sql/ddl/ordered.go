package ddl

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
)

// orderIfNamesChange has the transaction log its further events in order, once a name, a filter or a list of columns no longer means what it did to the changes
// that it has made for subscribers. See keys.Event.
func (c *Change) orderIfNamesChange() {
	if len(c.before.Catalog.Publications) == 0 || c.Catalog.Format < wire.Format10 || c.run.Pending().Sending != exec.Net {
		return
	}
	after := map[uint32]*catalog.Table{}
	for _, t := range c.Catalog.Tables {
		after[t.OID] = t
	}
	for _, old := range c.before.Catalog.Tables {
		t := after[old.OID]
		keepsName := t != nil && nameOf(t) == nameOf(old)
		if keepsName {
			delete(after, old.OID)
		}
		switch {
		case !old.Published():
		case t != nil && !(t.KeepsColumnsOf(old) && t.KeepsSelectionsOf(old)) && c.hasChangesOf(old):
			c.run.BeginEvents(old.ID, nil)
			return
		case keepsName && t.KeepsRootsOf(old), !c.mayHaveChanged(old):
		case t == nil:
			pending := c.run.Pending()
			pending.Vacated = &exec.List[exec.TableName]{Head: nameOf(old), Tail: pending.Vacated}
			c.run.SetPending(pending, 2*maxName)
		default:
			c.run.BeginEvents(old.ID, nil)
			return
		}
	}
	for _, t := range c.Catalog.Tables {
		for vacated := c.run.Pending().Vacated; vacated != nil && after[t.OID] != nil; vacated = vacated.Tail {
			if vacated.Head == nameOf(t) {
				c.run.BeginEvents(t.ID, nil)
				return
			}
		}
	}
}

func nameOf(t *catalog.Table) exec.TableName {
	return exec.TableName{Namespace: t.Namespace, Name: t.Name}
}

// mayHaveChanged reports whether the transaction has written a table or one of its partitions, or has given it an id, as by emptying it.
func (c *Change) mayHaveChanged(t *catalog.Table) bool {
	return t.ID.Family() >= c.run.Pending().Committed.NextID || c.hasChangesOf(t) ||
		slices.ContainsFunc(c.before.Catalog.PartitionsOf(t), c.mayHaveChanged)
}
