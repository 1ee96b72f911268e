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
	"net/http"
	"strconv"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// A file is one line of text, which gives its kind and format, and then a Zstandard stream of frames: a header,
// bodies, and a trailer. Each frame is its kind, four bytes of length, and its fields.

// fileKind says what a file is called, and which of its formats this release reads.
type fileKind struct {
	name string
	// untied is the last that names no epoch, and what the commands read that do not say which they want.
	oldest, untied, newest int
}

// query ends a request for such a file.
func (k fileKind) query() string { return fmt.Sprint("&format=", k.newest) }

// askedBy returns the kind with the newest format that the request's sender reads, which may be of the release before.
// Until an upgrade is finalized, that release must be able to read every file, since the cluster may go back to it.
func (k fileKind) askedBy(r *http.Request, active wire.Format) fileKind {
	if active < wire.Format10 {
		k.newest = k.untied
	}
	asked, _ := strconv.Atoi(r.FormValue("format"))
	k.newest = min(max(asked, k.untied), k.newest)
	return k
}

func (k fileKind) firstLine() string { return "Tidewater " + k.name + ", format %d\n" }

// The kinds of frame. A failure is how a node says why it stops in the middle.
const (
	headerFrame byte = iota + 1
	bodyFrame
	trailerFrame
	failureFrame
)

// maxFrame has room for the largest commit that can be written, after a body that was nearly full.
const maxFrame = 2 * txn.MaxWholeBytes

// trailer has the SHA-256 of all frames before it.
type trailer struct{ sum []byte }

type failure struct{ message string }

func (f *failure) Error() string        { return f.message }
func (f *failure) Is(target error) bool { return f.message == target.Error() }

func (t *trailer) Fields(c *wire.Codec) { wire.Bytes(c, &t.sum) }
func (f *failure) Fields(c *wire.Codec) { wire.String(c, &f.message) }

// writer writes a file.
type writer struct {
	stream *zstd.Encoder
	sum    hash.Hash
	frame  []byte
}

func newWriter(w io.Writer, kind fileKind) (*writer, error) {
	if _, err := fmt.Fprintf(w, kind.firstLine(), kind.newest); err != nil {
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

// finish ends the file: as a whole one, unless it has failed.
func (w *writer) finish(failed error) error {
	if failed != nil {
		return errors.Join(w.write(failureFrame, &failure{failed.Error()}), w.stream.Close())
	}
	return errors.Join(w.write(trailerFrame, &trailer{w.sum.Sum(nil)}), w.stream.Close())
}

// readFrames hands a file's header and then each of its bodies to a function, which may keep it. It returns nil
// only if the file is whole, and as it was written.
func readFrames(r io.Reader, file fileKind, readHeader func(format int, fields []byte) error, readBody func(fields []byte) error) error {
	buffered, format := bufio.NewReader(r), 0
	if line, err := buffered.ReadSlice('\n'); err != nil && err != io.EOF && err != bufio.ErrBufferFull {
		return fmt.Errorf("it is damaged, or cannot be read: %w", err)
	} else if _, err := fmt.Sscanf(string(line), file.firstLine(), &format); err != nil {
		return errors.New("it is not a Tidewater " + file.name)
	} else if format < file.oldest || format > file.newest {
		return fmt.Errorf("it has format %d and this release reads only %d to %d; use the release that made it", format, file.oldest, file.newest)
	}
	stream, err := zstd.NewReader(buffered)
	if err != nil {
		return err
	}
	defer stream.Close()

	sum := sha256.New()
	for frames := 0; ; frames++ {
		before := sum.Sum(nil)
		kind, fields, err := readFrame(io.TeeReader(stream, sum))
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return errors.New("it is partial or damaged: it ends too soon")
		} else if err != nil {
			return fmt.Errorf("it is damaged, or cannot be read: %w", err)
		}
		t, f := new(trailer), new(failure)
		switch {
		case kind == failureFrame && wire.Decode(fields, f) == nil:
			return fmt.Errorf("the node could not finish it: %w", f)
		case frames == 0 && kind == headerFrame:
			err = readHeader(format, fields)
		case frames > 0 && kind == bodyFrame:
			err = readBody(fields)
		case frames > 0 && kind == trailerFrame && wire.Decode(fields, t) == nil:
			if _, err := io.ReadFull(stream, make([]byte, 1)); err != io.EOF || !bytes.Equal(t.sum, before) {
				return errors.New("it is damaged: it does not match its checksum")
			}
			return nil
		default:
			err = wire.ErrMalformed
		}
		if errors.Is(err, wire.ErrMalformed) {
			return fmt.Errorf("it is damaged: frame %d makes no sense", frames)
		} else if err != nil {
			return err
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
