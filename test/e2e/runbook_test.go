package e2e

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater/internal/base/config"
	"tidewater/internal/base/wire"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/status"
)

func TestAnotherReleaseIsRefused(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	east := l.Nodes[0]
	cluster, err := config.Load(filepath.Join(l.Dir(), "cluster.toml"))
	check(t, err)

	t.Log("a peer says hello in format 8")
	hello, version := wire.Encoder(nil), wire.Format8
	wire.Int(&hello, &version)
	for _, field := range []string{cluster.Name, "west-1", east.Name} {
		wire.String(&hello, &field)
	}
	frame := binary.LittleEndian.AppendUint32(nil, uint32(len(hello.Buffer())))
	frame = append(binary.LittleEndian.AppendUint32(frame, wire.Checksum(hello.Buffer())), hello.Buffer()...)
	conn, err := net.Dial("tcp", cluster.Nodes[0].Peer)
	check(t, err)
	defer conn.Close()
	_, err = conn.Write(frame)
	check(t, err)
	eventually(t, "the node says why it refuses the peer", func() bool {
		return strings.Contains(east.LogTail(50), fmt.Sprintf("west-1 speaks only format 8, and this node %v", wire.Spoken))
	})

	t.Log("the next version has written the data folder")
	check(t, l.Kill(east.Name))
	path := filepath.Join(east.Data, "control")
	state, err := os.ReadFile(path)
	check(t, err)
	state[4]++
	binary.LittleEndian.PutUint32(state, wire.Checksum(state[4:]))
	check(t, os.WriteFile(path, state, 0o600))
	says(t, l, false, fmt.Sprintf("has format %d and this release reads only %d", wire.Spoken.Newest+1, wire.Spoken.Newest),
		"node --cluster cluster.toml --name east-1 --data "+east.Data)
	if after, err := os.ReadFile(path); err != nil || string(after) != string(state) {
		t.Fatalf("the node changed what it could not read (%v)", err)
	}
}

// A site is destroyed as all nodes lose power. If its nodes can start on empty disks, nobody need abandon it.
func TestEmptyNodesStandInForADestroyedSite(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	connect(t, l, "central").must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	check(t, errors.Join(l.PowerOff(lab.All), os.RemoveAll(l.Select("central")[0].Data), l.Start("east"), l.Start("west")))
	eventually(t, "east and west know that they must wait", func() bool {
		report, err := operate(t, l, l.Nodes[0]).Status(t.Context())
		return err == nil && report.Member("west-1").Up && report.Health == status.Unavailable && strings.Contains(report.Summary, "does not commit")
	})
	check(t, errors.Join(l.Start("central"), l.Wait(t.Context(), lab.All)))
	connect(t, l, "central").expect("1", "SELECT id FROM t")
}

// An alert on a metric that has been renamed would never fire.
func testAlertsHaveTheirMetrics(t *testing.T, l *lab.Lab) {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	check(t, err)
	metrics, err := l.Nodes[0].Get(t.Context(), "/metrics")
	check(t, err)
	for _, name := range regexp.MustCompile(`tidewater_\w+`).FindAll(rules, -1) {
		if !regexp.MustCompile(`(?m)^` + string(name) + `[ {]`).Match(metrics) {
			t.Errorf("no node exports %s", name)
		}
	}
}
