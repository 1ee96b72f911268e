//go:build postgres

package sqltest

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// zoo makes databases at one server, with the same owner at both.
type zoo struct {
	t      *testing.T
	config *pgconn.Config
}

func zoos(t *testing.T) (ours, theirs zoo) {
	var both [2]zoo
	for i, url := range []string{serve(t), os.Getenv("POSTGRES_URL")} {
		config, err := pgconn.ParseConfig(url)
		if err != nil {
			t.Fatal(err)
		}
		admin := dial(t, config.Copy())
		admin.run("CREATE ROLE zoo_reader") // which an earlier run may have left
		admin.run("CREATE USER zoo_keeper SUPERUSER")
		both[i] = zoo{t, config}
	}
	return both[0], both[1]
}

// database returns a connection string for a new one, into which a script has been loaded.
func (z zoo) database(name, script string) string {
	admin := dial(z.t, z.config.Copy())
	admin.must("DROP DATABASE IF EXISTS "+name, "CREATE DATABASE "+name)
	z.t.Cleanup(func() { z.run("", "psql", z.at(z.config.Database), "-c", "DROP DATABASE "+name+" WITH (FORCE)") })
	z.psql(z.at(name), script)
	return z.at(name)
}

func (z zoo) at(database string) string {
	return fmt.Sprintf("host=%s port=%d user=zoo_keeper dbname=%s", z.config.Host, z.config.Port, database)
}

func (z zoo) run(input, program string, args ...string) string {
	z.t.Helper()
	var errors strings.Builder
	cmd := exec.Command(program, args...)
	cmd.Stdin, cmd.Stderr, cmd.Env = strings.NewReader(input), &errors, append(os.Environ(), "PGTZ=UTC")
	out, err := cmd.Output()
	if err != nil {
		z.t.Fatalf("%s %v: %v\n%s", program, args, err, &errors)
	}
	return string(out)
}

func (z zoo) psql(database, script string) string {
	z.t.Helper()
	return z.run(script, "psql", "-XAe", "-v", "ON_ERROR_STOP=1", database)
}

// The lines of a dump that tell where it came from, and the queries of views, which Tidewater lays out in its own way.
var (
	provenance = regexp.MustCompile(`(?m)^(\\(un)?restrict|-- Dumped).*\n`)
	viewQuery  = regexp.MustCompile(`(?s)(CREATE (?:MATERIALIZED )?VIEW \S+ AS)\n.*?;`)
)

func (z zoo) dump(database string) string {
	z.t.Helper()
	return provenance.ReplaceAllString(z.run("", "pg_dump", database), "")
}

func sameLines(t *testing.T, what, got, want string) {
	t.Helper()
	gotLines, wantLines := strings.Split(got+"\n(the end)", "\n"), strings.Split(want+"\n(the end)", "\n")
	for i := range min(len(gotLines), len(wantLines)) {
		if gotLines[i] != wantLines[i] {
			t.Fatalf("%s differs at line %d, after %q\ngot:  %s\nwant: %s", what, i+1, wantLines[max(0, i-3):i], gotLines[i], wantLines[i])
		}
	}
}

func readZoo(t *testing.T, more ...string) (all string) {
	for _, name := range append([]string{"zoo"}, more...) {
		script, err := os.ReadFile("testdata/" + name + ".sql")
		if err != nil {
			t.Fatal(err)
		}
		all += string(script)
	}
	return all
}

func TestDumpsGoBothWays(t *testing.T) {
	ours, theirs := zoos(t)
	source := theirs.database("zoo_source", readZoo(t))
	original := theirs.dump(source)
	sameLines(t, "the dump of the same statements",
		viewQuery.ReplaceAllString(ours.dump(ours.database("zoo_made", readZoo(t))), "$1"), viewQuery.ReplaceAllString(original, "$1"))

	// PostgreSQL words some expressions otherwise once it has read its own dump.
	want := theirs.dump(theirs.database("zoo_control", original))
	moved := ours.database("zoo_moved", original)
	sameLines(t, "a dump that has been through Tidewater", theirs.dump(theirs.database("zoo_back", ours.dump(moved))), want)

	archive := theirs.run("", "pg_dump", "--format=custom", source)
	ours.run(archive, "pg_restore", "--clean", "--if-exists", "--single-transaction", "--dbname", moved)
	sameLines(t, "an archive that has replaced it", theirs.dump(theirs.database("zoo_again", ours.dump(moved))), want)
}

func TestParallelRestoresGoBothWays(t *testing.T) {
	script := readZoo(t, "partitioned", "published")
	ours, theirs := zoos(t)
	restore := func(source string, to zoo, name string) string {
		archive, target := t.TempDir()+"/archive", to.database(name, "")
		to.run("", "pg_dump", "--format=custom", "--file", archive, source)
		to.run("", "pg_restore", "--jobs", "8", "--dbname", target, archive)
		return target
	}
	state := func(database string) string {
		rows := strings.Split(provenance.ReplaceAllString(theirs.run("", "pg_dump", "--data-only", "--inserts", database), ""), "\n")
		slices.Sort(rows)
		views := theirs.psql(database, "SELECT matviewname, ispopulated FROM pg_matviews ORDER BY 1; TABLE billing.owing ORDER BY 1; TABLE middle_debt; TABLE visit_counts;")
		return provenance.ReplaceAllString(theirs.run("", "pg_dump", "--schema-only", database), "") + strings.Join(rows, "\n") + views
	}
	source := theirs.database("jobs_source", script)
	want := state(restore(source, theirs, "jobs_control"))
	again := restore(restore(source, ours, "jobs_moved"), ours, "jobs_again")
	sameLines(t, "what has been restored twice in Tidewater", state(restore(again, theirs, "jobs_back")), want)
}

// pg_restore --jobs takes its order from these alone.
func TestDumpsHaveTheDependenciesOfPostgreSQLs(t *testing.T) {
	script := readZoo(t, "partitioned", "published")
	entry := regexp.MustCompile(`(?m)^(\d+); \d+ \d+ (.*)(?:\n;\tdepends on:(.*))?`)
	dependencies := func(z zoo) (all []string) {
		archive := z.run("", "pg_dump", "--format=custom", z.database("depends", script))
		entries, names := entry.FindAllStringSubmatch(z.run(archive, "pg_restore", "--list", "--verbose"), -1), map[string]string{}
		for _, e := range entries {
			names[e[1]] = e[2]
		}
		for _, e := range entries {
			for id := range strings.FieldsSeq(e[3]) {
				if names[id] != "" {
					all = append(all, e[2]+" needs "+names[id])
				}
			}
		}
		return all
	}
	ours, theirs := zoos(t)
	got, want := dependencies(ours), dependencies(theirs)
	if len(want) < 100 {
		t.Fatalf("PostgreSQL's dump has only %d dependencies", len(want))
	}
	for _, d := range want {
		if !slices.Contains(got, d) {
			t.Errorf("the dump does not say that %s", d)
		}
	}
}

// A dump shows only some of them. Each object of PostgreSQL's must have them all.
func TestObjectsHaveTheDependenciesOfPostgreSQLs(t *testing.T) {
	script := readZoo(t, "partitioned", "published")
	dependencies := func(z zoo) []string {
		return strings.Split(z.psql(z.database("depends", script), `SELECT DISTINCT pg_describe_object(classid, objid, 0), pg_describe_object(refclassid, refobjid, 0)
			FROM pg_depend WHERE objid >= 16384 AND (classid, objid) <> (refclassid, refobjid) ORDER BY 1, 2`), "\n")
	}
	ours, theirs := zoos(t)
	got, want := dependencies(ours), dependencies(theirs)
	if len(want) < 100 {
		t.Fatalf("PostgreSQL has only %d dependencies", len(want))
	}
	// Tidewater has no TOAST, internal triggers, arrays of rows, or copies of a foreign key for the partitions that it leads to.
	absent := regexp.MustCompile(`pg_toast|_ConstraintTrigger|^type [^|]*\[]|_fkey\d |^\(\d+ rows`)
	for _, d := range want {
		if !slices.Contains(got, d) && !absent.MatchString(d) {
			t.Errorf("pg_depend lacks %s", d)
		}
	}
}

// A dump need not have PostgreSQL's words, but what it loads as must behave as the original does there.
func TestDumpsKeepWhatDefinitionsMean(t *testing.T) {
	script, err := os.ReadFile("testdata/meanings.sql")
	if err != nil {
		t.Fatal(err)
	}
	definitions, uses, _ := strings.Cut(string(script), "-- What follows uses them.")
	ours, theirs := zoos(t)
	want := theirs.psql(theirs.database("meanings", definitions), uses)
	original := ours.database("meanings", definitions)
	dump := ours.dump(original)
	sameLines(t, "the original", ours.psql(original, uses), want)
	sameLines(t, "the copy", ours.psql(ours.database("meanings_copy", dump), uses), want)
	sameLines(t, "PostgreSQL's copy", theirs.psql(theirs.database("meanings_copy", dump), uses), want)
}

func TestPsqlDescribesAlike(t *testing.T) {
	script := strings.Join([]string{
		`\d`, `\d+ people`, `\d billing.invoices`, `\d "Odd Name"."Line Items"`, `\d people_seen`, `\d+ people_email`, `\d billing.invoices_pkey`,
		`\d billing.numbers`, `\d people_id_seq`, `\d billing.invoices_id_seq`, `\d debts`, `\di billing.*`, `\ds`, `\dv`, `\dm`, `\df+ named`,
		`\df billing.*`, `\df forget`, `\sf note`, `\sf split`, `\sf forget`, `\sf counts`, `\dT+`, `\dn+`, `\du+ zoo*`, `\dp`, `\ddp`, `\dx`, `\dd`,
		`\dD`, `\da`, `\dc`, `\do`, `\dO`, `\dE`, `\des`, `\dew`, `\deu`, `\det`, `\dl`, `\dP`, `\dRp`, `\dRs`, `\drds zoo*`, `\dX`, `\dy`,
	}, "\n")
	ours, theirs := zoos(t)
	sameLines(t, "what psql shows", ours.psql(ours.database("zoo_shown", readZoo(t)), script), theirs.psql(theirs.database("zoo_shown", readZoo(t)), script))
}

// These are apart from the zoo, since pg_restore --clean fails for a partition's key in PostgreSQL too.
func TestPartitionsAreDumpedAndDescribedAlike(t *testing.T) {
	dumpedAndDescribedAlike(t, "partitioned",
		`\d`, `\d feedings`, `\d+ feedings*`, `\d keepers`, `\d+ pens*`, `\di`, `\dP`, `\dPin`,
		"INSERT INTO feedings (day) VALUES ('2024-02-02') ON CONFLICT (id, day) DO NOTHING RETURNING tableoid::regclass, *;")
}

func TestUsersTypesAndPoliciesAreDumpedAndDescribedAlike(t *testing.T) {
	dumpedAndDescribedAlike(t, "declared", `\d+ move`, `\d+ flow`, `\d payee`, `\dD+`, `\dT+`, `\df flows`, `\sf net`, `\dp`, "SELECT net(after, move, paid) FROM move;")
}

// dumpedAndDescribedAlike compares what a script makes, its restored dump and its copy with what it makes in PostgreSQL.
func dumpedAndDescribedAlike(t *testing.T, name string, commands ...string) {
	script, err := os.ReadFile("testdata/" + name + ".sql")
	if err != nil {
		t.Fatal(err)
	}
	shown := strings.Join(commands, "\n")
	ours, theirs := zoos(t)
	made, source := ours.database(name, string(script)), theirs.database(name, string(script))
	original := theirs.dump(source)
	want := theirs.psql(source, shown)
	ours.psql(made, "CREATE DATABASE "+name+"_copy TEMPLATE "+name+";")
	for _, database := range []string{made, ours.database(name+"_moved", original), ours.at(name + "_copy")} {
		sameLines(t, "the dump of "+database, ours.dump(database), original)
		sameLines(t, "what psql shows of "+database, ours.psql(database, shown), want)
	}
}
