package labtest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A Page is Markdown whose commands a test runs.
type Page string

// ReadPage reads a document.
func ReadPage(t testing.TB, path string) Page {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return Page(text)
}

// Section returns what is under a heading of the second level.
func (p Page) Section(heading string) Page {
	_, text, _ := strings.Cut(string(p), "\n## "+heading+"\n")
	text, _, _ = strings.Cut(text, "\n## ")
	return Page(text)
}

// Blocks returns the page's blocks of shell commands, without the indentation that they have in a list.
func (p Page) Blocks() (blocks []string) {
	for _, found := range regexp.MustCompile("(?s)( *)```sh(\n.*?)```").FindAllStringSubmatch(string(p), -1) {
		blocks = append(blocks, strings.ReplaceAll(found[2], "\n"+found[1], "\n")[1:])
	}
	return blocks
}

// A Shell runs commands in Dir, with Binary on its PATH, and with no other variables than Env.
type Shell struct {
	Dir string
	Env []string
}

// Run returns a script's output. Every command must succeed, and each line "# prints: TEXT" must have its TEXT in that output.
func (s Shell) Run(t testing.TB, script string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute) // The longest script restarts nine nodes in turn.
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	shell.Dir, shell.SysProcAttr, shell.WaitDelay = s.Dir, &syscall.SysProcAttr{Setpgid: true}, time.Second
	shell.Env = append([]string{"PATH=" + filepath.Dir(Binary) + ":" + os.Getenv("PATH"), "TMPDIR=" + s.Dir}, s.Env...)
	out, err := shell.CombinedOutput()
	if err != nil {
		if shell.Process != nil {
			_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // Its jobs may be left.
		}
		t.Fatalf("%v:\n%s", err, out)
	}
	for _, promise := range regexp.MustCompile(`# prints: (.*)`).FindAllStringSubmatch(script, -1) {
		if strings.Count(string(out), promise[1]) < strings.Count(script, promise[0]) {
			t.Errorf("a command does not print %q:\n%s", promise[1], out)
		}
	}
	return string(out)
}
