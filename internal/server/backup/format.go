// Package backup copies a database at one timestamp into a file, and loads such a file into a new cluster.
//
// A backup holds the stored keys and values, and the catalog as it is stored. So it has every table,
// index, function, role and grant without knowing what they are, and a restore runs no SQL. Keys name
// buckets and not nodes, so the new cluster may have any size.
//
// A file is one line of text, which gives the format, and then a Zstandard stream of frames: a header,
// batches of rows, and a trailer. Each frame is its kind, four bytes of length, and its fields.
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// format must rise with any change to these frames, or to how keys, rows or the catalog are stored. An earlier
// release would silently leave out what it does not know. This one reads all formats from oldestFormat on.
const (
	format, oldestFormat = 4, 1
	firstLine            = "Tidewater backup, format %d\n"
)

// The kinds of frame. A failure is how a node says why it stops in the middle.
const (
	headerFrame byte = iota + 1
	batchFrame
	trailerFrame
	failureFrame
)

// maxFrame has room for the largest row that can be written, after a batch that was nearly full.
const maxFrame = 2 * txn.MaxWriteBytes

// ownTables are those of the database's own tables that a backup holds.
var ownTables = []keys.Table{keys.NameTable, keys.SeriesTable, keys.CounterTable, keys.GenerationTable}

type header struct {
	// id is random, and lets an unfinished restore be told from one of another backup.
	id      uint64
	cluster string
	taken   clock.Timestamp
	catalog []byte
}

type batch struct{ rows []row }

type row struct {
	key   keys.Key
	value []byte
}

// trailer has the SHA-256 of all frames before it.
type trailer struct{ sum []byte }

type failure struct{ message string }

func (f *failure) Error() string        { return f.message }
func (f *failure) Is(target error) bool { return f.message == target.Error() }

func (h *header) Fields(c *wire.Codec) {
	wire.Fixed(c, &h.id)
	wire.String(c, &h.cluster)
	wire.Fixed(c, &h.taken)
	wire.Bytes(c, &h.catalog)
}

func (b *batch) Fields(c *wire.Codec)   { wire.Slice(c, &b.rows) }
func (t *trailer) Fields(c *wire.Codec) { wire.Bytes(c, &t.sum) }
func (f *failure) Fields(c *wire.Codec) { wire.String(c, &f.message) }

func (r *row) Fields(c *wire.Codec) {
	wire.Bytes(c, &r.key)
	wire.Bytes(c, &r.value)
	c.Require(r.value != nil && len(r.key) >= keys.HeaderLen && (r.key.Table() >= keys.FirstUserTable || slices.Contains(ownTables, r.key.Table())))
}

// writer writes a backup.
type writer struct {
	stream *zstd.Encoder
	sum    hash.Hash
	frame  []byte
}

func newWriter(w io.Writer) (*writer, error) {
	if _, err := fmt.Fprintf(w, firstLine, format); err != nil {
		return nil, err
	}
	stream, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	return &writer{stream: stream, sum: sha256.New()}, err
}

func (w *writer) write(kind byte, v wire.Value) error {
	w.frame = wire.Append(append(w.frame[:0], kind, 0, 0, 0, 0), v)
	binary.BigEndian.PutUint32(w.frame[1:], uint32(len(w.frame)-5))
	w.sum.Write(w.frame)
	_, err := w.stream.Write(w.frame)
	return err
}

// finish ends the backup: as a whole one, unless it has failed.
func (w *writer) finish(failed error) error {
	if failed != nil {
		return errors.Join(w.write(failureFrame, &failure{failed.Error()}), w.stream.Close())
	}
	return errors.Join(w.write(trailerFrame, &trailer{w.sum.Sum(nil)}), w.stream.Close())
}

// read hands each batch of a backup to visit, which may keep it. It returns the header only if the
// backup is whole, and as it was written.
func read(r io.Reader, visit func(*batch) error) (*header, error) {
	buffered, found := bufio.NewReader(r), 0
	if line, err := buffered.ReadSlice('\n'); err != nil && err != io.EOF && err != bufio.ErrBufferFull {
		return nil, err
	} else if _, err := fmt.Sscanf(string(line), firstLine, &found); err != nil {
		return nil, errors.New("it is not a Tidewater backup")
	} else if found < oldestFormat || found > format {
		return nil, fmt.Errorf("it has format %d and this release reads only %d to %d; use the release that made it", found, oldestFormat, format)
	}
	stream, err := zstd.NewReader(buffered)
	if err != nil {
		return nil, err
	}
	defer stream.Close()

	sum, h := sha256.New(), new(header)
	for frames := 0; ; frames++ {
		before := sum.Sum(nil)
		kind, body, err := readFrame(io.TeeReader(stream, sum))
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, errors.New("it is partial or damaged: it ends too soon")
		} else if err != nil {
			return nil, fmt.Errorf("it is damaged: %w", err)
		}
		b, t, f := new(batch), new(trailer), new(failure)
		switch {
		case kind == failureFrame && wire.Decode(body, f) == nil:
			return nil, fmt.Errorf("the node could not finish it: %w", f)
		case frames == 0 && kind == headerFrame && wire.Decode(body, h) == nil:
		case frames > 0 && kind == batchFrame && wire.Decode(body, b) == nil && len(b.rows) > 0:
			if err := visit(b); err != nil {
				return nil, err
			}
		case frames > 0 && kind == trailerFrame && wire.Decode(body, t) == nil:
			if _, err := io.ReadFull(stream, make([]byte, 1)); err != io.EOF || !bytes.Equal(t.sum, before) {
				return nil, errors.New("it is damaged: it does not match its checksum")
			}
			return h, nil
		default:
			return nil, fmt.Errorf("it is damaged: frame %d makes no sense", frames)
		}
	}
}

func readFrame(r io.Reader) (kind byte, body []byte, err error) {
	var head [5]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(head[1:])
	if size > maxFrame {
		return 0, nil, fmt.Errorf("a frame claims to have %d bytes", size)
	}
	body = make([]byte, size)
	_, err = io.ReadFull(r, body)
	return head[0], body, err
}
