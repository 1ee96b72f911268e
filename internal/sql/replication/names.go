package replication

import (
	"maps"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/changefeed"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// names tells what the publications that a reader asks for were called at each commit, as that commit's tables know them.
//
// A name means the publication that had it then, or else the next to get it, if that existed under another. Otherwise
// nothing says which of the commit's changes the reader wants, and it is refused.
type names struct {
	asked []string
	// called has the names of all the database's publications by their OIDs, and coming the later changes of that, in order.
	called map[uint32]string
	coming []renaming
	// meant has those of called that are asked for. missing is a name that means none, or "".
	meant   publications
	missing string
}

// publications has the names of some, by their OIDs.
type publications map[uint32]string

func (p publications) have(o catalog.Outlet) bool {
	if o.OID != 0 {
		return p[o.OID] != ""
	}
	return slices.Contains(slices.Collect(maps.Values(p)), o.Publication)
}

// renaming gives a publication a name, which is "" if it is dropped.
type renaming struct {
	at          clock.Timestamp
	publication uint32
	name        string
}

// namesAt returns them as of a timestamp. c is the catalog of the run's snapshot.
func namesAt(run *exec.Run, c *catalog.Catalog, database uint32, asked []string, ts clock.Timestamp) *names {
	n := &names{asked: asked, called: c.PublicationNames(database)}
	count := catalog.CountFormerNames(database, func(key keys.Key) bool { return run.Get(key, txn.Plain) != nil })
	for i := count - 1; i >= 0; i-- {
		key := catalog.FormerNameKey(database, i)
		at := changefeed.WrittenAt(run, key)
		if run.Tick(); at <= ts {
			break
		}
		former := catalog.DecodeFormerName(run.Get(key, txn.Plain))
		n.coming = append(n.coming, renaming{at, former.Publication, n.called[former.Publication]})
		n.called[former.Publication] = former.Name
	}
	slices.Reverse(n.coming)
	n.resolve()
	return n
}

// advance moves on to a commit, and reports whether any name has changed.
func (n *names) advance(to clock.Timestamp) (changed bool) {
	for ; len(n.coming) > 0 && n.coming[0].at <= to; n.coming = n.coming[1:] {
		n.called[n.coming[0].publication], changed = n.coming[0].name, true
	}
	if changed {
		n.resolve()
	}
	return changed
}

func (n *names) resolve() {
	n.meant, n.missing = publications{}, ""
	inUse := map[string]uint32{}
	for oid, name := range n.called {
		inUse[name] = oid
	}
	for _, name := range n.asked {
		oid, isInUse := inUse[name]
		switch next := slices.IndexFunc(n.coming, func(r renaming) bool { return r.name == name }); {
		case isInUse:
			n.meant[oid] = name
		case next >= 0 && n.called[n.coming[next].publication] != "":
			n.meant[n.coming[next].publication] = n.called[n.coming[next].publication]
		default:
			n.missing = name
		}
	}
}

// requireAll returns meant, unless a name means nothing.
func (n *names) requireAll() publications {
	if n.missing != "" || slices.Contains(n.asked, "") {
		fail.With(undefinedObject, "publication %q does not exist", n.missing)
	}
	return n.meant
}
