package e2e

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/base/config"
	"tidewater/internal/harness/lab"
)

// Bad input gets a clear error, and costs neither the node nor any data.
func testBadInput(t *testing.T, l *lab.Lab) {
	c := connect(t, l, "east")
	c.must("CREATE TABLE inputs (id int PRIMARY KEY, n smallint NOT NULL); INSERT INTO inputs VALUES (1, 1)")
	pid := c.node.PID()
	bad := [][2]string{
		{"SELEC 1", "42601"},
		{"SELECT * FROM nowhere", "42P01"},
		{"SELECT nothing FROM inputs", "42703"},
		{"SELECT nobody(1)", "42883"},
		{"INSERT INTO inputs VALUES (2, 'two')", "22P02"},
		{"INSERT INTO inputs VALUES (2, true)", "42804"},
		{"INSERT INTO inputs VALUES (2, 70000)", "22003"},
		{"INSERT INTO inputs VALUES (2, NULL)", "23502"},
		{"INSERT INTO inputs VALUES (2, 2), (1, 1)", "23505"},
		{"DELETE FROM inputs; SELECT 1 / 0", "22012"},
		{"CREATE EXTENSION postgis", "0A000"},
		{"SELECT 1" + strings.Repeat("+1", 100_000), "54000"},
	}
	together(t, len(bad), func(t *testing.T, i int) { connect(t, l, "east").expect("ERROR "+bad[i][1], "%s", bad[i][0]) })

	for name, message := range map[string]string{
		"an unknown type":   "?\x00\x00\x00\x04",
		"a length under 4":  "Q\x00\x00\x00\x01",
		"a huge length":     "Q\x7f\xff\xff\xff",
		"an unended string": "Q\x00\x00\x00\x06ab",
	} {
		conn := connect(t, l, "east").conn.PgConn()
		check(t, conn.SyncConn(t.Context())) // After a slow write pgconn has a read of its own pending.
		hijacked, err := conn.Hijack()
		check(t, err)
		check(t, hijacked.Conn.SetDeadline(time.Now().Add(patience)))
		_, err = io.WriteString(hijacked.Conn, message)
		check(t, err)
		reply, err := hijacked.Frontend.Receive()
		if refusal, ok := reply.(*pgproto3.ErrorResponse); !ok || refusal.Code != "08P01" && refusal.Code != "54000" {
			t.Errorf("a message with %s got %+v, %v", name, reply, err)
		}
		hijacked.Conn.Close()
	}

	cluster, err := config.Load(filepath.Join(l.Dir(), "cluster.toml"))
	check(t, err)
	entry, err := cluster.Node(c.node.Name)
	check(t, err)
	for _, address := range []string{entry.SQL, entry.Peer, entry.HTTP} {
		conn, err := net.Dial("tcp", address)
		check(t, err)
		check(t, conn.SetDeadline(time.Now().Add(patience)))
		conn.Write(bytes.Repeat([]byte("\xffnoise\n"), 1000))
		if _, err := io.ReadAll(conn); os.IsTimeout(err) {
			t.Errorf("%s did not hang up on noise", address)
		}
		conn.Close()
	}

	c.expect("1|1", "SELECT * FROM inputs")
	if c.node.PID() != pid {
		t.Fatalf("node %s is no longer process %d", c.node.Name, pid)
	}
}

func TestNodeRefusesABadStart(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer taken.Close()
	dir, free := t.TempDir(), freeAddresses(t, 9)
	start := func(want string, change func(*config.Cluster), args ...string) {
		t.Helper()
		cluster := config.Defaults()
		cluster.Name = "test"
		for i, site := range lab.Sites {
			cluster.Nodes = append(cluster.Nodes, config.Node{Name: site, Site: site, Peer: free[3*i], SQL: free[3*i+1], HTTP: free[3*i+2]})
		}
		change(&cluster)
		check(t, cluster.Save(filepath.Join(dir, "cluster.toml")))
		out, err := tidewater(t, dir, append([]string{"node", "--cluster", "cluster.toml", "--name", "east", "--data", t.TempDir()}, args...)...)
		if err == nil || !strings.Contains(out, want) || strings.Contains(out, "goroutine ") {
			t.Errorf("want a clear error with %q, got %v:\n%s", want, err, out)
		}
	}
	start("exactly 3 sites", func(c *config.Cluster) { c.Nodes = c.Nodes[:2] })
	start(`no node "north"`, func(*config.Cluster) {}, "--name", "north")
	start("no such file", func(*config.Cluster) {}, "--cluster", "missing.toml")
	for _, args := range [][]string{nil, {"--certs", "certs"}} {
		start("beyond loopback", func(c *config.Cluster) { c.Nodes[0].SQL = "0.0.0.0:5432" }, args...)
	}
	start("make them with `tidewater certs`", func(*config.Cluster) {}, "--certs", "certs")
	inUse := taken.Addr().String() + ": bind: address already in use"
	start(inUse, func(c *config.Cluster) { c.Nodes[0].SQL = taken.Addr().String() })
	start(inUse, func(c *config.Cluster) { c.Nodes[0].Peer = taken.Addr().String() })
	start(inUse, func(c *config.Cluster) { c.Nodes[0].HTTP = taken.Addr().String() })
}

func freeAddresses(t *testing.T, count int) (addresses []string) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		defer listener.Close() // only at the end, or a port could be given twice
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses
}
