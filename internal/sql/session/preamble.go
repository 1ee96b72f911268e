package session

import (
	"slices"
	"strings"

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

// readSetting is an answer of current_setting.
type readSetting struct {
	name, value []byte
	exists      bool
}

func (s *readSetting) Fields(c *wire.Codec) {
	wire.Bytes(c, &s.name)
	wire.Bytes(c, &s.value)
	wire.Bool(c, &s.exists)
}

// A rerun that wants a setting beyond these limits goes back to its gateway.
const maxEncodedSettings, maxEncodedSettingBytes = 16, 4 << 10

func (s *Session) noteSettingRead(name string) {
	if len(s.settingsRead) < maxEncodedSettings && name != statusSetting && !slices.Contains(s.settingsRead, name) {
		s.settingsRead = append(s.settingsRead, strings.Clone(name))
	}
}

// encodeSettings adds the settings that the transaction has read, if all of its statements and its commit have the same ones.
func (s *Session) encodeSettings() {
	if len(s.settingsRead) == 0 || slices.ContainsFunc(s.program.ops, func(o op) bool { return o.kind == opExecute && o.settings != s.settings }) {
		return
	}
	for _, name := range s.settingsRead {
		if value, exists := s.setting(s.settings, name); len(name)+len(value) <= maxEncodedSettingBytes {
			s.preamble = wire.Append(append(s.preamble, programSetting), &readSetting{[]byte(name), []byte(value), exists})
		}
	}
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
	s.encodeSettings()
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
	p.draws.runs, p.settings, p.sender = p.draws.runs[:0], p.settings[:0], sender{}
	if p.hasDrawn = len(encoded) > 0 && encoded[0] == programHasDrawn; p.hasDrawn {
		encoded = encoded[1:]
	}
	for len(encoded) > 0 && (encoded[0] == programDraws || encoded[0] == programSender || encoded[0] == programSetting) {
		c := wire.Decoder(encoded[1:])
		switch encoded[0] {
		case programSender:
			p.sender.known = true
			p.sender.Fields(&c)
		case programSetting:
			p.settings = append(p.settings, readSetting{})
			p.settings[len(p.settings)-1].Fields(&c)
		default:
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
