package transport

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/klauspost/compress/zstd"
)

// A light stream's messages are too small to compress one by one, but each is much like the last. So between sites
// they go through one Zstandard stream that lasts as long as the connection. A ping then shrinks to a quarter, a
// request to a third and a log entry to half. It costs some 15 µs a frame, which only a light stream or a narrow link is worth.
//
// Such a frame is a sequel. Its body is the size of the frames that it holds, and the next piece of that stream.
const (
	sequelWindow = 32 << 10
	// maxSequel keeps a sender for about half a millisecond.
	maxSequel = 128 << 10
)

// sequelWriter makes sequels. The zero value is ready, and takes its half a MiB at the first use.
type sequelWriter struct {
	encoder *zstd.Encoder
	out     bytes.Buffer
}

// pack returns a frame that holds the others. It lasts until the next call, and must be sent.
func (w *sequelWriter) pack(frames []byte) []byte {
	if w.encoder == nil {
		// It fails only for options that are out of range.
		w.encoder, _ = zstd.NewWriter(&w.out, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(sequelWindow),
			zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	}
	var header [frameHeader + binary.MaxVarintLen32]byte
	w.out.Reset()
	w.out.Write(binary.AppendUvarint(header[:frameHeader], uint64(len(frames))))
	_, _ = w.encoder.Write(frames) // Writing to memory does not fail.
	_ = w.encoder.Flush()
	fillHeader(w.out.Bytes(), packedBit|sequelBit)
	return w.out.Bytes()
}

// sequelReader reads the sequels of one connection, in order. It must not be copied.
type sequelReader struct {
	decoder *zstd.Decoder
	in      bytes.Reader
}

func (r *sequelReader) unpack(body []byte) ([]byte, error) {
	size, n := binary.Uvarint(body)
	if n <= 0 || size > maxSequel {
		return nil, errBadPacking
	}
	r.in.Reset(body[n:])
	if r.decoder == nil {
		r.decoder, _ = zstd.NewReader(&r.in, zstd.WithDecoderMaxWindow(sequelWindow), zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true))
	}
	frames := make([]byte, size)
	if _, err := io.ReadFull(r.decoder, frames); err != nil || r.in.Len() > 0 {
		return nil, errBadPacking
	}
	return frames, nil
}
