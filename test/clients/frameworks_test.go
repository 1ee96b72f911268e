//go:build clients

package clients

import (
	"flag"
	"net/url"
	"os"
	"strings"
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

// Off, so that the test judges Tidewater; give it after a change to a framework's program. It has no journal entry; see
// docs/frameworks.md.
var control = flag.String("postgres", "", "record what the frameworks print on the PostgreSQL that has this URL, instead of testing")

const frameworks = "test/clients/testdata/frameworks/"

// TestFrameworks runs each quick start in a database of its own, and wants it to print what it does on PostgreSQL 15.
// They make thousands of round trips, so the lab's sites are close together.
func TestFrameworks(t *testing.T) {
	server := *control
	if server == "" {
		o := labtest.Options(1)
		o.RTT = []float64{2, 2, 2}
		server = labtest.Up(t, o).Nodes[0].SQL
	}
	commands := map[string][]string{
		"django":       {"/usr/bin/python3", frameworks + "django_site.py"},
		"sqlalchemy":   {"/usr/bin/python3", frameworks + "sqlalchemy_app.py"},
		"activerecord": {"/usr/bin/ruby", frameworks + "activerecord.rb"},
	}
	for _, name := range []string{"knex", "sequelize", "typeorm", "drizzle"} {
		commands[name] = []string{"node", frameworks + "node/main.mjs", name}
	}
	binary := t.TempDir() + "/frameworks"
	mustRun(t, "", "go", "build", "-C", frameworks+"go", "-o", binary)
	for _, name := range []string{"gorm", "goose", "golang-migrate"} {
		commands[name] = []string{binary, name}
	}
	for name, command := range commands {
		t.Run(name, func(t *testing.T) {
			got, path := results(t, append(command, newDatabase(t, server).String())...), "testdata/frameworks/"+name+".out"
			if *control != "" {
				if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
					t.Fatal(err)
				}
			}
			if want, err := os.ReadFile(path); err != nil || got != string(want) {
				t.Errorf("it printed\n%s\nwant\n%s (%v)", got, want, err)
			}
		})
	}
	t.Run("sysbench", func(t *testing.T) {
		u := newDatabase(t, server)
		for _, step := range []string{"prepare", "run", "cleanup"} {
			mustRun(t, "", "sysbench", "oltp_read_write", "--db-driver=pgsql", "--threads=4", "--time=0", "--events=100", "--pgsql-host="+u.Hostname(),
				"--pgsql-port="+u.Port(), "--pgsql-user="+u.User.Username(), "--pgsql-db="+strings.TrimPrefix(u.Path, "/"), step)
		}
	})
}

func newDatabase(t *testing.T, server string) *url.URL {
	query(t, server, "DROP DATABASE IF EXISTS quick_start")
	query(t, server, "CREATE DATABASE quick_start")
	u, err := url.Parse(server)
	if err != nil {
		t.Fatal(err)
	}
	u.Path = "/quick_start"
	return u
}
