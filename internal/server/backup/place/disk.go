package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
)

// disk is the path of a folder.
type disk string

func (d disk) create(_ context.Context, name string, content io.Reader, _ rival) error {
	path := filepath.Join(string(d), name)
	err := d.name(path, content)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// A caller may take a name that exists for durable, and whoever made it may not have come as far as this.
	if failure := syncFolder(string(d)); failure != nil {
		if err == nil {
			os.Remove(path) // A later sync could succeed without writing it.
		}
		return failure
	}
	return err
}

// name gives the content its name, which is not yet durable.
func (d disk) name(path string, content io.Reader) error {
	if _, err := os.Lstat(path); err == nil {
		return fs.ErrExist
	}
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.CreateTemp(string(d), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if _, err := io.Copy(file, content); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	// Unlike a renaming, a link fails if the name has been taken meanwhile. But not all file systems have links.
	if err = os.Link(file.Name(), path); err != nil && !errors.Is(err, fs.ErrExist) {
		err = renameIfFree(file.Name(), path)
	}
	return err
}

// renameIfFree takes turns with other writers by a folder, which only one can make on any file system.
func renameIfFree(from, to string) error {
	turn := to + ".partial-naming"
	if err := os.Mkdir(turn, 0o700); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("another writer is taking the name; if none runs, remove %s", turn)
	} else if err != nil {
		return err
	}
	defer os.Remove(turn)
	if _, err := os.Lstat(to); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return os.Rename(from, to)
}

// makeFolder does not make the folder's parent too, which is more likely a slip or a disk that is not mounted.
func makeFolder(path string) error {
	if err := os.Mkdir(path, 0o700); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	err := syncFolder(filepath.Dir(path))
	if err != nil {
		os.Remove(path) // The next try must sync it again.
	}
	return err
}

// Anchor is where a folder on a disk was when it was given a file. A disk that is unmounted leaves another folder at the same path, or none.
type Anchor struct {
	folder fs.FileInfo
	file   string
}

// Anchor is for a file that has just been stored or listed.
func (f File) Anchor() (a Anchor, err error) {
	if d, onDisk := f.folder.medium.(disk); onDisk {
		a.folder, err = os.Stat(string(d))
		a.file = f.String()
	}
	return a, err
}

// Check fails unless the path still leads to that folder, or to one that has that file.
func (a Anchor) Check() error {
	if a.folder == nil {
		return nil
	}
	if now, err := os.Stat(filepath.Dir(a.file)); err == nil && os.SameFile(now, a.folder) {
		return nil
	}
	if _, err := os.Stat(a.file); err != nil {
		return fmt.Errorf("the folder has gone, or is another one; see that its disk is mounted: %w", err)
	}
	return nil
}

// syncFolder is a variable for tests to make it fail.
var syncFolder = func(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func (d disk) open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(filepath.Join(string(d), name))
}

func (d disk) list(_ context.Context, after string) (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(filepath.Dir(filepath.Clean(string(d))))
	}
	for _, entry := range entries {
		if entry.Name() > after {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// pipe has one file, which can be read or written once.
type pipe struct {
	in  io.Reader
	out io.Writer
}

func (p pipe) create(_ context.Context, _ string, content io.Reader, _ rival) error {
	_, err := io.Copy(p.out, content)
	return err
}

func (p pipe) open(context.Context, string) (io.ReadCloser, error) { return io.NopCloser(p.in), nil }
func (pipe) list(context.Context, string) ([]string, error)        { return nil, errors.ErrUnsupported }

// scratchCopy has one file, which can only be read.
type scratchCopy struct{ file *os.File }

func newScratchCopy(folder string, content io.Reader) (scratchCopy, error) {
	file, err := newScratchFile(folder)
	if err != nil {
		return scratchCopy{}, err
	}
	if _, err = io.Copy(file, content); err != nil {
		file.Close()
	}
	return scratchCopy{file}, err
}

// newScratchFile returns one that has no name on the disk, so a killed process leaves nothing.
func newScratchFile(folder string) (*os.File, error) {
	file, err := os.CreateTemp(folder, "tidewater-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func (s scratchCopy) open(context.Context, string) (io.ReadCloser, error) {
	return io.NopCloser(io.NewSectionReader(s.file, 0, math.MaxInt64)), nil
}

func (scratchCopy) list(context.Context, string) ([]string, error) { return nil, errors.ErrUnsupported }

func (scratchCopy) create(context.Context, string, io.Reader, rival) error {
	return errors.ErrUnsupported
}
