package datagram

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"tidewater/internal/base/wire"
)

// On a connection, each packet or ack follows its length. TLS and TCP do what a datagram's seal does.

func appendFramed(buf []byte, v wire.Value) []byte {
	start := len(buf)
	buf = wire.Append(append(buf, 0, 0), v)
	binary.LittleEndian.PutUint16(buf[start:], uint16(len(buf)-start-2))
	return buf
}

// readFramed fills v, which is good until the next read from in, and returns its size.
func readFramed(in *bufio.Reader, v wire.Value) (int, error) {
	var length [2]byte
	if _, err := io.ReadFull(in, length[:]); err != nil {
		return 0, err
	}
	size := int(binary.LittleEndian.Uint16(length[:]))
	if size > maxDatagram {
		return 0, fmt.Errorf("%w: a packet of %d bytes", wire.ErrMalformed, size)
	}
	body, err := in.Peek(size)
	if err != nil {
		return 0, err
	}
	_, _ = in.Discard(size) // It is buffered.
	return len(length) + size, wire.Decode(body, v)
}

var errImpossible = fmt.Errorf("%w: a packet does not fit its stream", wire.ErrMalformed)
