package e2e

import (
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

func TestNameOfADroppedLoginIsNotTakenForFree(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	admin := connect(t, l, "east")
	admin.must("CREATE TABLE fares (request text); GRANT ALL ON fares TO PUBLIC; CREATE USER old_gate; CREATE USER tenant")
	charge := func(c client, name string) string {
		c.must("SET tidewater.next_name = '%s'", name)
		return c.answer("INSERT INTO fares VALUES ('%s')", name)
	}
	const charged, denied, asked = "INSERT 0 1", "ERROR 42501", "SELECT committed FROM tidewater.outcome('%s')"
	expect := func(what, got, want string) {
		t.Helper()
		if got != want {
			t.Errorf("%s gets %q, want %q", what, got, want)
		}
	}
	old := connectAs(t, l, "east", "old_gate")
	expect("the first request", charge(old, "a"), charged)
	expect("the second", charge(old, "b"), charged)
	expect("a stranger's", charge(connectAs(t, l, "east", "tenant"), "c"), charged)
	admin.must("DROP USER old_gate; CREATE USER gate; ALTER ROLE gate SET tidewater.name_space = fares")

	gate := connectAs(t, l, "east", "gate")
	expect("the question", gate.answer(asked, "a"), denied)
	for range 2 { // The first refusal must not settle the name as one that has failed.
		expect("a copy", charge(gate, "b"), "ERROR 23505")
	}
	expect("the question after that", gate.answer(asked, "b"), denied)
	expect("the text of a stranger that is still there", charge(gate, "c"), charged)
	admin.expect("t", asked, "a")
	admin.expect("4", "SELECT count(*) FROM fares")
}
