package sqltest

import (
	"fmt"
	"testing"

	"tidewater/internal/base/wire"
)

const tiedRoles = `CREATE USER gate; CREATE USER office; CREATE ROLE app; CREATE ROLE worker; CREATE TABLE fares (); GRANT INSERT ON fares TO PUBLIC;`

func (s server) connectAs(login, role string) *client {
	c := s.connect(login, "tidewater")
	c.must("SET ROLE " + role)
	return c
}

// areInDoubt wants each of two callers to be stopped by the other's commit and by its false, and to be told neither true nor false of the commit.
func areInDoubt(a, b *client) {
	for i, pair := range [][2]*client{{a, b}, {b, a}} {
		first, second, paid, late := pair[0], pair[1], fmt.Sprint("paid", i), fmt.Sprint("late", i)
		first.charges(paid, charged)
		second.isDenied(paid)
		second.charges(paid, spent)
		first.learns(late, "f")
		second.charges(late, spent)
	}
}

func TestCallersThatAreTiedAcrossSpacesAreInDoubt(t *testing.T) {
	apart := inSpace("web", "gate") + inSpace("batch", "office")
	for name, c := range map[string]struct{ setUp, gateTakes, officeTakes string }{
		"both take one role":            {"GRANT worker TO gate, office;" + apart, "worker", "worker"},
		"one inherits a taken login":    {"ALTER ROLE worker LOGIN; GRANT worker TO gate, office;" + apart, "worker", "NONE"},
		"one takes a role with a space": {"GRANT worker TO office;" + inSpace("fares", "gate", "office") + inSpace("reports", "worker"), "NONE", "worker"},
	} {
		for _, format := range []wire.Format{wire.Format11, wire.Format12} {
			t.Run(fmt.Sprint(name, " in ", format), func(t *testing.T) {
				s, _ := serverUpgrading(t, format, format)
				s.connect("tidewater", "tidewater").must(tiedRoles + c.setUp)
				areInDoubt(s.connectAs("gate", c.gateTakes), s.connectAs("office", c.officeTakes))
			})
		}
	}
}

func TestFalseUnderARoleBindsThoughTheSpaceHasSaidItBefore(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must(tiedRoles, "GRANT worker TO gate, office", inSpace("web", "gate"), inSpace("batch", "office"))
	s.connectAs("office", "NONE").learns("a", "f")
	s.connectAs("office", "worker").learns("a", "f")
	s.connectAs("gate", "worker").charges("a", spent)
}

func TestQuestionUnderARoleIsAlsoForTheSpacesOfItsLoginsGroups(t *testing.T) {
	for _, format := range []wire.Format{wire.Format11, wire.Format12} {
		for _, gateTakes := range []string{"NONE", "app"} {
			t.Run(fmt.Sprint(gateTakes, " in ", format), func(t *testing.T) {
				s, _ := serverUpgrading(t, format, format)
				admin := s.connect("tidewater", "tidewater")
				admin.must(tiedRoles, "CREATE USER rival", inSpace("rivals", "rival"), inSpace("reports", "worker"), "GRANT app TO gate")
				gate, rival := s.connectAs("gate", gateTakes), s.connectAs("rival", "NONE")
				gate.charges("early", charged)
				admin.must(inSpace("fares", "app"), "GRANT app, worker TO office")
				office := s.connectAs("office", "worker")
				gate.charges("paid", charged)
				office.isDenied("early")
				office.isDenied("paid")
				office.learns("late", "f")
				gate.charges("late", spent)
				gate.learns("late", "f")

				// Its requests stay in the role's space, and so do its declines.
				office.charges("paid", charged)
				office.learns("paid", "t")
				for _, name := range []string{"declined", "asked"} {
					office.must("SET tidewater.next_name = " + name)
					office.gives("SELECT 1 / count(*) FROM generate_series(1, 0)", "ERROR 22012")
				}
				gate.charges("declined", charged)
				office.learns("asked", "f")
				gate.charges("asked", spent)

				rival.charges("late", charged)
				rival.charges("theirs", charged)
				office.learns("theirs", "f")
			})
		}
	}
}

func TestFalseUnderARoleOutlastsItsLogin(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(tiedRoles, inSpace("fares", "app"), inSpace("reports", "worker"), "GRANT app TO gate; GRANT app, worker TO office")
	s.connectAs("office", "worker").learns("a", "f")
	for _, change := range []string{"REVOKE app FROM office", "DROP USER office"} {
		admin.must(change)
		s.connectAs("gate", "NONE").charges("a", spent)
	}
}

func TestPoolWithASpaceOfItsOwnKeepsItsTenantsApart(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must(tiedRoles, "GRANT app, worker TO gate", inSpace("pool", "gate"), inSpace("shop", "app"), inSpace("cafe", "worker"))
	shop, cafe := s.connectAs("gate", "app"), s.connectAs("gate", "worker")
	shop.charges("a", charged)
	cafe.charges("a", charged)
	shop.learns("b", "f")
	cafe.charges("b", charged)
	shop.learns("b", "f")
}

func TestTakenRoleThatGetsASpaceRemembersItsLogins(t *testing.T) {
	for _, setUp := range []string{inSpace("fares", "gate", "office"), "GRANT app TO gate, office;" + inSpace("fares", "app")} {
		for _, from := range []wire.Format{wire.Format11, wire.Format12} {
			t.Run(fmt.Sprint(setUp, " from ", from), func(t *testing.T) {
				s, finalize := serverUpgrading(t, from, wire.Format12)
				admin := s.connect("tidewater", "tidewater")
				admin.must(tiedRoles, "GRANT worker TO office", setUp)
				gate, worker := s.connectAs("gate", "NONE"), s.connectAs("office", "worker")
				gate.charges("paid", charged)
				gate.learns("late", "f")
				worker.learns("paid", "t")
				finalize()
				admin.must(inSpace("workers", "worker"))
				worker.isDenied("paid")
				worker.charges("paid", spent)
				worker.charges("late", spent)
			})
		}
	}
}

func TestNewTenantOfAPoolMeetsNoNamesOfTheOthers(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(tiedRoles, "GRANT app, office TO gate", inSpace("shop", "app"), inSpace("cafe", "office"))
	s.connectAs("gate", "app").charges("a", charged)
	admin.must("GRANT worker TO gate", inSpace("bar", "worker"))
	s.connectAs("gate", "worker").charges("a", charged)
}

func TestRoleThatHasLeftItsSpaceNamesInNone(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must(tiedRoles, "CREATE USER buses", inSpace("buses", "buses", "gate"), inSpace("fares", "office"),
		"ALTER ROLE gate RESET tidewater.name_space")
	s.connectAs("gate", "NONE").charges("a", charged)
	s.connectAs("buses", "NONE").isDenied("a")
	s.connectAs("office", "NONE").isDenied("a")
}

func TestNewMemberMeetsTheNamesOfItsGroupsFormerSpace(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(tiedRoles, "GRANT app TO gate", inSpace("fares", "app"))
	s.connectAs("gate", "NONE").charges("a", charged)
	admin.must("DROP USER gate", inSpace("rides", "app"))
	office := s.connectAs("office", "NONE")
	for _, change := range []string{"GRANT app TO office", "REVOKE app FROM office;" + inSpace("rides", "office")} {
		admin.must(change)
		office.isDenied("a")
		office.charges("a", spent)
	}
}

func TestNewLoginMeetsTheNamesThatADroppedOneGaveBeforeARenaming(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(tiedRoles, inSpace("fares", "gate", "office"))
	s.connectAs("gate", "NONE").charges("a", charged)
	admin.must("DROP USER gate", inSpace("rides", "office"), "CREATE USER green", "CREATE USER rival", inSpace("rides", "green"), inSpace("rivals", "rival"))
	green := s.connectAs("green", "NONE")
	green.isDenied("a")
	green.charges("a", spent)
	s.connectAs("rival", "NONE").charges("a", charged)
}

func TestDefinerKeepsTheDoubtsOfItsCaller(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(tiedRoles, "CREATE USER rival", inSpace("fares", "gate", "office"), inSpace("tools", "app"), inSpace("rivals", "rival"),
		"CREATE FUNCTION paid(n text) RETURNS bool SECURITY DEFINER LANGUAGE sql AS 'SELECT committed FROM tidewater.outcome(n)'",
		"ALTER FUNCTION paid OWNER TO app")
	gate, office := s.connectAs("gate", "NONE"), s.connectAs("office", "NONE")
	gate.charges("a", charged)
	s.connectAs("rival", "NONE").charges("theirs", charged)
	admin.must("ALTER ROLE office RESET tidewater.name_space")
	office.gives("SELECT paid('a')", denied)
	office.gives("SELECT paid('theirs')", "| f |")
	office.gives("SELECT paid('late')", "| f |")
	gate.charges("late", spent)
}
