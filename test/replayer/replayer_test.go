//go:build postgres

package main

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"tidewater/internal/base/shortcut"
	"tidewater/internal/harness/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// The load is light, so that a busy machine can carry it. With the shortcuts forced it takes the ways of a heavy one.
func TestReplayWithAllShortcutsGivesTheSameAnswers(t *testing.T) {
	url := os.Getenv("POSTGRES_URL")
	if url == "" {
		t.Fatal("set POSTGRES_URL, or run this with .ci/postgres")
	}
	o := labtest.Options(1)
	o.Shortcuts = shortcut.All(shortcut.Forced)
	l := labtest.Up(t, o)
	out, err := exec.CommandContext(t.Context(), "go", "run", ".", "-dir", l.Dir(), "-bin", labtest.Binary, "-pg", url, "-clients", "60", "-d", "8s").CombinedOutput()
	if t.Logf("%s", out); err != nil || !regexp.MustCompile(`VERDICT commits [1-9]\d* bad 0 `).Match(out) {
		t.Errorf("the replay is not clean: %v", err)
	}
}
