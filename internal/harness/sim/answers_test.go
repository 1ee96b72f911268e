package sim

import (
	"bytes"
	"strings"
	"testing"
	"time"
)

// secret is sent only backwards, so it is in nothing but answers.
const secret, backwards = "4111-secret-pan", "nap-terces-1114"

func (s *stage) expectOnNoDisk(text string) {
	s.runFor(time.Second)
	for _, m := range s.machines {
		for name, file := range m.disk.names {
			s.expect(!bytes.Contains(file.data, []byte(text)), "%s has %q in %s", m.id, text, name)
		}
	}
}

func TestReadLeavesNothingInTheLog(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		const reveal = "SELECT reverse($1) FROM cards WHERE id = $2"
		east := s.connect(s.east)
		before := countersOf(s.east).Commits.Load()
		got := east.repeat(reveal, backwards, 1).last.value()
		s.expect(strings.Contains(got, secret), "the read gives %s", got)
		s.expectOnNoDisk(secret)
		s.expect(countersOf(s.east).Commits.Load() == before, "no read is a commit")
	}, withSQL, withCalls)
}
