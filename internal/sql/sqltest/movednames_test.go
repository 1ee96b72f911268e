package sqltest

import (
	"slices"
	"sync/atomic"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// unfinalized returns a server of format 11, and what finalizes its upgrade.
func unfinalized(t *testing.T) (s editable, finalize func()) {
	var format atomic.Uint32
	format.Store(uint32(wire.Format11))
	s = newEditable(t)
	s.engine.FollowFormat(func() wire.Format { return wire.Format(format.Load()) })
	return s, func() {
		format.Store(uint32(wire.Format12))
		s.migrate()
	}
}

// placeAsLastRelease sets a role's space as a node of 0.3.0 does.
func (s editable) placeAsLastRelease(role, space string) {
	s.edit(func(c *catalog.Catalog) {
		c.Settings = slices.DeleteFunc(c.Settings, func(s catalog.Setting) bool { return s.Role == role })
		c.Settings = append(c.Settings, catalog.Setting{Role: role, Name: catalog.NameSpaceSetting, Value: space})
	})
}

func (s editable) watchRoles() {
	if err := s.engine.WatchRoles(s.t.Context(), s.db); err != nil {
		s.t.Fatal(err)
	}
}

func (s editable) stored() (c *catalog.Catalog, note string) {
	err := s.db.Peek(s.t.Context(), func(tx txn.Tx) error {
		stored, err := catalog.Read(tx)
		if err != nil {
			return err
		}
		if c, err = stored.Decode(); err != nil {
			return err
		}
		row, err := tx.Get(catalog.RoleNoteKey, txn.Unchecked)
		note = string(row)
		return err
	})
	if err != nil {
		s.t.Fatal(err)
	}
	return c, note
}

func TestMoveBeforeTheUpgradeIsFinalizedLeavesADoubt(t *testing.T) {
	inApp := "GRANT app TO gate, office;" + inSpace("fares", "app") + inSpace("rides", "worker")
	for name, move := range map[string]func(editable, *client){
		"by its setting": func(_ editable, admin *client) {
			admin.must(inSpace("fares", "gate", "office") + inSpace("rides", "gate"))
		},
		"by its groups": func(_ editable, admin *client) {
			admin.must(inApp, "REVOKE app FROM gate", "GRANT worker TO gate")
		},
		"before a schema change at an earlier release": func(s editable, admin *client) {
			admin.must(inSpace("fares", "gate", "office"), inSpace("rides", "gate"))
			s.placeAsLastRelease("worker", "other")
		},
		"at an earlier release": func(s editable, _ *client) {
			s.placeAsLastRelease("gate", "fares")
			s.placeAsLastRelease("office", "fares")
			s.watchRoles()
			s.placeAsLastRelease("gate", "rides")
		},
	} {
		for when, isLate := range map[string]bool{"asked before": false, "asked after": true} {
			t.Run(name+", "+when, func(t *testing.T) {
				s, finalize := unfinalized(t)
				admin := s.connect("tidewater", "tidewater")
				admin.must(tiedRoles, "CREATE USER rival", inSpace("rivals", "rival"))
				move(s, admin)
				if isLate {
					finalize()
				}
				areInDoubt(s.connectAs("gate", "NONE"), s.connectAs("office", "NONE"))
				s.connectAs("rival", "NONE").charges("paid0", charged)
			})
		}
	}
}

func TestTakenRoleThatGetsASpaceBeforeFormat12RemembersItsLogins(t *testing.T) {
	s, finalize := unfinalized(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(tiedRoles, "GRANT app TO gate, office; GRANT worker TO office", inSpace("fares", "app"))
	gate, worker := s.connectAs("gate", "NONE"), s.connectAs("office", "worker")
	gate.charges("paid", charged)
	admin.must(inSpace("workers", "worker"))
	worker.charges("paid", spent)
	finalize()
	worker.charges("paid", spent)
	gate.charges("new", charged)
	worker.charges("new", charged)
}

func TestFormerSpacesAreBesideTheCatalogUntilFormat12(t *testing.T) {
	s, finalize := unfinalized(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE USER gate PASSWORD 'secret'")
	s.watchRoles()
	if _, note := s.stored(); note != "" {
		t.Errorf("a cluster without spaces has the note %s", note)
	}
	admin.must(inSpace("fares", "gate"), inSpace("rides", "gate"))
	const want = `{"NextID":0,"NextOID":0,"Databases":null,"Roles":[{"OID":16384,"Name":"gate","Login":true}],` +
		`"Settings":[{"Role":"gate","Name":"tidewater.name_space","Value":"rides"}],"FormerNameSpaces":{"16384":["fares"]}}`
	if c, note := s.stored(); c.FormerNameSpaces != nil || note != want {
		t.Errorf("in format 11 the catalog has %v, and the note is %s", c.FormerNameSpaces, note)
	}
	finalize()
	s.watchRoles()
	if c, note := s.stored(); len(c.FormerNameSpaces) != 1 || note != "" {
		t.Errorf("in format 12 the catalog has %v, and the note is %s", c.FormerNameSpaces, note)
	}
}
