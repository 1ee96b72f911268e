package place

import (
	"bytes"
	"context"
	"io"

	"tidewater/internal/txn/spill"
)

// draftMemory is how much of a draft stays in memory.
const draftMemory = 64 << 20

// Draft is the content of a file that has no name yet, encrypted as it will be stored. One commit may have gigabytes,
// so all but its head is in a scratch file.
type Draft struct {
	scratch string
	head    []byte
	rest    spill.File
	size    int64
}

// Draft keeps what write writes, until it is discarded.
func (f *Folder) Draft(write func(io.Writer) error) (*Draft, error) {
	d := &Draft{scratch: f.access.Scratch}
	if err := f.access.Key.encrypt(draftWriter{d}, write); err != nil {
		d.Discard()
		return nil, err
	}
	return d, nil
}

type draftWriter struct{ *Draft }

func (d draftWriter) Write(p []byte) (int, error) {
	if d.size += int64(len(p)); d.size <= draftMemory {
		d.head = append(d.head, p...)
		return len(p), nil
	}
	if d.rest == nil {
		file, err := newScratchFile(d.scratch)
		if err != nil {
			return 0, err
		}
		d.rest = spill.Checked(file)
	}
	return d.rest.Write(p)
}

// Size returns its number of bytes.
func (d *Draft) Size() int64 { return d.size }

// Discard gives its room back.
func (d *Draft) Discard() {
	if d.rest != nil {
		d.rest.Close()
	}
}

// Store makes the file from a draft of its folder, whose name says what it holds. After a failure it may be called again.
func (f File) Store(ctx context.Context, d *Draft) error {
	var content io.Reader = bytes.NewReader(d.head)
	if d.rest != nil {
		content = io.MultiReader(content, io.NewSectionReader(d.rest, 0, d.size-int64(len(d.head))))
	}
	return f.create(ctx, content, sameContent)
}
