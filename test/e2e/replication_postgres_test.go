//go:build postgres

package e2e

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

// postgres returns a connection to a new database of the PostgreSQL that .ci/postgres has started, and its connection string.
func postgres(t *testing.T, database string) (client, string) {
	admin, url := dialPostgres(t, os.Getenv("POSTGRES_URL")), os.Getenv("POSTGRES_URL")+" dbname="+database
	admin.must("CREATE DATABASE %s", database)
	c := dialPostgres(t, url)
	t.Cleanup(func() {
		c.conn.Close(context.Background())
		admin.conn.Exec(context.Background(), "DROP DATABASE "+database+" WITH (FORCE)")
	})
	return c, url
}

func dialPostgres(t *testing.T, url string) client {
	conn, err := pgx.Connect(t.Context(), url)
	check(t, err)
	t.Cleanup(func() { conn.Close(context.Background()) })
	return client{t: t, node: lab.Node{Name: "PostgreSQL"}, conn: conn}
}

func postgresTool(t *testing.T, name string, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, "/usr/lib/postgresql/15/bin/"+name, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, args, err, out)
	}
	return string(out)
}

// TestPublishesAsPostgreSQLDoes runs a script on both, and compares its answers, the messages of pgoutput, and the dumps.
func TestPublishesAsPostgreSQLDoes(t *testing.T) {
	ours := connect(t, labtest.Up(t, labtest.Options(1)), "east")
	theirs, url := postgres(t, "publisher")
	script, err := os.ReadFile("testdata/publications.sql")
	check(t, err)
	for line := range strings.Lines(string(script)) {
		if got, want := ours.answer("%s", line), theirs.answer("%s", line); got != want {
			t.Errorf("%sgot  %q\nwant %q", line, got, want)
		}
	}
	for _, asked := range []string{"'everything'", "'everything', 'binary', 'true'", "'few'", "'inserts'", "'roots'", "'roots,leaves'", "'leaves'", "'office'", "'north'", "'odd'", "'north,odd'", "'odd,everything'"} {
		got, want := peekedCommits(ours, asked), peekedCommits(theirs, asked)
		if len(got) != len(want) || len(want) == 0 {
			t.Errorf("%s sends %d commits, want %d", asked, len(got), len(want))
		}
		for i := range min(len(got), len(want)) {
			if got[i] != want[i] {
				t.Errorf("%s sends\n%s\nwant\n%s", asked, got[i], want[i])
				break
			}
		}
	}
	dump := func(url string) string {
		return strings.Join(regexp.MustCompile(`(?m)^[A-Z].*(PUBLICATION|REPLICA).*`).FindAllString(postgresTool(t, "pg_dump", "-s", "-O", url), -1), "\n")
	}
	if got, want := dump(ours.node.SQL), dump(url); got != want {
		t.Errorf("pg_dump gives\n%s\nwant\n%s", got, want)
	}
	describe := func(url string) string {
		return regexp.MustCompile(`tidewater|postgres|[ -]+`).ReplaceAllString(postgresTool(t, "psql", "-X", url, "-c", `\dRp+`, "-c", `\d coded`), "")
	}
	if got, want := describe(ours.node.SQL), describe(url); got != want {
		t.Errorf("psql shows\n%s\nwant\n%s", got, want)
	}
	const consume = "SELECT count(*) > 0 FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'few')"
	ours.expect("t", consume)
	ours.expect("f", consume)
}

// peekedCommits returns what the slot s has. The changes of a commit are sorted, since one statement meets its rows in another order in PostgreSQL.
func peekedCommits(c client, options string) (commits []string) {
	for _, changes := range peekedChanges(c, options) {
		slices.Sort(changes)
		commits = append(commits, strings.Join(changes, "\n"))
	}
	return commits
}

// peekedChanges returns those of each commit that the slot s has. PostgreSQL describes a relation more often than it needs to, so each
// change is shown with the description that holds.
func peekedChanges(c client, options string) (commits [][]string) {
	const query = "SELECT encode(data, 'hex') FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', %s)"
	names, described, changes := pgoutput{}, map[string]string{}, []string(nil)
	for text := range strings.FieldsSeq(c.must(query, options)) {
		data, err := hex.DecodeString(text)
		check(c.t, err)
		switch line, oid := names.show(data), string(data[1:5]); {
		case data[0] == 'C':
			commits, changes = append(commits, changes), nil
		case data[0] == 'R':
			described[oid] = line
		case data[0] != 'Y':
			changes = append(changes, fmt.Sprintf("%q %s", line, described[oid]))
		case described[oid] != line:
			described[oid], changes = line, append(changes, line)
		}
	}
	return commits
}

// allSites is a connection string that has libpq try east first, and then the others.
func allSites(t *testing.T, l *lab.Lab) string {
	var hosts, ports []string
	for _, site := range lab.Sites {
		config, err := pgx.ParseConfig(l.Select(site)[0].SQL)
		check(t, err)
		hosts, ports = append(hosts, config.Host), append(ports, fmt.Sprint(config.Port))
	}
	return fmt.Sprintf("host=%s port=%s user=tidewater dbname=tidewater", strings.Join(hosts, ","), strings.Join(ports, ","))
}

func TestPostgreSQLSubscribes(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	ours := connect(t, l, "west")
	theirs, _ := postgres(t, "subscriber")
	both := func(statement string) {
		theirs.must("%s", statement)
		ours.must("%s", statement)
	}
	agree := func() {
		t.Helper()
		for _, table := range []string{"purses", "riders", "passes", "trips"} {
			const digest = "SELECT count(*), md5(string_agg(t::text, ',' ORDER BY id)) FROM %s t"
			eventually(t, "PostgreSQL has the same "+table, func() bool { return theirs.must(digest, table) == ours.answer(digest, table) })
		}
	}
	follows := func() {
		t.Helper()
		const moves = "SELECT coalesce(sum(moves), 0) FROM purses"
		var seen int64
		eventually(t, "west reads", func() bool { _, err := fmt.Sscan(ours.answer(moves), &seen); return err == nil })
		eventually(t, "PostgreSQL follows", func() bool { return theirs.number(moves) > seen })
	}
	both(purses + `; CREATE TYPE fare AS ENUM ('full', 'half');
		CREATE TABLE riders (id int PRIMARY KEY, email text UNIQUE, fare fare, since date DEFAULT '2024-02-29', tags jsonb DEFAULT '{"a": [1]}');
		CREATE TABLE passes (id int PRIMARY KEY, rider int REFERENCES riders ON UPDATE CASCADE)`)
	theirs.must("CREATE TABLE trips (id int PRIMARY KEY, price numeric(6, 2))")
	// A change that is missed or repeated stops the subscription.
	theirs.must(`CREATE FUNCTION follows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT NEW.moves - OLD.moves = 2 - abs(NEW.balance - OLD.balance) / 5; RETURN NEW; END $$;
		CREATE TRIGGER follows BEFORE UPDATE ON purses FOR EACH ROW EXECUTE FUNCTION follows(); ALTER TABLE purses ENABLE ALWAYS TRIGGER follows`)
	ours.must(`CREATE TABLE trips (id int PRIMARY KEY, price numeric(6, 2)) PARTITION BY RANGE (id); CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10);
		INSERT INTO purses SELECT generate_series(1, 50), 0, 0; INSERT INTO riders SELECT i, i || '@example.com', 'half' FROM generate_series(1, 20000) i;
		INSERT INTO passes VALUES (1, 1); INSERT INTO trips VALUES (1, 2.5); CREATE PUBLICATION everything FOR ALL TABLES WITH (publish_via_partition_root)`)
	stop := moveMoney(t, l)
	theirs.must("CREATE SUBSCRIPTION office CONNECTION '%s' PUBLICATION everything WITH (streaming)", allSites(t, l))
	eventually(t, "the tables are copied", func() bool { return theirs.must("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel") == "t" })
	follows()

	both("ALTER TABLE purses ADD note text DEFAULT 'none'")
	both("ALTER TABLE riders ALTER since TYPE timestamp")
	ours.must("UPDATE riders SET id = -id")
	ours.must("CREATE TABLE late PARTITION OF trips DEFAULT; INSERT INTO trips VALUES (20, 1); UPDATE trips SET id = 21 WHERE id = 1")
	check(t, l.PowerOff("east"))
	follows()
	check(t, l.Start("east"))
	check(t, l.Wait(t.Context(), "east"))
	check(t, l.Cut("central", "east"))
	check(t, l.Cut("central", "west"))
	follows()
	check(t, l.Heal())
	stop()
	agree()
	ours.must("TRUNCATE riders CASCADE; INSERT INTO riders VALUES (1)")
	agree()
	theirs.must("DROP SUBSCRIPTION office")
	ours.expect("0", "SELECT count(*) FROM pg_replication_slots")
}

func TestRecvlogicalGoesOnAtAnotherSite(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	c := connect(t, l, "west")
	recvlogical := func(args ...string) string {
		return postgresTool(t, "pg_recvlogical", append(args, "--dbname", allSites(t, l), "--slot", "s")...)
	}
	c.must("CREATE TABLE words (word text PRIMARY KEY); CREATE PUBLICATION words FOR TABLE words")
	recvlogical("--create-slot", "--plugin", "pgoutput")
	for _, word := range []string{"<first>", "<second>"} {
		eventually(t, "west commits", func() bool {
			return strings.HasPrefix(c.answer("INSERT INTO words VALUES ('%s') ON CONFLICT DO NOTHING", word), "INSERT")
		})
		out := recvlogical("--start", "--no-loop", "--endpos", c.must("SELECT pg_current_wal_lsn()"), "--file", "-", "-o", "proto_version=1", "-o", "publication_names=words")
		if got := regexp.MustCompile("<[a-z]{5,6}>").FindAllString(out, -1); len(got) != 1 || got[0] != word {
			t.Fatalf("pg_recvlogical gives %q, want only %s", out, word)
		}
		check(t, l.Kill("east"))
	}
	recvlogical("--drop-slot")
}
