//go:build clients

package clients

import (
	"fmt"
	"net"
	"os"
	"testing"
)

// startPostgres starts the PostgreSQL 15 that is each tool's control. It has the same superuser and first
// database as Tidewater, so that nothing that a tool prints need differ.
func startPostgres(t *testing.T) (url string) {
	dir, err := os.MkdirTemp("", "postgres")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	var as []string
	if os.Getuid() == 0 { // as whom PostgreSQL refuses to run
		mustRun(t, "", "chown", "postgres", dir)
		as = []string{"runuser", "-u", "postgres", "--"}
	}
	command := func(program string, args ...string) []string {
		return append(append(as, "env", "-C", dir, "/usr/lib/postgresql/15/bin/"+program, "-D", "data"), args...)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port := listener.Addr().(*net.TCPAddr).Port
	listener.Close()

	mustRun(t, "", command("initdb", "--username", "tidewater", "--auth", "trust", "--locale", "C.UTF-8", "--no-sync")...)
	mustRun(t, "", command("pg_ctl", "start", "--wait", "--log", "log", "--options", fmt.Sprintf("-p %d -k %s -c fsync=off -c timezone=UTC", port, dir))...)
	t.Cleanup(func() { mustRun(t, "", command("pg_ctl", "stop", "-m", "immediate")...) })
	const address = "postgres://tidewater@127.0.0.1:%d/%s?sslmode=disable"
	query(t, fmt.Sprintf(address, port, "postgres"), "CREATE DATABASE tidewater")
	return fmt.Sprintf(address, port, "tidewater")
}
