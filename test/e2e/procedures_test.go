package e2e

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"tidewater/internal/base/config"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/harness/workload"
)

// installation is the cluster of deploy/cluster.toml, made of production nodes, and the folder of its operator.
type installation struct {
	t        *testing.T
	shell    labtest.Shell
	runbook  labtest.Page
	progress io.Writer
	// preamble has the stand-ins and the runbook's definitions, and unused its blocks that have yet to run.
	preamble string
	unused   []string
	nodes    []config.Node

	mu sync.Mutex
	// password and authority are what the applications have been given.
	password, authority string
}

func newInstallation(t *testing.T) *installation {
	units, err := filepath.Abs("../../deploy")
	check(t, err)
	in := &installation{t: t, shell: labtest.Shell{Dir: t.TempDir(), Env: []string{"UNITS=" + units, fmt.Sprint("TEST_PID=", os.Getpid())}}}
	// The addresses move to a part of loopback that another run is unlikely to have.
	onLoopback := func(path string) string {
		return regexp.MustCompile(`\b10\.(\d)\.0\.`).ReplaceAllString(in.read(path), fmt.Sprintf("127.%d.%d.$1", 1+os.Getpid()/256%250, os.Getpid()%256))
	}
	in.runbook = labtest.Page(onLoopback("../../docs/runbook.md"))
	in.unused = in.runbook.Blocks()
	in.preamble = in.read("testdata/machines.sh") + in.take("Deploy", 0)
	check(t, os.WriteFile(in.path("cluster.toml"), []byte(onLoopback("../../deploy/cluster.toml")), 0o644))
	cluster, err := config.Load(in.path("cluster.toml"))
	check(t, err)
	in.nodes = cluster.Nodes
	t.Cleanup(in.destroy)
	in.progress = labtest.Progress(t)
	return in
}

func (in *installation) destroy() {
	kill := exec.Command("bash", "-c", in.preamble+"for name in $(ls machines); do ssh $name systemctl kill; done")
	kill.Dir = in.shell.Dir
	check(in.t, kill.Run())
	logs, _ := filepath.Glob(in.path("machines/*/log"))
	for _, path := range logs {
		if log := in.read(path); in.t.Failed() {
			in.t.Logf("%s ends:\n%s", path, log[max(len(log)-1500, 0):])
		}
	}
}

func (in *installation) path(name string) string { return filepath.Join(in.shell.Dir, name) }

func (in *installation) read(path string) string { return string(labtest.ReadPage(in.t, path)) }

// take returns some of the blocks under a heading, or all.
func (in *installation) take(heading string, steps ...int) (script string) {
	for i, block := range in.runbook.Section(heading).Blocks() {
		if len(steps) == 0 || slices.Contains(steps, i) {
			at := slices.Index(in.unused, block)
			script, in.unused = script+block, slices.Delete(in.unused, at, at+1)
		}
	}
	return script
}

func (in *installation) follow(heading string, steps ...int) {
	in.t.Helper()
	fmt.Fprintln(in.progress, time.Now().Format(time.TimeOnly), heading, steps)
	in.run(in.take(heading, steps...))
}

func (in *installation) run(script string) {
	in.t.Helper()
	in.shell.Run(in.t, in.preamble+script)
}

// updateClients gives the applications the newest password, and the authorities as they are now.
func (in *installation) updateClients() {
	in.mu.Lock()
	defer in.mu.Unlock()
	lines := strings.Fields(in.read(in.path("password")))
	in.password, in.authority = lines[len(lines)-1], filepath.Join(in.t.TempDir(), "ca.crt")
	check(in.t, os.WriteFile(in.authority, []byte(in.read(in.path("certs/ca.crt"))), 0o644))
}

func secureURL(n config.Node, password, authority string) string {
	return fmt.Sprintf("postgres://tidewater:%s@%s/tidewater?sslmode=verify-full&sslrootcert=%s", password, n.SQL, url.QueryEscape(authority))
}

func (in *installation) targets() (targets workload.Targets) {
	for _, n := range in.nodes {
		check(in.t, targets.Add(n.Site, secureURL(n, in.password, in.authority)))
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

// amidLogins runs work while new clients log in at every node. None of them may fail.
func (in *installation) amidLogins(work func()) {
	ctx, stop := context.WithCancel(in.t.Context())
	var logins sync.WaitGroup
	defer logins.Wait()
	defer stop()
	logins.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			in.mu.Lock()
			n := in.nodes[i%len(in.nodes)]
			if err := logIn(ctx, secureURL(n, in.password, in.authority)); err != nil && ctx.Err() == nil {
				in.t.Errorf("a login at %s: %v", n.Name, err)
			}
			in.mu.Unlock()
			time.Sleep(20 * time.Millisecond)
		}
	})
	work()
}

func (in *installation) changeSecrets() {
	const password, authority = "Change the superuser's password", "Replace the certificate authority"
	oldPassword, oldAuthority := in.password, in.authority
	in.follow("Renew the certificates")
	in.follow(password, 0)
	in.updateClients()
	in.follow(password, 1)
	in.follow(authority, 0)
	in.updateClients()
	in.follow(authority, 1, 2)
	in.updateClients()
	in.run(`mkdir other; : > other/password; send west-2 other/password; until grep 'keeping the old password' machines/west-2/log; do sleep 0.1; done
		(cat password; echo more) > other/password; send west-2 other/password; await 'different passwords.*; west-2)'; send west-2 password`)
	for _, n := range in.nodes {
		if logIn(in.t.Context(), secureURL(n, oldPassword, in.authority)) == nil || logIn(in.t.Context(), secureURL(n, in.password, oldAuthority)) == nil {
			in.t.Errorf("%s still has the old password or authority", n.Name)
		}
	}
}

func TestRunbook(t *testing.T) {
	in := newInstallation(t)
	in.take("Encrypt the disks") // That needs a disk to erase.
	in.follow("Deploy", 1)
	in.follow("Watch")
	in.follow("Back up")
	in.updateClients()
	check(t, workload.Init(t.Context(), workload.InitOptions{Targets: in.targets(), Workload: workload.Peak, Cards: 5000}))

	underTraffic(t, workload.RTT{}, in.targets, func() {
		in.amidLogins(in.changeSecrets)
		in.follow("Prefer a site", 0)
		in.follow("Stop a site", 0)
	})
	underTraffic(t, workload.RTT{}, in.targets, func() {
		in.follow("Stop a site", 1, 2)
		in.follow("Prefer a site", 1)
		in.follow("Restart")
		in.follow("Upgrade")
		in.follow("Add a node")
		in.follow("Remove a node")
	}, toldToMove...)
	in.run("tidewater archive check machines/vault/var/lib/tidewater-archive --key-file backup.key; kill -0 $(cat machines/vault/pid)")

	const killTwoSites = "for node in {central,west}-{1,2}; do ssh $node systemctl kill & done; wait\n"
	in.run(killTwoSites + "for node in central-{1,2}; do ssh $node systemctl start tidewater@$node; done; await 'waits for .*west.*member abandon'")
	in.follow("A lost site")
	in.run(killTwoSites)
	in.follow("Two lost sites")
	in.run("ssh west-2 systemctl kill")
	in.follow("A lost node")
	if len(in.unused) > 0 {
		t.Errorf("these commands of the runbook were not run:\n%s", strings.Join(in.unused, "\n"))
	}
}
