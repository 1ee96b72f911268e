package session

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/advisory"
)

// A program's preamble has what its attempts at the gateway have found that its reruns will need: the
// values that are theirs to keep, and what is to be known of the connection. Most programs have none.

// sender is what a rerun knows of its connection.
type sender struct {
	known   bool
	process uint32
	fence   advisory.Fence
}

func (s *sender) Fields(c *wire.Codec) {
	wire.Int(c, &s.process)
	s.fence.Fields(c)
}

// maxEncodedRuns is more than a transaction has that is small enough for a rerun.
const maxEncodedRuns = 512

// encodePreamble brings s.preamble up to date.
func (s *Session) encodePreamble() {
	s.preamble = s.preamble[:0]
	if len(s.draws.latest) > 0 {
		s.preamble = append(s.preamble, programHasDrawn)
	}
	keepsClaimed := s.program.replays && s.settings.replay
	for i := range s.draws.runs[:min(len(s.draws.runs), maxEncodedRuns)] {
		if run := &s.draws.runs[i]; run.origin == cached || keepsClaimed {
			s.preamble = wire.Append(append(s.preamble, programDraws), run)
		}
	}
	if h := s.locks.holder; h != nil || s.showsProcess {
		from := sender{process: s.process}
		if h != nil {
			from.fence = h.Fence()
		}
		s.preamble = wire.Append(append(s.preamble, programSender), &from)
	}
}

// decodePreamble returns the rest of an encoded program.
func (p *program) decodePreamble(encoded []byte) []byte {
	p.draws.runs, p.sender = p.draws.runs[:0], sender{}
	if p.hasDrawn = len(encoded) > 0 && encoded[0] == programHasDrawn; p.hasDrawn {
		encoded = encoded[1:]
	}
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
