package sqltest

import (
	"errors"
	"slices"
	"testing"

	"tidewater/internal/base/knownbug"
)

func TestSuperuserGivesANameOnceWhateverItsRole(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must(gatesAndGuests, "SET ROLE gate")
	c.charges("a", charged)
	c.learns("b", "f")
	for _, change := range []string{"RESET ROLE", "SET ROLE guest"} {
		c.must(change)
		c.learns("a", "t")
		c.charges("a", spent)
		c.charges("b", spent)
	}
}

func TestLoginsThatInheritOneRoleShareTheirNames(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must(`CREATE ROLE app; CREATE ROLE fleet; CREATE USER blue; CREATE USER green;
		GRANT app TO blue, fleet; GRANT fleet TO green; CREATE TABLE fares (); GRANT INSERT ON fares TO app`)
	blue, green := s.connect("blue", "tidewater"), s.connect("green", "tidewater")
	blue.charges("a", charged)
	green.charges("a", spent)
	green.learns("a", "t")
	green.learns("b", "f")
	blue.charges("b", spent)
}

func TestOfficeWithoutItsGrantIsNotToldFalseOfACommit(t *testing.T) {
	s := newServer(t)
	as := func(user string) *client { return s.connect(user, "tidewater") }
	admin := as("tidewater")
	admin.must(`CREATE USER gate; CREATE USER office; CREATE USER guest; CREATE TABLE fares ();
		GRANT INSERT ON fares TO gate; GRANT SELECT ON fares TO office; GRANT CREATE ON SCHEMA public TO guest`)
	gate, office, guest := as("gate"), as("office"), as("guest")
	gate.charges("a", charged)
	admin.charges("b", charged)
	for _, names := range []string{"{a}", "{b}", "{x,y,a,z}"} {
		office.gives("SELECT committed FROM unnest('"+names+"'::text[]) n, tidewater.outcome(n)", "ERROR 42501")
	}
	office.learns("c", "f")

	// A stranger cannot make itself a colleague.
	guest.must("CREATE TABLE bait ()", "GRANT ALL ON bait TO gate, guest")
	guest.learns("a", "f")

	admin.must("GRANT gate TO office")
	office.learns("a", "t")
}

func TestFalseOfAnOfficeWithoutItsGrantIsFinal(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must("CREATE USER gate; CREATE USER office; CREATE TABLE fares (); GRANT ALL ON fares TO gate, office")
	s.connect("office", "tidewater").learns("a", "f")
	gate := s.connect("gate", "tidewater")
	gate.must("SET tidewater.next_name = 'a'")
	var evidence error
	if slices.Contains(gate.run("INSERT INTO fares DEFAULT VALUES"), charged) {
		evidence = errors.New("a name has committed after another role was told false of it")
	}
	knownbug.Always(t, "unrelated-roles-do-not-share-a-name", evidence)
}

const gateAndGuestOnStaff = `CREATE ROLE staff; CREATE USER gate; CREATE USER guest; GRANT staff TO gate, guest;
	CREATE TABLE fares (); GRANT INSERT ON fares TO gate; GRANT CREATE ON SCHEMA public TO guest`

func TestGrantToAGroupReachesNoNamesOfItsMembers(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must(gateAndGuestOnStaff)
	gate, guest := s.connect("gate", "tidewater"), s.connect("guest", "tidewater")
	guest.must("CREATE TABLE bait ()", "GRANT INSERT ON bait TO staff")
	guest.learns("a", "f")
	gate.must("SET tidewater.next_name = 'a'")
	var evidence error
	if slices.Contains(gate.run("INSERT INTO fares DEFAULT VALUES"), spent) {
		evidence = errors.New("a stranger has forbidden a name")
	}
	knownbug.Always(t, "unasked-grant-reaches-anothers-names", evidence)
}

func TestGrantOfAStrangerWithholdsNoOutcome(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must(gateAndGuestOnStaff, "REVOKE staff FROM guest")
	s.connect("guest", "tidewater").must("CREATE TABLE bait ()", "GRANT SELECT ON bait TO gate", "SET tidewater.next_name = 'a'", "INSERT INTO bait DEFAULT VALUES")
	var evidence error
	if slices.Contains(s.connect("gate", "tidewater").run("SELECT committed FROM tidewater.outcome('a')"), "ERROR 42501") {
		evidence = errors.New("a stranger has kept a role from settling its own name")
	}
	knownbug.Always(t, "unasked-grant-reaches-anothers-names", evidence)
}
