package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"tidewater/internal/base/config"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/harness/workload"
)

// standIns take the place of the commands that reach other machines. Each machine is a folder, and its
// addresses are on loopback. Everything else in the runbook's blocks runs as it is written.
const standIns = `
rsync() {
	local to=${!#} files=()
	for word in "${@:1:$#-1}"; do [[ $word == -* ]] || files+=("$word"); done
	mkdir -p "machines/${to%%:*}"
	for file in "${files[@]}"; do cp "$file" machines/copy && mv machines/copy "machines/${to%%:*}/${file##*/}"; done
}
ssh() {
	[[ "$*" == "$1 systemctl enable --now tidewater@$1" ]]
	local at=machines/$1
	tidewater node --name $1 --data $at/data --cluster $at/cluster.toml --certs $at --password-file $at/password >> $at/log 2>&1 &
	echo $! > $at/pid
}
`

// installation is the cluster of deploy/cluster.toml, made of production nodes, and the folder of its operator.
type installation struct {
	t            *testing.T
	dir, runbook string
	// network is the second byte of its addresses, which keeps it apart from another run's.
	network int
	// preamble has the variables and functions that the runbook has defined so far.
	preamble string

	mu sync.Mutex
	// password and authority are what the applications have been given. nodes are where they connect.
	password, authority string
	nodes               []config.Node
}

func install(t *testing.T) *installation {
	in := &installation{t: t, dir: t.TempDir(), network: 1 + rand.IntN(254)}
	in.runbook = in.localize("../../docs/runbook.md")
	check(t, os.WriteFile(in.path("cluster.toml"), []byte(in.localize("../../deploy/cluster.toml")), 0o644))
	t.Cleanup(func() {
		machines, _ := filepath.Glob(in.path("machines/*"))
		for _, machine := range machines {
			in.destroy(filepath.Base(machine))
		}
	})
	in.preamble = standIns + regexp.MustCompile(`(?m)^NODE=.*\n`).FindString(in.runbook) + in.blocks("Change the superuser's password")[0]
	in.run(`tidewater certs --cluster cluster.toml --dir certs; openssl rand -hex 24 > password
		for node in $NODES; do send $node cluster.toml password certs/ca.crt certs/$node.*; ssh $node systemctl enable --now tidewater@$node; done
		await 'is healthy'`)
	in.giveClientsPassword()
	in.giveClientsAuthority()
	in.pointClients("east-1", "east-2", "central-1", "central-2", "west-1", "west-2")
	return in
}

func (in *installation) path(name string) string { return filepath.Join(in.dir, name) }

func (in *installation) read(path string) string {
	text, err := os.ReadFile(path)
	check(in.t, err)
	return string(text)
}

func (in *installation) localize(path string) string {
	return regexp.MustCompile(`\b10\.(\d)\.0\.`).ReplaceAllString(in.read(path), fmt.Sprintf("127.%d.$1.", in.network))
}

// blocks returns the commands under one of the runbook's headings.
func (in *installation) blocks(heading string) (blocks []string) {
	_, section, _ := strings.Cut(in.runbook, "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, found := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, found[1])
	}
	return blocks
}

func (in *installation) run(script string) string {
	in.t.Helper()
	ctx, cancel := context.WithTimeout(in.t.Context(), 2*patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-ec", in.preamble+script)
	cmd.Dir, cmd.Env = in.dir, append(os.Environ(), "PATH="+filepath.Dir(labtest.Binary)+":"+os.Getenv("PATH"))
	cmd.WaitDelay = time.Second
	out, err := cmd.CombinedOutput()
	if in.t.Logf("%s", out); err != nil {
		in.t.Fatalf("%s\nended with %v", script, err)
	}
	return string(out)
}

func (in *installation) destroy(node string) {
	var pid int
	text, _ := os.ReadFile(in.path("machines/" + node + "/pid"))
	if _, err := fmt.Sscan(string(text), &pid); err == nil {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	if log, _ := os.ReadFile(in.path("machines/" + node + "/log")); in.t.Failed() {
		in.t.Logf("the log of %s ends:\n%s", node, log[max(len(log)-1500, 0):])
	}
	eventually(in.t, node+" is gone", func() bool { return os.RemoveAll(in.path("machines/"+node)) == nil })
}

func (in *installation) giveClientsPassword() {
	in.mu.Lock()
	defer in.mu.Unlock()
	lines := strings.Fields(in.read(in.path("password")))
	in.password = lines[len(lines)-1]
}

func (in *installation) giveClientsAuthority() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.authority = filepath.Join(in.t.TempDir(), "ca.crt")
	check(in.t, os.WriteFile(in.authority, []byte(in.read(in.path("certs/ca.crt"))), 0o644))
}

func (in *installation) pointClients(names ...string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	cluster, err := config.Load(in.path("cluster.toml"))
	check(in.t, err)
	in.nodes = nil
	for _, name := range names {
		n, err := cluster.Node(name)
		check(in.t, err)
		in.nodes = append(in.nodes, n)
	}
}

// url returns that of a node, as the applications have it. The caller holds mu, or is the test's own goroutine.
func (in *installation) url(n config.Node) string {
	return fmt.Sprintf("postgres://tidewater:%s@%s/tidewater?sslmode=verify-full&sslrootcert=%s", in.password, n.SQL, url.QueryEscape(in.authority))
}

// targets sends the traffic of a site that has no node to the first that there is.
func (in *installation) targets() (targets workload.Targets) {
	served := map[string]bool{}
	for _, n := range in.nodes {
		check(in.t, targets.Add(n.Site, in.url(n)))
		served[n.Site] = true
	}
	if !served["west"] {
		check(in.t, targets.Add("west", in.url(in.nodes[0])))
	}
	return targets
}

func logIn(ctx context.Context, url string) error {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	return conn.Close(ctx)
}

// underLoad runs work while Ferrolink's traffic does, and while new clients log in at every node. None of them may fail.
func (in *installation) underLoad(work func()) {
	ctx, stop := context.WithCancel(in.t.Context())
	var logins sync.WaitGroup
	defer logins.Wait()
	defer stop()
	logins.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			in.mu.Lock()
			n := in.nodes[i%len(in.nodes)]
			if err := logIn(ctx, in.url(n)); err != nil && ctx.Err() == nil {
				in.t.Errorf("a login at %s: %v", n.Name, err)
			}
			in.mu.Unlock()
			time.Sleep(20 * time.Millisecond)
		}
	})
	underTraffic(in.t, workload.RTT{}, in.targets, work)
}

func TestTheRunbookChangesSecretsAndReplacesASite(t *testing.T) {
	in := install(t)
	check(t, workload.Init(t.Context(), workload.InitOptions{Targets: in.targets(), Workload: workload.Peak, Cards: 5000}))

	t.Log("one node with another password is not healthy")
	out := in.run(`mkdir other; echo other > other/password; send west-2 other/password; await 'different passwords'
		tidewater status $NODE --json || true; send west-2 password; await 'is healthy'`)
	if !strings.Contains(out, "west-1; west-2)") || !strings.Contains(out, `"degraded"`) {
		t.Error("status does not name the node, or call the cluster degraded")
	}

	stale := map[string]string{}
	in.underLoad(func() {
		oldPassword, oldAuthority := in.password, in.authority
		steps := in.blocks("Change the superuser's password")
		in.run(steps[1])
		in.giveClientsPassword()
		in.run(steps[2])

		steps = in.blocks("Replace the certificate authority")
		in.run(steps[0])
		in.giveClientsAuthority()
		in.run(steps[1])
		in.run(steps[2])
		in.giveClientsAuthority()
		stale[in.password], stale[url.QueryEscape(in.authority)] = oldPassword, url.QueryEscape(oldAuthority)
	})
	for _, n := range in.nodes {
		for current, old := range stale {
			if logIn(t.Context(), strings.Replace(in.url(n), current, old, 1)) == nil {
				t.Errorf("%s still lets a client in with %s", n.Name, old)
			}
		}
	}

	t.Log("west is lost with its disks. Its new nodes know only the new secrets")
	in.pointClients("east-1", "east-2", "central-1", "central-2")
	in.destroy("west-1")
	in.destroy("west-2")
	in.run("await 'Site west is out of reach'; await 'degraded, and commits'")
	in.underLoad(func() {
		steps := in.blocks("Replace a site")
		in.run(steps[0])
		in.pointClients("east-1", "east-2", "central-1", "central-2", "west-3", "west-4")
		in.run(steps[1])
	})
	if file := in.read(in.path("machines/east-1/cluster.toml")); strings.Contains(file, "west-1") || !strings.Contains(file, "west-4") {
		t.Errorf("the nodes are left with this file:\n%s", file)
	}
}
