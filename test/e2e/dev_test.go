package e2e

import (
	"bufio"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

// startDev returns the process, and the URL that it has printed.
func startDev(t *testing.T, dir string) (*exec.Cmd, *url.URL) {
	cmd := exec.CommandContext(t.Context(), labtest.Binary, "dev", "--port", "0")
	cmd.Dir, cmd.Stderr = dir, t.Output()
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	line, err := bufio.NewReader(out).ReadString('\n')
	check(t, err)
	address, err := url.Parse(strings.TrimSpace(line))
	check(t, err)
	return cmd, address
}

// No statement is retried: once the URL is printed, the database serves.
func TestDevKeepsItsData(t *testing.T) {
	shell := labtest.Shell{Dir: t.TempDir()}
	dev, address := startDev(t, shell.Dir)
	shell.Run(t, strings.ReplaceAll(labtest.ReadPage(t, "../../README.md").Section("Try it").Blocks()[1], "127.0.0.1:5432", address.Host))

	for want, args := range map[string]string{"another `tidewater dev`": "--port 0", "give another with --port": "--dir other --port " + address.Port()} {
		if out, err := tidewater(t, shell.Dir, strings.Fields("dev "+args)...); err == nil || !strings.Contains(out, want) {
			t.Errorf("dev %s ended with %v, and should say %q:\n%s", args, err, want, out)
		}
	}

	for i, signal := range []os.Signal{os.Kill, os.Interrupt} {
		check(t, dev.Process.Signal(signal))
		if err := dev.Wait(); err != nil && signal == os.Interrupt {
			t.Errorf("SIGINT ended it with %v", err)
		}
		dev, address = startDev(t, shell.Dir)
		shell.Run(t, "psql -X '"+address.String()+"' -c 'UPDATE cards SET balance = balance - 100 RETURNING balance' # prints: "+[]string{"280", "180"}[i])
	}
}
