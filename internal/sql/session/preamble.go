package session

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/advisory"
)

// A program's preamble has what its attempts at the gateway have found that its reruns will need: the
// values that they drew, and what is to be known of the connection. Most programs have none.

// sender is what a rerun knows of its connection.
type sender struct {
	known   bool
	process uint32
	fence   advisory.Fence
	// clock is the time of the gateway's last attempt. One that has been held up by a table's lock must not write a
	// time from before that, which the lock's holder has taken for past.
	clock int64
}

func (s *sender) Fields(c *wire.Codec) {
	wire.Int(c, &s.process)
	s.fence.Fields(c)
	wire.Int(c, &s.clock)
}

// maxEncodedRuns is more than a transaction has that is small enough for a rerun.
const maxEncodedRuns = 512

// encodePreamble brings s.preamble up to date.
func (s *Session) encodePreamble() {
	s.preamble = s.preamble[:0]
	for i := range s.draws.runs[:min(len(s.draws.runs), maxEncodedRuns)] {
		s.preamble = wire.Append(append(s.preamble, programDraws), &s.draws.runs[i])
	}
	if h := s.locks.holder; h != nil || s.showsProcess || s.attempts > 1 {
		from := sender{process: s.process, clock: int64(s.db.Now())}
		if h != nil {
			from.fence = h.Fence()
		}
		s.preamble = wire.Append(append(s.preamble, programSender), &from)
	}
}

// decodePreamble returns the rest of an encoded program.
func (p *program) decodePreamble(encoded []byte) []byte {
	p.draws.runs, p.sender = p.draws.runs[:0], sender{}
	for len(encoded) > 0 && (encoded[0] == programDraws || encoded[0] == programSender) {
		c := wire.Decoder(encoded[1:])
		if encoded[0] == programSender {
			p.sender.known = true
			p.sender.Fields(&c)
		} else {
			p.draws.runs = append(p.draws.runs, valueRun{})
			p.draws.runs[len(p.draws.runs)-1].Fields(&c)
		}
		if c.Err() != nil {
			return nil
		}
		encoded = c.Buffer()
	}
	return encoded
}
