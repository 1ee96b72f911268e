package e2e

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/base/build"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/base/wire"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/status"
)

// stopping are the errors with which a node that is being restarted sends its clients to another.
var stopping = []string{"57P03", "connection"}

// The older program is built from this source, and speaks all versions but the newest. So it neither writes nor
// reads what that one changed, in messages or on disk.
func TestRollingUpgradeUnderLoad(t *testing.T) {
	to, from := wire.Spoken.Newest, wire.Spoken.Newest-1
	older, tooNew := labtest.Speaking(t, fmt.Sprint(from, "-", from)), labtest.Speaking(t, fmt.Sprint(to, "-", to))
	o := labtest.Options(2)
	o.Launch.Binary = older
	l := labtest.Up(t, o)
	loadFerrolink(t, l)
	first, last := l.Nodes[0], l.Nodes[len(l.Nodes)-1]
	finalize := "upgrade finalize --url " + first.HTTP

	underLoad(t, l, targets(t, l), func() {
		t.Log("one node is upgraded, goes back, and cannot skip a step")
		replace(t, l, last, labtest.Binary)
		says(t, l, true, fmt.Sprintf("speaks %v, runs on %s.", wire.Spoken, last.Name), "status --url "+first.HTTP)
		says(t, l, false, "upgrade every node first", finalize)
		refusedOnDiskAndWire(t, l, last, tooNew, "first upgrade to a release that speaks both")
		eventually(t, last.Name+" is missed", func() bool {
			report, err := operate(t, l, first).Status(t.Context())
			return err == nil && !report.Member(cluster.NodeID(last.Name)).Up
		})
		says(t, l, false, last.Name+" is out of reach", finalize)
		replace(t, l, last, older)

		t.Log("all are upgraded")
		for _, n := range l.Nodes {
			replace(t, l, n, labtest.Binary)
		}
		says(t, l, true, "`tidewater upgrade finalize` raises", "status --url "+first.HTTP)
		awaitStoredVersion(t, l, from)
		if from < wire.Archive {
			says(t, l, false, "finalize its upgrade first", "archive commits --url "+first.HTTP)
		}

		t.Log("the upgrade is finalized, and cannot be undone")
		says(t, l, true, fmt.Sprintf("The cluster has version %d.", to), finalize)
		says(t, l, true, "already", finalize)
		awaitStoredVersion(t, l, to)
		refusedOnDiskAndWire(t, l, last, older, "cannot be undone")
		replace(t, l, last, tooNew)
		replace(t, l, first, labtest.Binary)
	}, stopping...)

	metrics, err := first.Get(t.Context(), "/metrics")
	check(t, err)
	for _, want := range []string{fmt.Sprint("tidewater_cluster_version ", to), fmt.Sprintf("release=%q} 1", build.Release)} {
		if !strings.Contains(string(metrics), want) {
			t.Errorf("the metrics lack %s", want)
		}
	}

	t.Log("all start from what they have stored, and the history reaches back through the past epochs")
	const history = "SELECT count(*), max(commit_ts) FROM tidewater.changes(0, 1000000)"
	want := connect(t, l, "east").must(history)
	check(t, errors.Join(l.PowerOff(lab.All), l.With(labtest.Binary).Start(lab.All)))
	awaitHealthy(t, l, last)
	connect(t, l, "west").expect(want, history)
}

// replace restarts a node with another program, as the runbook says.
func replace(t *testing.T, l *lab.Lab, n lab.Node, binary string) {
	t.Helper()
	check(t, errors.Join(l.Drain(n.Name), l.With(binary).Start(n.Name)))
	awaitHealthy(t, l, n)
	awaitHealthy(t, l, l.Nodes[0])
}

func awaitHealthy(t *testing.T, l *lab.Lab, n lab.Node) {
	t.Helper()
	eventually(t, n.Name+" calls the cluster healthy", func() bool {
		report, err := operate(t, l, n).Status(t.Context())
		return err == nil && report.Health == status.Healthy
	})
}

func awaitStoredVersion(t *testing.T, l *lab.Lab, want wire.Version) {
	t.Helper()
	for _, n := range l.Nodes {
		eventually(t, fmt.Sprintf("%s has stored its epoch in version %d", n.Name, want), func() bool {
			state, err := os.ReadFile(filepath.Join(n.Data, "control"))
			return err == nil && wire.Version(state[4]) == want
		})
	}
}

// refusedOnDiskAndWire starts a program on a node's disk, and then on an empty one. It leaves the node stopped.
func refusedOnDiskAndWire(t *testing.T, l *lab.Lab, n lab.Node, binary, why string) {
	t.Helper()
	check(t, l.Drain(n.Name))
	before := fingerprint(t, n.Data)
	if err := l.With(binary).Start(n.Name); err == nil {
		eventually(t, n.Name+" has ended", func() bool { return !n.Running() })
	}
	if log := n.LogTail(3); !strings.Contains(log, why) || fingerprint(t, n.Data) != before {
		t.Fatalf("%s should have said %q, and left its disk alone:\n%s", n.Name, why, log)
	}

	check(t, errors.Join(os.Rename(n.Data, n.Data+".kept"), l.With(binary).Start(n.Name)))
	eventually(t, n.Name+" says why it cannot join", func() bool {
		log := n.LogTail(3)
		return strings.Contains(log, "cannot join the cluster") && strings.Contains(log, why)
	})
	if _, err := n.Get(t.Context(), "/readyz"); err == nil {
		t.Fatalf("%s is ready, with a program that it must not run", n.Name)
	}
	check(t, errors.Join(l.Kill(n.Name), os.RemoveAll(n.Data), os.Rename(n.Data+".kept", n.Data)))
}

// fingerprint sums up the names and contents of a folder's files.
func fingerprint(t *testing.T, dir string) (sum string) {
	check(t, filepath.WalkDir(dir, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		sum += fmt.Sprintln(path, wire.Checksum(data))
		return err
	}))
	return sum
}

// Programs from before the first release have one version, and a shorter hello.
func TestProgramsBeforeTheFirstReleaseAreRefused(t *testing.T) {
	const version = wire.Version(3)
	l := labtest.Up(t, labtest.Options(1))
	east := l.Nodes[0]
	file, err := config.Load(l.ClusterFile())
	check(t, err)

	hello := wire.Encoder([]byte{byte(version)})
	for _, field := range []string{file.Name, "west-1", east.Name} {
		wire.String(&hello, &field)
	}
	frame := binary.LittleEndian.AppendUint32(nil, uint32(len(hello.Buffer())))
	frame = append(binary.LittleEndian.AppendUint32(frame, wire.Checksum(hello.Buffer())), hello.Buffer()...)
	conn, err := net.Dial("tcp", file.Nodes[0].Peer)
	check(t, err)
	defer conn.Close()
	_, err = conn.Write(frame)
	check(t, err)
	eventually(t, "the node says why it refuses the peer", func() bool {
		return strings.Contains(east.LogTail(50), fmt.Sprintf("west-1 speaks only version 3, and the cluster has version %d", wire.Spoken.Newest))
	})

	check(t, l.Kill(east.Name))
	path := filepath.Join(east.Data, "control")
	state, err := os.ReadFile(path)
	check(t, err)
	state[4] = byte(version)
	binary.LittleEndian.PutUint32(state, wire.Checksum(state[4:]))
	check(t, os.WriteFile(path, state, 0o600))
	before := fingerprint(t, east.Data)
	says(t, l, false, "back it up with the program that wrote it", "node --cluster cluster.toml --name east-1 --data "+east.Data)
	if fingerprint(t, east.Data) != before {
		t.Fatal("the node changed what it could not read")
	}
}
