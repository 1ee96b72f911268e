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

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// fileKind is a backup, or a file of an archive. Either is one line of text, which gives its kind and format, and then a
// Zstandard stream of frames: a header, the body, and a trailer. Each frame is its kind, four bytes of length, and its fields.
type fileKind struct {
	name string
	// This program writes format, and reads all from oldest on.
	oldest, format int
}

func (k fileKind) firstLine() string { return "Tidewater " + k.name + ", format %d\n" }

// The kinds of frame. A failure is how a node says why it stops in the middle.
const (
	headerFrame byte = iota + 1
	bodyFrame
	trailerFrame
	failureFrame
)

// maxFrame has room for the largest commit, after a frame that was nearly full.
const maxFrame = 2 * txn.MaxWriteBytes

// trailer has the SHA-256 of all frames before it.
type trailer struct{ sum []byte }

type failure struct{ message string }

func (t *trailer) Fields(c *wire.Codec) { wire.Bytes(c, &t.sum) }
func (f *failure) Fields(c *wire.Codec) { wire.String(c, &f.message) }

// writer writes a file of frames.
type writer struct {
	stream *zstd.Encoder
	sum    hash.Hash
	frame  []byte
}

func newWriter(w io.Writer, kind fileKind) (*writer, error) {
	if _, err := fmt.Fprintf(w, kind.firstLine(), kind.format); err != nil {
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

// readFrames fills header, and then hands each frame of the body to visit, which may keep it. It returns nil only if
// the file is whole, and as it was written.
func readFrames[T any, P interface {
	*T
	wire.Value
}](r io.Reader, file fileKind, header wire.Value, visit func(P) error) error {
	stream, err := file.open(r)
	if err != nil {
		return err
	}
	defer stream.Close()

	sum := sha256.New()
	for frames := 0; ; frames++ {
		before := sum.Sum(nil)
		kind, data, err := readFrame(io.TeeReader(stream, sum))
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return errors.New("it is partial or damaged: it ends too soon")
		} else if err != nil {
			return fmt.Errorf("it is damaged: %w", err)
		}
		body, t, f := P(new(T)), new(trailer), new(failure)
		switch {
		case kind == failureFrame && wire.Decode(data, f) == nil:
			return fmt.Errorf("the node could not finish it: %s", f.message)
		case frames == 0 && kind == headerFrame && wire.Decode(data, header) == nil:
		case frames > 0 && kind == bodyFrame && wire.Decode(data, body) == nil:
			if err := visit(body); err != nil {
				return err
			}
		case frames > 0 && kind == trailerFrame && wire.Decode(data, t) == nil:
			if _, err := io.ReadFull(stream, make([]byte, 1)); err != io.EOF || !bytes.Equal(t.sum, before) {
				return errors.New("it is damaged: it does not match its checksum")
			}
			return nil
		default:
			return fmt.Errorf("it is damaged: frame %d makes no sense", frames)
		}
	}
}

// open checks a file's first line, and returns its frames.
func (k fileKind) open(r io.Reader) (*zstd.Decoder, error) {
	buffered, found := bufio.NewReader(r), 0
	line, err := buffered.ReadSlice('\n')
	if err != nil && err != io.EOF && err != bufio.ErrBufferFull {
		return nil, err
	}
	if _, err := fmt.Sscanf(string(line), k.firstLine(), &found); err != nil {
		return nil, fmt.Errorf("it is not a Tidewater %s", k.name)
	}
	if found < k.oldest || found > k.format {
		return nil, fmt.Errorf("it has format %d and this release reads only %d to %d; use the release that made it", found, k.oldest, k.format)
	}
	return zstd.NewReader(buffered)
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
