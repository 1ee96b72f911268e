package upgrade

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/base/config"
	"tidewater/internal/base/wire"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/status"
)

// An operator restarts one node with this release, while another still runs one of format 8.
func TestNodeBesideAnEarlierReleaseChangesNothing(t *testing.T) {
	l := oldLab(t, "099e3b7")
	cluster, err := config.Load(l.ClusterFile())
	check(t, err)
	earlier, err := net.Listen("tcp", cluster.Nodes[1].Peer)
	check(t, err)
	defer earlier.Close()
	go greetAsFormat8(earlier, cluster.Name, "central-1", "east-1")

	before := digests(t, l.Nodes[0].Data)
	if err := l.Start("east"); err == nil || !strings.Contains(err.Error(), "earlier release at central-1 (format 8); nothing was changed") {
		t.Errorf("the start ends with: %v", err)
	}
	if after := digests(t, l.Nodes[0].Data); !maps.Equal(before, after) {
		t.Errorf("the data folder had %x, and has %x", before, after)
	}
}

// greetAsFormat8 answers one connection with the hello of that format.
func greetAsFormat8(listener net.Listener, fields ...string) {
	conn, err := listener.Accept()
	if err != nil {
		return
	}
	defer conn.Close()
	body := []byte{8}
	for _, field := range fields {
		body = append(append(body, byte(len(field))), field...)
	}
	frame := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), wire.Checksum(body))
	conn.Read(make([]byte, 1<<10))
	conn.Write(append(frame, body...))
}

func digests(t *testing.T, dir string) map[string][sha256.Size]byte {
	all := map[string][sha256.Size]byte{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		all[path] = sha256.Sum256(data)
		return err
	}))
	return all
}

// build builds a release from the repository's history. A copy of the source that has none gets this source, held to that release's format.
func (r release) build(t *testing.T) string {
	dir := t.TempDir()
	path, source := labtest.Binary+"-"+r.commit, filepath.Join(dir, "source.tar")
	if _, err := os.Stat(path); err == nil { // An earlier test has built it.
		return path
	}
	build := exec.Command("go", "build", "-o", path)
	if out, err := exec.Command("git", "-C", "../..", "archive", "-o", source, r.commit).CombinedOutput(); err != nil {
		t.Logf("this source stands in for %s, which git cannot give: %v: %s", r.commit, err, out)
		build.Args = append(build.Args, "-ldflags", fmt.Sprint("-X tidewater/internal/base/wire.rehearsal=", r.speaks.Newest))
	} else {
		check(t, exec.Command("tar", "-xf", source, "-C", dir).Run())
		build.Dir = dir
	}
	build.Args = append(build.Args, "tidewater/cmd/tidewater")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return path
}

// The cluster is upgraded, taken back, upgraded again and finalized, while clients at each site add to one row.
func TestRollingUpgradeAndTheWayBack(t *testing.T) { forEachRelease(t, testRollingUpgrade) }

func testRollingUpgrade(t *testing.T, from release) {
	l := newLab(t)
	last, next, now, then := from.build(t), labtest.Binary, from.speaks.Newest, wire.Spoken.Newest
	l.Install(last)
	up(t, l)
	connect(t, l.Nodes[0]).expect("", "CREATE TABLE total (id int PRIMARY KEY, n int); INSERT INTO total VALUES (1, 0)")
	// No write may be refused for this index while it is audited.
	connect(t, l.Nodes[0]).expect("", "CREATE UNIQUE INDEX ON total (abs(n)); ALTER TABLE total ADD CHECK (n >= 0)")
	stop := keepAdding(t, l)
	roll := func(binary string, nodes ...lab.Node) {
		l.Install(binary)
		for _, n := range nodes {
			check(t, errors.Join(l.Drain(n.Name), l.Start(n.Name)))
			for _, other := range l.Nodes {
				eventually(t, other.Name+" calls the cluster healthy", func() bool { return report(t, other).Health == status.Healthy })
			}
		}
	}
	says := func(want string, succeeds bool, command string) {
		t.Helper()
		if out, err := tidewater(t, append(strings.Fields(command), "--url", l.Nodes[2].HTTP)...); (err == nil) != succeeds || !strings.Contains(out, want) {
			t.Fatalf("%s ends with %v, and does not say %q:\n%s", command, err, want, out)
		}
	}

	says("nothing to finalize", true, "upgrade finalize")
	roll(next, l.Nodes[:2]...)
	says(fmt.Sprintf("An upgrade to format %d is under way, and waits for west-1.", then), true, "status")
	says(fmt.Sprintf("west-1 speaks only %v", from.speaks), false, "upgrade finalize")
	roll(next, l.Nodes[2])
	says(fmt.Sprintf("It has format %d.\nAll nodes speak format %d", now, then), true, "status")
	roll(last, l.Nodes[1])
	roll(next, l.Nodes[1])
	says(fmt.Sprintf("now has format %d", then), true, "upgrade finalize")
	eventually(t, "east has saved the format", func() bool { return controlFormat(t, l.Nodes[0]) == then })

	eventually(t, "the catalog has that format too, so that the earlier release refuses a backup", func() bool {
		path := filepath.Join(t.TempDir(), "backup")
		check(t, exec.Command(last, "backup", path, "--url", l.Nodes[0].HTTP).Run())
		out, err := run(t, last, "backup", "check", path)
		return err != nil && strings.Contains(out, fmt.Sprintf("the catalog has format %d", then))
	})

	l.Install(last)
	check(t, l.Drain("east"))
	before := digests(t, l.Nodes[0].Data)
	out, err := run(t, last, "node", "--cluster", l.ClusterFile(), "--name", "east-1", "--data", l.Nodes[0].Data)
	if err == nil || !strings.Contains(out, fmt.Sprintf("has format %d", then)) || !maps.Equal(before, digests(t, l.Nodes[0].Data)) {
		t.Errorf("the earlier release was not refused, or has changed the data folder: %v: %s", err, out)
	}
	check(t, errors.Join(os.RemoveAll(l.Nodes[0].Data), l.Start("east")))
	eventually(t, "it says why it cannot join with an empty folder either", func() bool {
		return strings.Contains(l.Nodes[0].LogTail(20), "an upgrade that has been finalized cannot be undone")
	})
	roll(next, l.Nodes[0])
	added := stop()
	connect(t, l.Nodes[0]).expect(fmt.Sprint(added), "SELECT n FROM total")
}

// report is empty if the node gives none.
func report(t *testing.T, n lab.Node) (r status.Report) {
	if page, err := n.Get(t.Context(), "/status"); err == nil {
		check(t, json.Unmarshal(page, &r))
	}
	return r
}

// keepAdding has a client at each site add to a row, until stop is called, which returns how often they did.
// A client that is turned away goes to the next node. Any other error fails the test.
func keepAdding(t *testing.T, l *lab.Lab) (stop func() int) {
	adding, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	counts := make([]int, len(l.Nodes))
	for i := range l.Nodes {
		clients.Go(func() {
			for next := i; adding.Err() == nil; next++ {
				added, err := addUntilTurnedAway(adding, l.Nodes[next%len(l.Nodes)])
				if counts[i] += added; err != nil {
					t.Errorf("client %d: %v", i, err)
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	return func() int {
		cancel()
		clients.Wait()
		return counts[0] + counts[1] + counts[2]
	}
}

func addUntilTurnedAway(adding context.Context, n lab.Node) (added int, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*timeout)
	defer cancel()
	conn, err := pgconn.Connect(ctx, n.SQL)
	if err != nil {
		return 0, nil
	}
	defer conn.Close(ctx)
	for ; adding.Err() == nil; added++ {
		_, err := conn.Exec(ctx, "UPDATE total SET n = n + 1 WHERE id = 1").ReadAll()
		if told, ok := errors.AsType[*pgconn.PgError](err); ok && (told.Code == "57P01" || told.Code == "57P03") {
			break
		} else if err != nil {
			return added, err
		}
	}
	return added, nil
}
