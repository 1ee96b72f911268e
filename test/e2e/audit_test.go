package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	auditlog "tidewater/internal/base/audit"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

// audited returns the whole lines of all nodes' files.
func audited(t *testing.T, l *lab.Lab, stream auditlog.Stream) (events []auditlog.Event) {
	for _, node := range l.Nodes {
		text, _ := os.ReadFile(filepath.Join(node.Data, "audit", stream.String()+".log")) // There is none before the first event.
		if bytes.Contains(text, []byte("secret")) {
			t.Errorf("a password is in:\n%s", text)
		}
		for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
			events = append(events, auditlog.Event{})
			check(t, json.Unmarshal(line, &events[len(events)-1]))
		}
	}
	return events
}

func testAuditOfChanges(t *testing.T, l *lab.Lab) {
	c, other := connect(t, l, "west"), connect(t, l, "east")
	c.must("CREATE FUNCTION make(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'CREATE TABLE ' || name || ' ()'; END $$")
	c.must("SELECT make('seen_function')")
	c.must("BEGIN; CREATE TABLE seen_not ()")
	c.must("ROLLBACK")
	c.expect("ERROR 22012", "CREATE TABLE seen_not (); SELECT 1 / 0")
	c.must("BEGIN; CREATE TABLE seen_block (); SAVEPOINT s; CREATE TABLE seen_not ()")
	c.must("ROLLBACK TO s; COMMIT")
	c.must("DO $$ BEGIN CREATE ROLE seen_role PASSWORD 'secret'; BEGIN CREATE TABLE seen_not (); RAISE 'no'; EXCEPTION WHEN others THEN END; END $$")
	c.must("BEGIN; CREATE TABLE seen_not (); UPDATE counters SET n = 1")
	other.must("UPDATE counters SET n = 2")
	c.expect("ERROR 40001", "COMMIT")
	c.must("CREATE INDEX CONCURRENTLY seen_online ON large (tag)")
	want := []string{"CREATE INDEX CONCURRENTLY seen_online ON large (tag)", "CREATE ROLE seen_role PASSWORD '...'", "CREATE TABLE seen_block ()", "CREATE TABLE seen_function ()"}
	const racing = 12 // They conflict, and so are run again beside the adjudicator.
	together(t, racing, func(t *testing.T, i int) { connect(t, l, site(i)).must("CREATE TABLE seen_%d ()", i) })
	for i := range racing {
		want = append(want, fmt.Sprintf("CREATE TABLE seen_%d ()", i))
	}
	var got []string
	for _, e := range audited(t, l, auditlog.Changes) {
		if strings.Contains(e.Statement, "seen_") {
			if got = append(got, e.Statement); e.Kind != "change" || e.Commit == 0 || e.User == "" || e.Role != e.User || !strings.HasPrefix(e.Statement, e.Command+" ") {
				t.Errorf("an event is %+v", e)
			}
		}
	}
	slices.Sort(want)
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("the changes are %q, want %q", got, want)
	}
}

func testAuditOfAccess(t *testing.T, l *lab.Lab) {
	connectAs(t, l, "east", "bob").expect("ERROR 42501", "TABLE counters")
	config, err := pgx.ParseConfig(l.Nodes[0].SQL)
	check(t, err)
	config.User, config.Database = "secret", "nowhere"
	if _, err := pgx.ConnectConfig(t.Context(), config); err == nil {
		t.Fatal("a client got into a database that does not exist")
	}
	path := filepath.Join(t.TempDir(), "backup")
	for _, args := range [][]string{{"backup", path}, {"restore", path, "--table", "counters", "--as", "brought_back"}} {
		if out, err := exec.CommandContext(t.Context(), labtest.Binary, append(args, "--url", l.Nodes[0].HTTP)...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", args[0], err, out)
		}
	}
	for stream, wanted := range map[auditlog.Stream][]string{
		auditlog.Logins:   {"login bob"},
		auditlog.Refusals: {"permission denied bob42501", "login refused 3D000"},
		auditlog.Changes:  {"backup begun", "backup finished", "restore begun", "restore finished"},
	} {
		for _, want := range wanted {
			eventually(t, "the audit log has "+want, func() bool {
				return slices.ContainsFunc(audited(t, l, stream), func(e auditlog.Event) bool { return strings.HasPrefix(e.Kind+" "+e.User+e.Code, want) })
			})
		}
	}
}

func TestChangeOfANodeThatDiesIsInDoubt(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	c := connect(t, l, "west")
	c.must("CREATE TABLE settled ()")
	c.must("BEGIN; DROP TABLE settled")
	check(t, errors.Join(l.Pause("east"), l.Pause("central")))
	c.conn.PgConn().Exec(c.context(), "COMMIT")
	eventually(t, "the commit is on its way", func() bool {
		paths, _ := filepath.Glob(filepath.Join(c.node.Data, "audit", "pending-*"))
		return slices.ContainsFunc(paths, func(path string) bool { text, _ := os.ReadFile(path); return json.Valid(text) })
	})
	check(t, errors.Join(l.Kill("west"), l.Resume("east"), l.Resume("central"), l.Start("west"), l.Wait(t.Context(), lab.All)))
	var got []string
	for _, e := range audited(t, l, auditlog.Changes) {
		got = append(got, e.Kind+": "+e.Command)
	}
	if want := []string{"change: CREATE TABLE", "change in doubt: DROP TABLE"}; !slices.Equal(got, want) {
		t.Errorf("the changes are %q, want %q", got, want)
	}
}
