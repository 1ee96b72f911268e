package upgrade

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

// A slot shows what its commits have logged: the steps of a swap, a key as it was written, and the options of a TRUNCATE.
const peekMessages = `SELECT string_agg(chr(get_byte(data, 0)) || CASE chr(get_byte(data, 0))
		WHEN 'T' THEN get_byte(data, 5)::text WHEN 'D' THEN (position('1.50'::bytea IN data) > 0)::text ELSE '' END, ' ')
	FROM pg_logical_slot_get_binary_changes('seats', NULL, NULL, 'proto_version', '1', 'publication_names', 'seats')
	WHERE chr(get_byte(data, 0)) IN ('U', 'D', 'T')`

// expectNewFormat wants the very next statement, at another node than the operator's, to go by format 10.
func expectNewFormat(t *testing.T, l *lab.Lab) {
	t.Helper()
	c := connect(t, l.Nodes[1])
	c.expect("u", "CREATE UNLOGGED TABLE unlogged (); SELECT relpersistence FROM pg_class WHERE relname = 'unlogged'")
	c.expect("", "DROP TABLE unlogged")
}

func TestCopiesKeepTheirFormatUntilItIsFinalized(t *testing.T) {
	l, last := newLab(t), firstRelease.build(t)
	l.Install(last)
	up(t, l)
	l.Install(labtest.Binary)
	check(t, errors.Join(l.Kill("all"), l.Start("all")))
	up(t, l)
	c, url := connect(t, l.Nodes[0]), l.Nodes[0].HTTP
	c.expect("", "CREATE TABLE seats (id numeric PRIMARY KEY, seat int UNIQUE); CREATE PUBLICATION seats FOR TABLE seats WITH (publish = 'update, delete, truncate')")
	c.expect("seats", "SELECT slot_name FROM pg_create_logical_replication_slot('seats', 'pgoutput')")
	write := func() {
		c.expect("", "INSERT INTO seats VALUES (1.50, 1), (2, 2)")
		c.expect("", "UPDATE seats SET seat = -seat; UPDATE seats SET seat = 3 + seat")
		c.expect("", "DELETE FROM seats WHERE id = 1.5")
		c.expect("", "TRUNCATE seats RESTART IDENTITY")
	}
	write()
	c.expect("U U Dfalse T0", peekMessages)

	backup, archive := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	archiver := exec.CommandContext(t.Context(), labtest.Binary, "archive", archive, "--every", "1s", "--url", url)
	check(t, archiver.Start())
	eventually(t, "the archive has a file", func() bool {
		files, _ := filepath.Glob(filepath.Join(archive, "*.commits"))
		return len(files) > 0
	})
	_, err := tidewater(t, "backup", backup, "--url", url)
	check(t, errors.Join(err, archiver.Process.Signal(os.Interrupt), archiver.Wait()))
	for kind, path := range map[string]string{"backup": backup, "archive": archive} {
		if out, err := run(t, last, kind, "check", path); err != nil {
			t.Errorf("the last release cannot read the %s: %s", kind, out)
		}
	}

	eventually(t, "the upgrade is finalized", func() bool {
		_, err := tidewater(t, "upgrade", "finalize", "--url", url)
		return err == nil
	})
	expectNewFormat(t, l)
	write()
	c.expect("U U U U Dtrue T2", peekMessages)
}

func TestNewerBackupIsRestoredOnlyOnceTheUpgradeIsFinalized(t *testing.T) {
	l, last, dir, archive := newLab(t), firstRelease.build(t), t.TempDir(), t.TempDir()
	source := newLab(t)
	for _, each := range []*lab.Lab{l, source} {
		each.Install(last)
		up(t, each)
		each.Install(labtest.Binary)
		check(t, errors.Join(each.Kill("all"), each.Start("all")))
		up(t, each)
	}
	finalize := func(url string) {
		eventually(t, "the upgrade is finalized", func() bool {
			_, err := tidewater(t, "upgrade", "finalize", "--url", url)
			return err == nil
		})
	}
	from, to := source.Nodes[0].HTTP, l.Nodes[0].HTTP
	back := func(program, name string) string {
		path := filepath.Join(dir, name)
		if out, err := run(t, program, "backup", path, "--url", from); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return path
	}
	archiver := exec.CommandContext(t.Context(), labtest.Binary, "archive", archive, "--every", "1s", "--url", from)
	check(t, archiver.Start())
	archived := func(pattern string) {
		eventually(t, "the archive has a file like "+pattern, func() bool {
			files, _ := filepath.Glob(filepath.Join(archive, pattern))
			return len(files) > 0
		})
	}
	archived("*.commits")
	early := back(labtest.Binary, "early")
	finalize(from)
	archived("*-*-*-*-*.commits")
	// Without a schema change no catalog is stored, so only the files tell of the format.
	c := connect(t, source.Nodes[0])
	c.expect("1", "SET tidewater.next_name = 'bare'; SELECT * FROM generate_series(1, 1)") // It commits its name alone.
	bare := back(labtest.Binary, "bare")
	check(t, errors.Join(archiver.Process.Signal(os.Interrupt), archiver.Wait()))
	c.expect("", "CREATE TABLE fares (id int); INSERT INTO fares VALUES (7)")
	full := back(last, "full") // That command asks for the old frames, so only the catalog tells.

	for _, files := range [][]string{{full}, {bare}, {early, "--archive", archive}} {
		if out, err := tidewater(t, append([]string{"restore", "--url", to}, files...)...); err == nil || !strings.Contains(out, "tidewater upgrade finalize") {
			t.Fatalf("the restore of %s ends with %v: %s", files, err, out)
		}
	}
	finalize(to)
	eventually(t, "the backup is restored", func() bool {
		_, err := tidewater(t, "restore", full, "--url", to)
		return err == nil
	})
	connect(t, l.Nodes[0]).expect("7", "SELECT id FROM fares")
}
