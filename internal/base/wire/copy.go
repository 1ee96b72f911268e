package wire

import "slices"

// One copy cannot be interrupted, and a collection that begins meanwhile stops every goroutine until it ends. For
// the largest entries that is long enough for an adjudicator to be given up. So they are copied in steps.
const copyStep = 256 << 10

// Extend is append for data that may be large.
func Extend(buf, data []byte) []byte {
	if len(buf)+len(data) <= copyStep {
		return append(buf, data...)
	}
	return appendInSteps(Grow(buf, len(data)), data)
}

// Grow makes room for so many more bytes.
func (c *Codec) Grow(bytes int) { c.buf = Grow(c.buf, bytes) }

// Grow is slices.Grow for a buffer that may be large.
func Grow(buf []byte, bytes int) []byte {
	if size := len(buf) + bytes; size > cap(buf) && size > copyStep {
		return appendInSteps(make([]byte, 0, max(size+size/64, 2*len(buf))), buf)
	}
	return slices.Grow(buf, bytes)
}

func appendInSteps(buf, data []byte) []byte {
	if len(data) <= copyStep {
		return append(buf, data...)
	}
	// A call is where a goroutine can be stopped.
	return appendInSteps(appendInSteps(buf, data[:len(data)/2]), data[len(data)/2:])
}
