package node

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBusyLogOverwritesZerosAndLeavesNone(t *testing.T) {
	const size = 2 * zeroStep
	dir := filepath.Join(t.TempDir(), "log")
	fs := newZeroingFS(vfs.Default, dir, size)
	stale := bytes.Repeat([]byte("stale"), size)
	if err := errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(fs.spare(), stale, 0o600)); err != nil {
		t.Fatal(err)
	}
	ended := make(chan struct{})
	go func() { fs.run(t.Context()); close(ended) }()
	t.Cleanup(func() { <-ended })

	// write returns what the file holds before it is closed.
	write := func(name string, data []byte) []byte {
		f, err := fs.Create(filepath.Join(dir, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		_, writeErr := f.Write(bytes.Clone(data))
		held, readErr := os.ReadFile(filepath.Join(dir, name))
		if err := errors.Join(writeErr, readErr, f.Close()); err != nil {
			t.Fatal(err)
		}
		return held
	}
	eventually := func(what string, happened func() bool) {
		for deadline := time.Now().Add(time.Minute); !happened(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal(what)
			}
		}
	}
	entry := []byte("entry")
	if held := write("quiet", entry); !bytes.Equal(held, entry) {
		t.Fatalf("the first file has %d bytes", len(held))
	}
	write("full", stale[:size])
	var held []byte
	eventually("no file has zeros", func() bool { held = write("next", entry); return len(held) > len(entry) })
	if !bytes.Equal(held, append(entry, make([]byte, size-len(entry))...)) {
		t.Fatalf("it has %d bytes, which begin %q", len(held), held[:20])
	}
	eventually("the zeros stay", func() bool { held, _ = os.ReadFile(filepath.Join(dir, "next")); return bytes.Equal(held, entry) })
}
