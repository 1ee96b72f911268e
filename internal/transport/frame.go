package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"tidewater/internal/base/wire"
)

// A frame is the length of its body, the body's checksum, and the body. That is a message, or if the
// length has packedBit, other frames in compressed form.
const (
	frameHeader = 8
	packedBit   = 1 << 31
	// maxFrame has room for the largest transaction.
	maxFrame = 1 << 30
	maxHello = 1 << 10

	// Batches of requests and commits shrink to half or less, for about a nanosecond and a half a byte.
	// Fewer bytes than minPacked gain too little. maxPacked bounds what is compressed before any is sent.
	minPacked, maxPacked = 2 << 10, 4 << 20
	// quickBytes are written or read in passing, by a thread that has other work. More are left to the connection's goroutine.
	quickBytes = 256 << 10

	// A frame of over tricklePiece that is slow to arrive is reported every trickleEvery.
	tricklePiece, trickleEvery = 16 << 10, 100 * time.Millisecond
)

func appendFrame(buf []byte, v wire.Value) []byte {
	start := len(buf)
	buf = wire.Append(append(buf, make([]byte, frameHeader)...), v)
	fillHeader(buf[start:], 0)
	return buf
}

func fillHeader(frame []byte, flags uint32) {
	body := frame[frameHeader:]
	binary.LittleEndian.PutUint32(frame, uint32(len(body))|flags)
	binary.LittleEndian.PutUint32(frame[4:], wire.Checksum(body))
}

// frameWriter compresses the frames that it writes, where that pays.
type frameWriter struct {
	to io.Writer
	// plain says that it never does. Inside a site, TCP carries a byte for less than compression takes to save it.
	plain  bool
	packer *packer
	packed []byte
}

// write writes whole frames.
func (w *frameWriter) write(frames []byte) error {
	for len(frames) > 0 {
		size := frameLen(frames)
		for size < len(frames) && size+frameLen(frames[size:]) <= maxPacked {
			size += frameLen(frames[size:])
		}
		if _, err := w.to.Write(w.pack(frames[:size])); err != nil {
			return err
		}
		frames = frames[size:]
	}
	if cap(w.packed) > keptBuffer {
		w.packed = nil
	}
	return nil
}

func frameLen(frames []byte) int { return frameHeader + int(binary.LittleEndian.Uint32(frames)) }

// pack returns one frame that holds the others, or else the frames as they are.
func (w *frameWriter) pack(frames []byte) []byte {
	if w.plain || len(frames) < minPacked || len(frames) > maxPacked {
		return frames
	}
	if w.packed = w.packer.append(append(w.packed[:0], make([]byte, frameHeader)...), frames); len(w.packed) > len(frames)*7/8 {
		return frames
	}
	fillHeader(w.packed, packedBit)
	return w.packed
}

// frameReader reads messages, whether or not they were packed.
type frameReader struct {
	from io.Reader
	// unpacked are the frames that are left of the last packed one.
	unpacked []byte
	// packed is memory for the next packed frame, which no message keeps.
	packed []byte
	// trickling, if set, is called now and then while a large frame is slow to arrive.
	trickling func()
	// reported is when that was last called for this frame, or else when its first piece came.
	reported time.Time
	// These save an allocation for each message.
	header  [frameHeader]byte
	decoder wire.Codec
}

// read fills v from the next message, which may have up to limit bytes. v keeps the frame's memory.
func (r *frameReader) read(limit uint32, v wire.Value) error {
	if len(r.unpacked) == 0 {
		body, packed, err := r.readFrame(limit)
		if err != nil {
			return err
		} else if !packed {
			return r.decode(body, v)
		}
		if size, err := s2.DecodedLen(body); err != nil || size > min(maxPacked, int(limit)) {
			return errBadPacking
		}
		if r.unpacked, err = s2.Decode(nil, body); err != nil {
			return errBadPacking
		}
	}
	if len(r.unpacked) < frameHeader || frameLen(r.unpacked) > len(r.unpacked) {
		return errBadPacking
	}
	frame := slices.Clip(r.unpacked[:frameLen(r.unpacked)])
	if r.unpacked = r.unpacked[len(frame):]; len(r.unpacked) == 0 {
		r.unpacked = nil // or an idle connection would keep the last batch
	}
	if err := verify(frame, frame[frameHeader:]); err != nil {
		return err
	}
	return r.decode(frame[frameHeader:], v)
}

func (r *frameReader) decode(body []byte, v wire.Value) error {
	r.decoder = wire.Decoder(body)
	v.Fields(&r.decoder)
	err := r.decoder.End()
	r.decoder = wire.Codec{}
	return err
}

var errBadPacking = fmt.Errorf("%w: a compressed frame does not hold whole frames", wire.ErrMalformed)

func (r *frameReader) readFrame(limit uint32) (body []byte, packed bool, err error) {
	header := r.header[:]
	if _, err := io.ReadFull(r.from, header); err != nil {
		return nil, false, err
	}
	length := binary.LittleEndian.Uint32(header)
	size := length &^ packedBit
	if size > limit {
		return nil, false, fmt.Errorf("%w: a frame of %d bytes, where the limit is %d", wire.ErrMalformed, size, limit)
	}
	if packed = size != length; packed && size <= quickBytes {
		r.packed = slices.Grow(r.packed[:0], int(size))
		body = r.packed[:size]
	} else {
		body = make([]byte, size)
	}
	if err := r.fill(body); err != nil {
		return nil, false, err
	}
	return body, packed, verify(header, body)
}

func (r *frameReader) fill(body []byte) error {
	if r.trickling != nil && len(body) > tricklePiece {
		for r.notePiece(); len(body) > tricklePiece; r.notePiece() {
			n, err := io.ReadAtLeast(r.from, body, tricklePiece)
			if body = body[n:]; err != nil {
				return err
			}
		}
	}
	r.reported = time.Time{}
	_, err := io.ReadFull(r.from, body)
	return err
}

// notePiece is called whenever more of a large frame has come.
func (r *frameReader) notePiece() {
	if now := time.Now(); r.reported.IsZero() {
		r.reported = now
	} else if now.Sub(r.reported) > trickleEvery {
		r.reported = now
		r.trickling()
	}
}

func verify(header, body []byte) error {
	if wire.Checksum(body) != binary.LittleEndian.Uint32(header[4:]) {
		return fmt.Errorf("%w: a frame fails its checksum", wire.ErrMalformed)
	}
	return nil
}
