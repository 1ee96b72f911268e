// Package upgrade starts this release on what earlier ones have really written: see testdata/make.sh.
package upgrade

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/base/config"
	"tidewater/internal/base/wire"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// timeout is far more than anything should take, so that a hang fails its test and not the whole run.
const timeout = time.Minute

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > timeout {
			t.Fatalf("waited %v in vain until %s", timeout, what)
		}
	}
}

// newLab returns a lab of three nodes, which have yet to be started.
func newLab(t *testing.T) *lab.Lab {
	o := labtest.Options(1)
	o.RTT = []float64{4, 6, 8}
	return labtest.Prepare(t, o)
}

// oldLab returns such a lab with the data folders of a release.
func oldLab(t *testing.T, release string) *lab.Lab {
	l, unpacked := newLab(t), t.TempDir()
	check(t, exec.Command("tar", "-xzf", filepath.Join("testdata", release, "data.tar.gz"), "-C", unpacked).Run())
	then, err := config.Load(filepath.Join(unpacked, "cluster.toml"))
	check(t, err)
	now, err := config.Load(l.ClusterFile())
	check(t, err)
	for _, n := range l.Nodes {
		check(t, os.CopyFS(n.Data, os.DirFS(filepath.Join(unpacked, n.Name, "data"))))
		readdress(t, filepath.Join(n.Data, "control"), then, now)
	}
	return l
}

// readdress gives the members in a control file the ports that this lab has reserved. Nothing else differs from what the release wrote.
func readdress(t *testing.T, path string, then, now config.Cluster) {
	var pairs []string
	for i, old := range then.Nodes {
		pairs = append(pairs, old.Peer, now.Nodes[i].Peer, old.SQL, now.Nodes[i].SQL, old.HTTP, now.Nodes[i].HTTP)
	}
	old, err := os.ReadFile(path)
	check(t, err)
	data := []byte(strings.NewReplacer(pairs...).Replace(string(old)))
	if len(data) != len(old) {
		t.Fatalf("the addresses differ in length: %q", pairs)
	}
	binary.LittleEndian.PutUint32(data, wire.Checksum(data[4:]))
	check(t, os.WriteFile(path, data, 0o600))
}

func up(t *testing.T, l *lab.Lab) {
	t.Helper()
	check(t, l.Start(lab.All))
	check(t, l.Wait(t.Context(), lab.All))
}

// tidewater runs a command of this release.
func tidewater(t *testing.T, args ...string) (string, error) { return run(t, labtest.Binary, args...) }

func run(t *testing.T, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	out, err := exec.CommandContext(ctx, program, args...).CombinedOutput()
	return string(out), err
}

type client struct {
	t    *testing.T
	conn *pgconn.PgConn
}

func connect(t *testing.T, n lab.Node) client { return connectAs(t, n, "tidewater", "tidewater") }

func connectAs(t *testing.T, n lab.Node, user, database string) client {
	t.Helper()
	config, err := pgconn.ParseConfig(n.SQL)
	check(t, err)
	config.User, config.Database = user, database
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	check(t, err)
	t.Cleanup(func() { conn.Close(context.Background()) })
	return client{t, conn}
}

// query returns the rows of the last statement as psql -At shows them, or the SQLSTATE of an error.
func (c client) query(sql string) string {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	results, err := c.conn.Exec(ctx, sql).ReadAll()
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		c.t.Logf("%.60s: %v", sql, err)
		return "ERROR " + refusal.Code
	}
	check(c.t, err)
	var lines []string
	for _, row := range results[len(results)-1].Rows {
		lines = append(lines, string(bytes.Join(row, []byte("|"))))
	}
	return strings.Join(lines, "\n")
}

func (c client) expect(want, format string, args ...any) {
	c.t.Helper()
	sql := fmt.Sprintf(format, args...)
	if got := c.query(sql); got != want {
		c.t.Errorf("%s\ngot  %q\nwant %q", sql, got, want)
	}
}
