package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

// winsInFiveTries retries a transaction that thinks before its COMMIT.
func (t *terminal) winsInFiveTries(begin string, think time.Duration) bool {
	for range 5 {
		t.run("%s", begin)
		if t.runFor(think); t.send("COMMIT").await().last.err == nil {
			return true
		}
		t.gets(pgerr.SerializationFailure)
	}
	return false
}

func TestRetryThatStraysIntoAnotherPartitionEachTimeWins(t *testing.T) {
	t.Parallel()
	const takeOldest = "DELETE FROM jobs WHERE (id, k) = (SELECT id, k FROM jobs ORDER BY id LIMIT 1)"
	script(t, func(s *stage) {
		west := s.connect(s.west)
		west.run("CREATE TABLE jobs (id int, k int, PRIMARY KEY (id, k)) PARTITION BY LIST (k)")
		for k := range 23 {
			west.run("CREATE TABLE jobs%d PARTITION OF jobs FOR VALUES IN (%[1]d)", k)
		}
		west.run("INSERT INTO jobs SELECT i, mod(i, 23) FROM generate_series(1, 1000) i")
		s.runFor(time.Second)
		stop := keepDoing(func(c *connection) { c.say(sql(takeOldest)) }, s.connect(s.east))
		for range 3 {
			s.expect(west.winsInFiveTries("BEGIN ISOLATION LEVEL REPEATABLE READ; "+takeOldest, 200*ms), "it wins within five tries")
		}
		stop()
	}, withSQL)
}
