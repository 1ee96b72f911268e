// Package place keeps the files of backups and archives: on a disk, in a pipe or in S3-compatible storage, and encrypted if there is a key.
//
// It knows nothing of what is in them. A file gets its name only once it is whole and durable, and is never replaced.
package place

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// Pipe is the place that stands for standard input or output.
const Pipe = "-"

// Access is what it takes to reach places. The zero value is enough for plain files on a disk.
type Access struct {
	Stdin  io.Reader
	Stdout io.Writer
	S3     S3
	Key    Key
	// Scratch is a folder for temporary files, or "" for the system's.
	Scratch string
}

// rival says what another file of the same name would hold.
type rival uint8

const (
	// otherContent must never be replaced, as a backup. To replace sameContent, as a file of an archive, would do no harm.
	otherContent rival = iota
	sameContent
)

// medium holds the files of one folder, as they are stored.
type medium interface {
	// create leaves no file unless content ends with io.EOF. Its error is fs.ErrExist if the name is taken.
	create(ctx context.Context, name string, content io.Reader, r rival) error
	open(ctx context.Context, name string) (io.ReadCloser, error)
	// list leaves out the names up to after.
	list(ctx context.Context, after string) ([]string, error)
}

// Folder is a place that holds files.
type Folder struct {
	// prefix is how the paths of its files begin.
	prefix string
	medium medium
	access Access
}

// File is a place for one file.
type File struct {
	folder *Folder
	name   string
}

// Folder returns the folder at a path or an s3:// address. It need not exist yet.
func (a Access) Folder(place string) (*Folder, error) {
	if place == Pipe || place == "" {
		return nil, fmt.Errorf("%q cannot hold many files; give a folder, or s3://BUCKET/FOLDER", place)
	}
	return a.folder(strings.TrimSuffix(place, "/") + "/")
}

func (a Access) folder(prefix string) (*Folder, error) {
	if address, ok := strings.CutPrefix(prefix, "s3://"); ok {
		b, err := a.S3.connect(address)
		return &Folder{prefix, b, a}, err
	}
	if scheme, _, ok := strings.Cut(prefix, "://"); ok {
		return nil, fmt.Errorf("%s:// is not supported; give a path, or s3://BUCKET/NAME", scheme)
	}
	return &Folder{prefix, disk(prefix + "."), a}, nil
}

// File returns the file at a path or an s3:// address, or the Pipe.
func (a Access) File(place string) (File, error) {
	if place == Pipe {
		return File{&Folder{"", pipe{a.Stdin, a.Stdout}, a}, "the piped backup"}, nil
	}
	split := strings.LastIndex(place, "/") + 1
	if split == len(place) {
		return File{}, fmt.Errorf("%q does not end in the name of a file", place)
	}
	folder, err := a.folder(place[:split])
	return File{folder, place[split:]}, err
}

func (f *Folder) String() string { return f.prefix }

// Encrypts reports whether new files are encrypted.
func (f *Folder) Encrypts() bool { return len(f.access.Key.recipients) > 0 }

// File returns the file of that name.
func (f *Folder) File(name string) File { return File{f, name} }

// List returns the names of the files, in no order.
func (f *Folder) List(ctx context.Context) ([]string, error) { return f.ListAfter(ctx, "") }

// ListAfter is List for the names that sort after one.
func (f *Folder) ListAfter(ctx context.Context, name string) ([]string, error) {
	names, err := f.medium.list(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be listed: %w", f, err)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == probeName }), nil
}

func (f File) String() string { return f.folder.prefix + f.name }

// IsPipe reports whether what has been written cannot be taken back.
func (f File) IsPipe() bool {
	_, is := f.folder.medium.(pipe)
	return is
}

// errAbandoned stands in for a writer's own error, which a medium might take for the end of the content.
var errAbandoned = errors.New("the file was abandoned")

// Stream makes the file from what write writes, unless that fails.
func (f File) Stream(ctx context.Context, write func(io.Writer) error) error {
	content, feed := io.Pipe()
	stored := make(chan error, 1)
	go func() {
		stored <- f.create(ctx, content, otherContent)
		content.Close()
	}()
	err := f.folder.access.Key.encrypt(feed, write)
	if err == nil {
		feed.Close()
		return <-stored
	}
	select {
	case cause := <-stored:
		return cause
	default:
		feed.CloseWithError(errAbandoned)
		<-stored
		return err
	}
}

// Write makes the file from content that is at hand.
func (f File) Write(ctx context.Context, content []byte) error {
	return f.Stream(ctx, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

func (f File) create(ctx context.Context, content io.Reader, r rival) error {
	err := f.folder.medium.create(ctx, f.name, content, r)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s: %w, and a backup never replaces a file; give another name", f, err)
	} else if errors.Is(err, ErrInDoubt) {
		return fmt.Errorf("%s: %w", f, err)
	} else if err != nil {
		return fmt.Errorf("%s cannot be written: %w", f, err)
	}
	return nil
}

// Read hands the file's content to read, decrypted if need be. Its errors leave it to the caller to name the file.
func (f File) Read(ctx context.Context, read func(io.Reader) error) error {
	stored, err := f.folder.medium.open(ctx, f.name)
	if err != nil {
		return err
	}
	defer stored.Close()
	content, err := f.folder.access.Key.decrypt(stored)
	if err != nil {
		return err
	}
	return read(content)
}

// Local returns the file in a form that can be read often, and as slowly as need be. Unless it is an ordinary file on a disk,
// that is a scratch copy, which is still encrypted and lasts until release is called.
func (f File) Local(ctx context.Context) (local File, release func(), err error) {
	if _, onDisk := f.folder.medium.(disk); onDisk {
		if info, err := os.Stat(f.String()); err != nil || info.Mode().IsRegular() {
			return f, func() {}, err
		}
	}
	stored, err := f.folder.medium.open(ctx, f.name)
	if err != nil {
		return f, nil, err
	}
	defer stored.Close()
	scratch, err := newScratchCopy(f.folder.access.Scratch, stored)
	if err != nil {
		return f, nil, fmt.Errorf("it cannot be copied to the scratch folder: %w", err)
	}
	return File{&Folder{f.folder.prefix, scratch, f.folder.access}, f.name}, func() { scratch.file.Close() }, nil
}
