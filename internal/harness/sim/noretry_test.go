package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/pgerr"
)

func TestClientsThatDoNotRetryKeepNobodyWaiting(t *testing.T) {
	t.Parallel()
	const prompt = time.Second
	if longest := longestWaitOfLosers(t, true); longest > prompt {
		t.Errorf("on a new connection for each round, a statement took %v", longest)
	}
	var evidence error
	if longest := longestWaitOfLosers(t, false); longest > prompt {
		evidence = fmt.Errorf("a statement took %v", longest)
	}
	knownbug.Always(t, "client-that-does-not-retry-reserves-a-table", evidence)
}

// longestWaitOfLosers has a client at each site lose by write skew, give that transaction up, and go on to other rows. No two share a row.
func longestWaitOfLosers(t *testing.T, reconnect bool) (longest time.Duration) {
	const rounds = 8
	script(t, func(s *stage) {
		s.connect(s.central).run("CREATE TABLE duties (round int, k int, on_call bool NOT NULL, PRIMARY KEY (round, k))")
		running, lost := len(s.machines), 0
		for i, m := range s.machines {
			c, partner := s.connect(m), s.connect(m)
			ask := func(of *terminal, texts ...string) {
				var statements []statement
				for _, text := range texts {
					statements = append(statements, sql(text))
				}
				began := s.now
				of.last = of.conn.say(statements...)
				longest = max(longest, s.now-began)
			}
			c.start(func() {
				for round := i * rounds; round < (i+1)*rounds; round++ {
					ask(c, fmt.Sprintf("INSERT INTO duties VALUES (%d, 1, true)", round))
					ask(c, "BEGIN")
					ask(c, fmt.Sprintf("SELECT k FROM duties WHERE round = %d AND on_call", round))
					partner.start(func() {
						ask(partner, fmt.Sprintf("UPDATE duties SET on_call = false WHERE round = %d AND k = 1 AND (SELECT on_call FROM duties WHERE round = %[1]d AND k = 0) IS NULL", round))
					})
					for partner.waiting() {
						c.conn.sleep(ms)
					}
					ask(c, fmt.Sprintf("INSERT INTO duties VALUES (%d, 0, false)", round), "COMMIT")
					if c.last.err != nil && c.last.err.Code == pgerr.SerializationFailure {
						lost++
					}
					if c.conn.status != 'I' {
						ask(c, "ROLLBACK")
					}
					if reconnect {
						c.conn = c.conn.connect()
					}
				}
				running--
			})
		}
		s.within(5*time.Minute, "all rounds end", func() bool { return running == 0 })
		s.expect(lost == rounds*len(s.machines), "each round gets 40001, but %d did", lost)
	}, withSQL, coarse)
	return longest
}
