package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	namesFolder = "names"
	// A file system makes a change of name durable by itself after about settleAfter.
	settleAfter = 5 * time.Second
)

// names lists the creations, renames and removals whose folder has not been synced. Each is a file that says
// how to undo it, and like a ledger need only survive SIGKILL. One that is made as the node dies counts as synced.
type names struct {
	dir string
	// settleAfter is when a change counts as synced anyway.
	settleAfter time.Duration

	mu      sync.Mutex
	pending []*change
	count   int
}

// A change has made Path, or moved it there From another name, or removed it. What had that name before is kept
// beside the change's own file.
type change struct {
	Path, From string

	file string
	at   time.Time
	// final says that what it replaces could not be kept, as from another file system.
	final bool
}

func (c *change) keptPath() string { return c.file + ".kept" }

func (c *change) discard() {
	os.Remove(c.file)
	os.RemoveAll(c.keptPath())
}

// apply calls do, which changes the name path, and lists that.
func (n *names) apply(path, from string, do func(*change) error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.count++
	c := &change{Path: filepath.Clean(path), From: from, file: filepath.Join(n.dir, fmt.Sprintf("%012d", n.count)), at: time.Now()}
	if err := do(c); err != nil {
		c.discard()
		return err
	}
	// The changes inside a folder could not be undone by their paths once that has moved.
	inside := func(old *change, dir string) bool {
		return dir != "" && strings.HasPrefix(old.Path, dir+string(filepath.Separator))
	}
	n.settle(func(old *change) bool {
		return c.at.Sub(old.at) > n.settleAfter || inside(old, c.Path) || inside(old, c.From)
	})
	if c.final {
		n.settle(func(*change) bool { return true })
		return nil
	}
	n.pending = append(n.pending, c)
	data, _ := json.Marshal(c) // It has only strings.
	return os.WriteFile(c.file, data, 0o600)
}

// replace is apply for a change that leaves a new file in the place of any that is there.
func (n *names) replace(path, from string, do func() error) error {
	return n.apply(path, from, func(c *change) error {
		err := os.Link(path, c.keptPath())
		c.final = err != nil && !errors.Is(err, fs.ErrNotExist)
		return do()
	})
}

// remove takes away a file, or a folder with all that is in it.
func (n *names) remove(path string) error {
	return n.apply(path, "", func(c *change) error {
		c.final = os.Rename(path, c.keptPath()) != nil
		return os.RemoveAll(path)
	})
}

func (n *names) settle(durable func(*change) bool) {
	n.pending = slices.DeleteFunc(n.pending, func(c *change) bool {
		if !durable(c) {
			return false
		}
		c.discard()
		return true
	})
}

// sync calls do, which syncs a folder. Changes that are made meanwhile stay unsynced.
func (n *names) sync(dir string, do func() error) error {
	n.mu.Lock()
	before := slices.Clone(n.pending)
	n.mu.Unlock()
	if err := do(); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.settle(func(c *change) bool { return filepath.Dir(c.Path) == filepath.Clean(dir) && slices.Contains(before, c) })
	return nil
}

// undoNames undoes the last of the changes that were not synced, and in half of the cases all of them.
func undoNames(ledgerDir string, random *rand.Rand) error {
	files, err := filepath.Glob(filepath.Join(ledgerDir, namesFolder, strings.Repeat("[0-9]", 12)))
	if err != nil || len(files) == 0 {
		return err
	}
	kept := random.IntN(2) * random.IntN(len(files)+1)
	for i, file := range slices.Backward(files) {
		c := &change{file: file}
		data, err := os.ReadFile(file)
		if err == nil && i >= kept && json.Unmarshal(data, c) == nil {
			err = c.undo()
		}
		if err != nil {
			return fmt.Errorf("undo the unsynced change to %s: %w", c.Path, err)
		}
		c.discard()
	}
	return nil
}

// undo passes over what is gone, since a later change may have been made as the node died.
func (c *change) undo() (err error) {
	if c.From != "" {
		err = os.Rename(c.Path, c.From)
	} else {
		err = os.RemoveAll(c.Path)
	}
	if err == nil {
		err = os.Rename(c.keptPath(), c.Path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
