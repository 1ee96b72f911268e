package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/storage/lsm"
)

// Beside a store's folder there may be others, whose names end in these.
const (
	// unfinishedSuffix is a replacement that is being filled. It is renamed once it is whole and on disk.
	unfinishedSuffix = ".new"
	finishedSuffix   = ".ready"
	// asideSuffix is a damaged store. A number follows it if there are several.
	asideSuffix = ".damaged"
	// replacedFile, in a store that was set aside, says that all of its buckets went into its replacement.
	replacedFile = "REPLACED"
)

// rename is durable when it returns.
func rename(fs vfs.FS, from, to string) error {
	if err := fs.Rename(from, to); err != nil {
		return err
	}
	return syncFolderOf(fs, to)
}

func syncFolderOf(fs vfs.FS, path string) error { return lsm.SyncDir(fs, fs.PathDir(path)) }

// isTable is also true of the tables that Pebble wrote.
func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// installReplacement puts a finished replacement in the store's place, and removes an unfinished one.
// It can be cut short anywhere, and run again.
func installReplacement(fs vfs.FS, dir string) error {
	// An operator may have put back a store that was set aside.
	if err := errors.Join(fs.RemoveAll(dir+unfinishedSuffix), fs.RemoveAll(fs.PathJoin(dir, replacedFile)), fs.RemoveAll(fs.PathJoin(dir, newestRowFile))); err != nil {
		return err
	}
	if _, err := fs.Stat(dir + finishedSuffix); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := removeReplaced(fs, dir); err != nil {
		return err
	}
	aside, err := setAside(fs, dir)
	if err == nil && aside != "" {
		var f vfs.File
		if f, err = fs.Create(fs.PathJoin(aside, replacedFile), vfs.WriteCategoryUnspecified); err == nil {
			err = f.Close()
		}
	}
	if err != nil {
		return err
	}
	return rename(fs, dir+finishedSuffix, dir)
}

// removeReplaced removes the store that was last set aside with a replacement on disk. No other is ever removed.
func removeReplaced(fs vfs.FS, dir string) error {
	for n := 1; ; n++ {
		aside := asideName(dir, n)
		if _, err := fs.Stat(aside); err != nil {
			return nil
		}
		if _, err := fs.Stat(fs.PathJoin(aside, replacedFile)); err == nil {
			return fs.RemoveAll(aside)
		}
	}
}

func asideName(dir string, n int) string {
	if n == 1 {
		return dir + asideSuffix
	}
	return fmt.Sprintf("%s%s.%d", dir, asideSuffix, n)
}

// SetAside keeps a store that cannot be opened, since it may have the only copy of some rows.
func SetAside(fs vfs.FS, dir string) error {
	_, err := setAside(fs, dir)
	return err
}

// setAside returns where it has put the store, or "" if there was none, or an empty one beside an earlier one.
func setAside(fs vfs.FS, dir string) (string, error) {
	names, err := fs.List(dir)
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	empty := err == nil && !slices.ContainsFunc(names, isTable)
	for n := 1; ; n++ {
		aside := asideName(dir, n)
		switch _, err := fs.Stat(aside); {
		case errors.Is(err, os.ErrNotExist):
			return aside, rename(fs, dir, aside)
		case err != nil:
			return "", err
		case empty:
			return "", fs.RemoveAll(dir)
		}
	}
}
