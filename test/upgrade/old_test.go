package upgrade

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/harness/lab"
)

// release is one from which a cluster is upgraded while it runs.
type release struct {
	commit string
	speaks wire.Range
}

var (
	firstRelease = release{"8a43593f", wire.Range{Oldest: wire.Format9, Newest: wire.Format9}}
	lastRelease  = release{"0e25f433", wire.Range{Oldest: wire.Format9, Newest: wire.Format11}}
	releases     = []release{firstRelease, {"54cd292a", wire.Range{Oldest: wire.Format9, Newest: wire.Format10}}, lastRelease}
)

func forEachRelease(t *testing.T, test func(*testing.T, release)) {
	for _, r := range releases {
		t.Run(r.commit, func(t *testing.T) { test(t, r) })
	}
}

var releasesWithFolders = []string{"0f3ed47", "099e3b7", "0f3ed47-then-099e3b7"}

func TestDataFoldersOpenWhole(t *testing.T) {
	for _, release := range releasesWithFolders {
		t.Run(release, func(t *testing.T) {
			l := oldLab(t, release)
			up(t, l)
			checkWriteAndRestart(t, l, release, "tables", "objects", "history")
		})
	}
}

// TestUpgradeIsInterruptedAtEveryWrite, in package node, cuts the first start at each point. This cuts what follows it.
func TestInterruptedUpgradeIsRepeated(t *testing.T) {
	for _, release := range releasesWithFolders[:2] {
		t.Run(release, func(t *testing.T) {
			l := oldLab(t, release)
			check(t, l.Start("central"))
			check(t, l.PowerOff("central"))
			check(t, l.Start(lab.All))
			eventually(t, "a node has rewritten its file control", func() bool {
				return slices.ContainsFunc(l.Nodes, func(n lab.Node) bool { return controlFormat(t, n) == wire.Format9 })
			})
			check(t, l.PowerOff(lab.All))
			up(t, l)
			check(t, l.PowerOff(lab.All))
			up(t, l)
			checkAnswers(t, l, release, "tables", "objects", "history")
		})
	}
}

// The node that is emptied gets the old commits from the others' old segments and stores.
func TestUpgradeBesideAnEmptyFolder(t *testing.T) {
	l := oldLab(t, "0f3ed47")
	check(t, os.RemoveAll(l.Select("west")[0].Data))
	up(t, l)
	checkAnswers(t, l, "0f3ed47", "tables", "objects")
}

func TestBackupsRestoreWhole(t *testing.T) {
	for release, kinds := range map[string][]string{"4d04225": {"tables"}, "0f3ed47": {"tables", "objects"}, "099e3b7": {"tables", "objects"}} {
		t.Run(release, func(t *testing.T) {
			l := newLab(t)
			up(t, l)
			if out, err := tidewater(t, "restore", filepath.Join("testdata", release, "backup"), "--url", l.Nodes[0].HTTP); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			checkWriteAndRestart(t, l, release, kinds...)
		})
	}
}

func TestLastReleasesFoldersOpenWhole(t *testing.T) { forEachRelease(t, testFoldersOpenWhole) }

func testFoldersOpenWhole(t *testing.T, from release) {
	l := oldLab(t, from.commit)
	up(t, l)
	kinds := []string{"tables", "objects", "history", "streams", "slots"}
	checkAnswers(t, l, from.commit, kinds...)
	eventually(t, "the upgrade is finalized", func() bool {
		_, err := tidewater(t, "upgrade", "finalize", "--url", l.Nodes[0].HTTP)
		return err == nil && controlFormat(t, l.Nodes[0]) == wire.Spoken.Newest
	})
	checkWriteAndRestart(t, l, from.commit, kinds...)
	c := connect(t, l.Nodes[0])
	c.expect("1", "BEGIN; DELETE FROM ledger.rides_1; SELECT count(*) FROM ledger.refunds") // Its table's triggers are off.
	c.expect("t", "INSERT INTO ledger.rides (day) VALUES (30) RETURNING id > 400")
}

// The nodes were killed straight after a commit, before it got from their redo files into their segments.
func TestCommitThatOnlyRedoFilesHaveIsKept(t *testing.T) {
	const note = "only in the redo file"
	l := oldLab(t, "0e25f433")
	var holders []string
	files, err := filepath.Glob(filepath.Join(filepath.Dir(filepath.Dir(l.Nodes[0].Data)), "*", "data", "log", "*"))
	check(t, err)
	for _, path := range files {
		data, err := os.ReadFile(path)
		if check(t, err); bytes.Contains(data, []byte(note)) {
			holders = append(holders, filepath.Base(path))
		}
	}
	if !slices.Equal(slices.Compact(holders), []string{"redo"}) {
		t.Fatalf("the commit is in the files %q", holders)
	}
	for range 2 {
		up(t, l)
		for _, n := range l.Nodes {
			connectAs(t, n, "tidewater", "postgres").expect(note, "TABLE last_words")
		}
		check(t, l.PowerOff(lab.All))
	}
}

func TestLastReleasesBackupsAndArchiveRestoreWhole(t *testing.T) {
	forEachRelease(t, testBackupsAndArchiveRestoreWhole)
}

func testBackupsAndArchiveRestoreWhole(t *testing.T, from release) {
	in := func(name string) string { return filepath.Join("testdata", from.commit, name) }
	for name, files := range map[string][]string{"backup": {in("backup")}, "archive": {in("early-backup"), "--archive", in("archive")}} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t)
			up(t, l)
			if out, err := tidewater(t, append([]string{"restore", "--url", l.Nodes[0].HTTP}, files...)...); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			expectNewFormat(t, l)
			checkWriteAndRestart(t, l, from.commit, "tables", "objects", "streams")
		})
	}
}

func controlFormat(t *testing.T, n lab.Node) wire.Format {
	data, err := os.ReadFile(filepath.Join(n.Data, "control"))
	check(t, err)
	return wire.Format(data[4])
}

func checkWriteAndRestart(t *testing.T, l *lab.Lab, release string, kinds ...string) {
	checkAnswers(t, l, release, kinds...)
	waiting := connect(t, l.Nodes[0])
	eventually(t, "no index is set aside", func() bool { return waiting.query("SELECT count(*) FROM pg_index WHERE indcheckxmin") == "0" })
	useTables(t, l)
	if slices.Contains(kinds, "objects") {
		useObjects(t, l)
	}
	connect(t, l.Nodes[0]).expect("", "CREATE SCHEMA since; CREATE TABLE since.upgrade AS SELECT id FROM cards")
	check(t, l.PowerOff(lab.All))
	up(t, l)
	checkAnswers(t, l, release, kinds...)
	connect(t, l.Nodes[2]).expect("293", "SELECT count(*) FROM since.upgrade")
}

// checkAnswers asks every site what the release was asked just before it was killed.
func checkAnswers(t *testing.T, l *lab.Lab, release string, kinds ...string) {
	for _, n := range l.Nodes {
		c := connect(t, n)
		for _, kind := range kinds {
			recorded, err := os.ReadFile(filepath.Join("testdata", release, kind+".answers"))
			check(t, err)
			for _, exchange := range strings.Split("\n"+strings.TrimSuffix(string(recorded), "\n"), "\n> ")[1:] {
				query, answer, _ := strings.Cut(exchange, "\n")
				c.expect(answer, "%s", query)
			}
		}
	}
}

// useTables has each definition of tables.sql do its work, and leaves the rows as they were.
func useTables(t *testing.T, l *lab.Lab) {
	c, gate := connect(t, l.Nodes[1]), connectAs(t, l.Nodes[2], "gate", "tidewater")
	gate.expect("995", "SELECT tap(100 + 1)")
	gate.expect("995", "SELECT balance FROM cards WHERE id = 101")
	gate.expect("ERROR 42501", "DELETE FROM cards")
	gate.expect("ERROR 42501", "SELECT * FROM keyless")
	c.expect("", "CALL top_up(101, 5)")
	c.expect("ERROR 23514", "SELECT tap(101, 1001)")
	c.expect("ERROR 23502", "INSERT INTO cards (id, balance) VALUES (900, 0)")
	c.expect("ERROR 23505", "INSERT INTO cards (id, holder, balance) VALUES (900, 'HOLDER 7', 0)")
	c.expect("ERROR 23505", "INSERT INTO late VALUES (2, 'only in the log')")
	c.expect("ERROR 23505", "INSERT INTO every_key SELECT * FROM every_key LIMIT 1")
	c.expect("1|adult", "INSERT INTO cards (id, holder, balance) VALUES (900, 'Holder 298', 0) RETURNING zone, kind")
	c.expect("", "DELETE FROM cards WHERE holder = 'Holder 298'")
	c.expect("7", "BEGIN; INSERT INTO charged (id) VALUES (2) RETURNING amount")
	c.expect("4", "INSERT INTO keyless VALUES ('twice', 1); SELECT count(*) FROM keyless")
	c.expect("", "ROLLBACK")
	for _, name := range []string{"early", "late", "never"} {
		c.expect("", "SET tidewater.next_name = '%s'", name)
		c.expect("ERROR 23505", "SELECT tap(101)")
	}
}

// useObjects does the same for objects.sql.
func useObjects(t *testing.T, l *lab.Lab) {
	c := connect(t, l.Nodes[0])
	// Every node had claimed blocks. No value that was handed out may come again, and the next ones lie beyond them all.
	last := strings.Split(c.query("SELECT max(id), max(number), max(ticket), min(down) FROM trips"), "|")
	// From then on they are ordered, whichever node draws.
	for _, n := range l.Nodes {
		connect(t, n).expect("t|t|t|t|16", "INSERT INTO trips (card, fare) VALUES (8, 8) RETURNING id > %s, number > %s, ticket > %s, down < %s, doubled", last[0], last[1], last[2], last[3])
	}
	c.expect("2|2|2|10", "SELECT max(id) - min(id), max(number) - min(number), max(ticket) - min(ticket), max(down) - min(down) FROM trips WHERE card = 8 AND fare = 8")
	c.expect("3", "WITH gone AS (DELETE FROM audit WHERE fare = 8 RETURNING 1) SELECT count(*) FROM gone")
	c.expect("", "DELETE FROM trips WHERE card = 8")
	c.expect("3|7001|42", "SELECT nextval('small'), nextval('moved'), nextval('unused')")
	c.expect("ERROR 23503", "INSERT INTO trips (card) VALUES (50)")
	c.expect("0", "BEGIN; DELETE FROM cards WHERE id = 6; SELECT count(*) FROM trips WHERE card = 6")
	c.expect("", "ROLLBACK; BEGIN; UPDATE seats SET place = 2 WHERE id = 1")
	c.expect("ERROR 23505", "COMMIT")
	c.expect("ERROR 23505", "INSERT INTO seats VALUES (3, 3, NULL)")
	c.expect("ERROR 22P02", "INSERT INTO depot.more_types (m) VALUES ('angry')")

	c.expect("", "SELECT pg_advisory_lock(7)") // Its holder was killed.
	c.expect("t", "SELECT pg_advisory_unlock(7)")
	c.expect("1\n3", `SELECT id FROM words WHERE (word ~ '^\w+$') = true ORDER BY id`)

	gate := connectAs(t, l.Nodes[1], "gate", "tidewater")
	gate.expect("depot, public|45s", "SELECT current_setting('search_path'), current_setting('statement_timeout')")
	annex := connectAs(t, l.Nodes[2], "tidewater", "annex")
	annex.expect("1|2024-01-01 09:00:00+09", "SELECT * FROM notes")
	annex.expect("t", "INSERT INTO notes DEFAULT VALUES RETURNING id > 1")
}
