package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/shortcut"
)

const addToTotal = "UPDATE totals SET n = n + 1 WHERE id = 1"

// A batch adds to a total, and loses over another of its rows. Its retry reserves those, and takes seconds to send its pieces.
func TestRetryOfALargeCommitHoldsUpNobodyWhoOnlySharesItsTotal(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		rival, adder, batch := s.connect(s.east), s.connect(s.central), s.connect(s.west)
		rival.run("CREATE TABLE photos (id int PRIMARY KEY, n int, photo text); CREATE TABLE totals (id int PRIMARY KEY, n int)")
		rival.run("INSERT INTO photos SELECT i, 0, repeat('x', 1000) FROM generate_series(1, 40) i; INSERT INTO totals VALUES (1, 0)")
		s.runFor(time.Second)
		sizes := &s.west.process.cores.Gateway.Sizes
		sizes.WholeBytes, sizes.RequestBytes, sizes.FragmentBytes, sizes.RequestsAhead = 8<<10, 2<<10, 2<<10, 0

		batch.send(addToTotal + "; UPDATE photos SET n = n * 2 + 1")
		s.runFor(200 * ms)
		rival.run("UPDATE photos SET n = 7 WHERE id = 40")
		added, longest := 1, time.Duration(0)
		for ; batch.waiting(); added++ {
			began := s.now
			adder.run(addToTotal)
			longest = max(longest, s.now-began)
		}
		batch.gets("")
		s.expect(batch.aside("SELECT attempts FROM tidewater.last_transaction()").value() != "1", "the batch loses its first attempt")
		s.expect(longest < 500*ms, "no addition waits for the batch, but one took %v", longest)
		s.expect(adder.run("SELECT n = %d FROM totals", added) == "t", "the total has all %d additions", added)
		s.expect(adder.run("SELECT n FROM photos WHERE id = 40") == "15", "the batch follows its rival")
	}, withSQL, coarse)
}

// If the adjudicator cannot make its addition, as here where it may apply no delta, the batch must get the total reserved after all.
func TestLargeCommitThatLosesOverItsTotalWins(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		adder, batch := s.connect(s.central), s.connect(s.west)
		adder.run("CREATE TABLE photos (id int PRIMARY KEY, photo text); CREATE TABLE totals (id int PRIMARY KEY, n int)")
		adder.run("INSERT INTO totals VALUES (1, 0)")
		s.runFor(time.Second)
		s.west.process.cores.Gateway.Sizes.WholeBytes = 8 << 10

		batch.send(addToTotal + "; INSERT INTO photos SELECT i, repeat('x', 1000) FROM generate_series(1, 40) i")
		added := 1
		for ; batch.waiting(); added++ {
			adder.run(addToTotal)
		}
		batch.gets("")
		attempts := batch.aside("SELECT attempts FROM tidewater.last_transaction()").value()
		s.expect(attempts == "3", "the batch wins its third attempt, not attempt %s", attempts)
		s.expect(adder.run("SELECT n = %d FROM totals", added) == "t", "the total has all %d additions", added)
	}, withSQL, coarse, func(s *shape) { s.shortcuts[shortcut.Deltas] = shortcut.Off })
}

// Nobody locks anything. The statement loses once, and its request for a turn is still on the way when its time is up.
func TestRetryOverASlowLinkBlamesNoLock(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		rival, far := s.connect(s.central), s.connect(s.west)
		rival.run("CREATE TABLE seats (id int PRIMARY KEY, n int)")
		rival.run("INSERT INTO seats SELECT i, 0 FROM generate_series(1, 3000) i") // Too many to be run again at the adjudicator.
		s.runFor(time.Second)
		heal := s.hinderBoth(hindrance{from: s.site(2), to: s.others(s.site(2)), delay: 2750 * ms})
		s.runFor(8 * time.Second)
		far.send("UPDATE seats SET n = n * 2 + 1")
		rival.run("UPDATE seats SET n = 7 WHERE id = 1")
		if err := far.await().last.err; err != nil && err.Code == pgerr.LockNotAvailable {
			evidence = err
		}
		heal()
	}, withSQL, coarse)
	knownbug.Always(t, "retry-over-a-slow-link-blames-a-lock", evidence)
}
