package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

// build makes the programs of the source with one bug, or with none, as they are needed.
type build struct {
	dir string
	// cache is that of the go command, and overlay is "" if there is no bug.
	cache, overlay string

	mu   sync.Mutex
	made map[string]bool
}

const mainPackage = "cmd/tidewater"

// newSoundBuild has no bug. It fills the usual cache, which the builds with bugs then start from.
func newSoundBuild(ctx context.Context) (*build, error) {
	cache, err := exec.CommandContext(ctx, "go", "env", "GOCACHE").Output()
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return nil, err
	}
	b := &build{dir: dir, cache: strings.TrimSpace(string(cache)), made: map[string]bool{}}
	if _, err = b.program(ctx, mainPackage); err != nil {
		b.remove()
	}
	return b, err
}

// with returns a build that has a bug. Each adds hundreds of megabytes to its cache, so it has one of its own, which goes with it.
func (b *build) with(mistake bug) (*build, error) {
	dir, err := os.MkdirTemp(b.dir, "")
	if err != nil {
		return nil, err
	}
	planted := &build{dir: dir, cache: filepath.Join(dir, "cache"), made: map[string]bool{}}
	if planted.overlay, err = mistake.plant(".", dir); err == nil {
		err = linkTree(b.cache, planted.cache)
	}
	if err != nil {
		planted.remove()
	}
	return planted, err
}

// linkTree gives a new folder hard links to the files of another. What cannot be linked is only compiled again.
func linkTree(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(filepath.Join(to, name), 0o755)
		default:
			_ = os.Link(filepath.Join(from, name), filepath.Join(to, name))
		}
		return nil
	})
}

func (b *build) remove() { _ = os.RemoveAll(b.dir) }

// command has the bug in its environment, for the tests that build nodes themselves.
func (b *build) command(ctx context.Context, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Env = append(os.Environ(), "GOCACHE="+b.cache, "TMPDIR="+b.dir) // A check that fails keeps its lab.
	if b.overlay != "" {
		cmd.Env = append(cmd.Env, "GOFLAGS=-buildvcs=false -overlay="+b.overlay)
	}
	return cmd
}

// program returns the path of the binary, or of the tests of any other package.
func (b *build) program(ctx context.Context, pkg string) (string, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	path, args := filepath.Join(b.dir, strings.ReplaceAll(pkg, "/", "-")+".test"), []string{"test", "-c", "-vet=off"}
	if pkg == mainPackage {
		path, args = filepath.Join(b.dir, "tidewater"), []string{"build"}
	}
	if !b.made[pkg] {
		if out, err := b.command(ctx, "go", append(args, "-ldflags=-w", "-o", path, "./"+pkg)...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%s does not build: %s", pkg, out)
		}
		b.made[pkg] = true
	}
	return path, nil
}
