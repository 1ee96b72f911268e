//go:build clients

package clients

import (
	"os"
	"strings"
	"sync"
	"testing"
)

// testPsql compares psql's output with testdata/psql.out, which it printed for PostgreSQL 15.
func testPsql(t *testing.T, url string) {
	want, err := os.ReadFile("testdata/psql.out")
	if err != nil {
		t.Fatal(err)
	}
	if got := mustRun(t, "", "psql", "-X", "-v", "ON_ERROR_STOP=1", "-e", "-f", "test/clients/testdata/psql.sql", url); got != string(want) {
		t.Errorf("psql printed\n%s\nwant\n%s", got, want)
	}
}

// testMetadata compares what JDBC learns of a schema with testdata/metadata.out, which is PostgreSQL 15's.
func testMetadata(t *testing.T, address string) {
	want, err := os.ReadFile("testdata/metadata.out")
	if err != nil {
		t.Fatal(err)
	}
	_, rest, _ := strings.Cut(address, "@")
	host, _, _ := strings.Cut(rest, "/")
	url := "jdbc:postgresql://" + host + "/tidewater?user=tidewater&sslmode=disable"
	if got := mustRun(t, "", "java", "-cp", "/usr/share/java/postgresql.jar", "test/clients/testdata/Metadata.java", url); got != string(want) {
		t.Errorf("JDBC learnt\n%s\nwant\n%s", got, want)
	}
}

const sums = `SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
	(SELECT sum(bbalance) FROM pgbench_branches), (SELECT sum(delta) FROM pgbench_history), (SELECT count(*) FROM pgbench_history)`

func testPgbench(t *testing.T, urls []string) {
	mustRun(t, "", "pgbench", "-i", "-s", "10", urls[0])
	if got := query(t, urls[2], "SELECT count(*) FROM pgbench_accounts"); got != "1000000" {
		t.Fatalf("pgbench -i -s 10 made %s accounts", got)
	}

	// simple-update changes only accounts, so the sums are compared before it runs.
	benchEverywhere(t, urls, "tpcb-like")
	for _, url := range urls {
		got := strings.Split(query(t, url, sums), "|")
		if got[0] != got[1] || got[0] != got[2] || got[0] != got[3] || got[4] != "90" {
			t.Errorf("%s has the sums %q, want four that are equal and 90 transactions", url, got)
		}
	}
	benchEverywhere(t, urls, "simple-update")
	benchEverywhere(t, urls, "select-only")
	if got := strings.Split(query(t, urls[1], sums), "|"); got[0] != got[3] || got[4] != "180" {
		t.Errorf("the sums are %q, want the accounts to equal the history, of 180 transactions", got)
	}
}

// benchEverywhere runs a built-in script in each mode, from all sites at once.
func benchEverywhere(t *testing.T, urls []string, script string) {
	for _, mode := range []string{"simple", "extended", "prepared"} {
		var sites sync.WaitGroup
		for _, url := range urls {
			sites.Go(func() {
				out, err := run(t, "", "pgbench", "-n", "-b", script, "-M", mode, "-c", "2", "-t", "5", "--max-tries", "20", url)
				if err != nil || !strings.Contains(out, "actually processed: 10/10") {
					t.Errorf("%s in %s mode: %v\n%s", script, mode, err, out)
				}
			})
		}
		sites.Wait()
	}
}
