//go:build clients

package clients

import (
	"flag"
	"maps"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

var rewrite = flag.Bool("rewrite", false, "record what the frameworks print on PostgreSQL")

const frameworks = "test/clients/testdata/frameworks/"

// quickStarts returns each tool's command, which is given the URL of an empty database.
func quickStarts(t *testing.T) map[string][]string {
	jars := "/usr/share/java/" + strings.Join([]string{
		"postgresql", "hibernate-core", "hibernate-commons-annotations", "geronimo-jpa_2.0_spec", "geronimo-jta-1.2-spec",
		"antlr", "dom4j", "javassist", "commons-collections3", "slf4j-api", "slf4j-nop",
	}, ".jar:/usr/share/java/") + ".jar"
	commands := map[string][]string{
		"django":       {"/usr/bin/python3", frameworks + "django_site.py"},
		"activerecord": {"/usr/bin/ruby", frameworks + "activerecord.rb"},
		"sequel":       {"/usr/bin/ruby", frameworks + "sequel_app.rb"},
		"doctrine":     {"php", frameworks + "doctrine.php"},
		"hibernate":    {"java", "--add-opens=java.base/java.lang=ALL-UNNAMED", "-cp", jars, frameworks + "Hibernate.java"},
	}
	for _, name := range []string{"sqlalchemy", "peewee", "asyncpg"} {
		commands[name] = []string{"/usr/bin/python3", frameworks + name + "_app.py"}
	}
	for name := range strings.FieldsSeq(`prisma knex sequelize typeorm drizzle mikro-orm objection kysely postgres-js
		node-pg-migrate dbmate postgraphile`) {
		commands[name] = []string{"node", frameworks + "node/" + name + ".mjs"}
	}
	binary := t.TempDir() + "/frameworks"
	mustRun(t, "", "go", "build", "-C", frameworks+"go", "-o", binary)
	for _, name := range []string{"gorm", "goose", "golang-migrate", "bun", "ent", "river"} {
		commands[name] = []string{binary, name}
	}
	return commands
}

// TestFrameworks runs each quick start on PostgreSQL 15 and on Tidewater, and wants both to print what is recorded.
// They make thousands of round trips, so the lab's sites are close together.
func TestFrameworks(t *testing.T) {
	o := labtest.Options(1)
	o.RTT = []float64{2, 2, 2}
	servers := []struct{ name, url string }{{"control", startPostgres(t)}, {"tidewater", labtest.Up(t, o).Nodes[0].SQL}}
	onBoth := func(name string, test func(t *testing.T, database *url.URL, isControl bool)) {
		for i, server := range servers {
			t.Run(name+"/"+server.name, func(t *testing.T) { test(t, newDatabase(t, server.url), i == 0) })
		}
	}
	commands := quickStarts(t)
	for _, name := range slices.Sorted(maps.Keys(commands)) {
		onBoth(name, func(t *testing.T, database *url.URL, isControl bool) {
			address := database.String()
			if name == "hibernate" {
				address = jdbcURL(database)
			}
			expect(t, "testdata/frameworks/"+name+".out", mustRun(t, "", append(commands[name], address)...), isControl)
		})
	}
	onBoth("jdbc", func(t *testing.T, database *url.URL, isControl bool) {
		got := mustRun(t, "", "java", "-cp", "/usr/share/java/postgresql.jar", "test/clients/testdata/Metadata.java", jdbcURL(database))
		expect(t, "testdata/metadata.out", got, isControl)
	})
	onBoth("sysbench", func(t *testing.T, u *url.URL, _ bool) {
		for _, step := range []string{"prepare", "run", "cleanup"} {
			mustRun(t, "", "sysbench", "oltp_read_write", "--db-driver=pgsql", "--threads=4", "--time=0", "--events=100", "--pgsql-host="+u.Hostname(),
				"--pgsql-port="+u.Port(), "--pgsql-user="+u.User.Username(), "--pgsql-db="+strings.TrimPrefix(u.Path, "/"), step)
		}
	})
}

func expect(t *testing.T, path, got string, isControl bool) {
	if isControl && *rewrite {
		if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(path); err != nil || got != string(want) {
		t.Errorf("it printed\n%s\nwant\n%s (%v)", got, want, err)
	}
}

func jdbcURL(u *url.URL) string {
	return "jdbc:postgresql://" + u.Host + u.Path + "?sslmode=disable&user=" + u.User.Username()
}

func newDatabase(t *testing.T, server string) *url.URL {
	query(t, server, "DROP DATABASE IF EXISTS quick_start WITH (FORCE)")
	query(t, server, "CREATE DATABASE quick_start")
	u, err := url.Parse(server)
	if err != nil {
		t.Fatal(err)
	}
	u.Path = "/quick_start"
	return u
}
