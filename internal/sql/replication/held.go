package replication

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"tidewater/internal/sql/fail"
)

// A reader may stop reading for minutes, and must not keep a large row's room from other streams meanwhile. So nothing is written while
// a stream has such room. Its messages are held back, compressed, which leaves about as much of a row as the commit itself has.

// heldPart is how much of a message is compressed, and later sent, at a time.
const heldPart = 256 << 10

// heldMessage is a CopyData that is yet to be written.
type heldMessage struct {
	head  []byte
	size  int
	parts [][]byte
}

func (s *Stream) holdBack(head, data []byte) {
	m := heldMessage{head: slices.Clone(head), size: len(head) + len(data)}
	for part := range slices.Chunk(data, heldPart) {
		s.buf = s2.Encode(s.buf[:cap(s.buf)], part)
		m.parts = append(m.parts, slices.Clone(s.buf))
	}
	s.held = append(s.held, m)
}

// hold keeps all messages back, until send is called.
func (s *Stream) hold() (send func()) {
	s.held = []heldMessage{}
	return func() {
		all := s.held
		s.held = nil
		for _, m := range all {
			s.out.BeginCopyData(m.size)
			s.write(m.head)
			for _, part := range m.parts {
				s.buf = fail.Must(s2.Decode(s.buf[:cap(s.buf)], part))
				s.write(s.buf)
			}
		}
	}
}
