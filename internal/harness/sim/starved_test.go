package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

// keepDoing has each terminal repeat some work until stop is called.
func keepDoing(work func(*connection), terminals ...*terminal) (stop func()) {
	stopped := false
	for _, t := range terminals {
		t.start(func() {
			for !stopped {
				work(t.conn)
			}
		})
		t.runFor(11 * ms) // They must not go in step.
	}
	return func() {
		stopped = true
		for _, t := range terminals {
			t.await()
		}
	}
}

func (t *terminal) makeBacklog(jobs int) {
	t.run("CREATE TABLE backlog (id int PRIMARY KEY)")
	t.run("INSERT INTO backlog SELECT generate_series(1, %d)", jobs)
	t.runFor(time.Second)
}

const lockOldestJob = "SELECT id FROM backlog ORDER BY id LIMIT 1 FOR UPDATE"

// finishJob deletes the job that a query has found, if any, and ends the transaction.
func (c *connection) finishJob(found result) {
	if len(found.rows) > 0 {
		c.say(sql("DELETE FROM backlog WHERE id = " + found.value()))
	}
	c.say(sql("COMMIT"))
}

func TestRetryForTheOldestRowWins(t *testing.T) {
	t.Parallel()
	const takeOldest, tries = "DELETE FROM backlog WHERE id = (SELECT min(id) FROM backlog)", 20
	var evidence error
	script(t, func(s *stage) {
		west := s.connect(s.west)
		west.makeBacklog(1000)
		stop := keepDoing(func(c *connection) { c.say(sql(takeOldest)) }, s.connect(s.east), s.connect(s.east))
		lost := 0
		for ; lost < tries; lost++ {
			west.run("BEGIN; " + takeOldest)
			if west.send("COMMIT").await().last.err == nil {
				break
			}
			west.gets(pgerr.SerializationFailure)
		}
		if stop(); lost == tries {
			evidence = fmt.Errorf("west has lost all of %d tries", tries)
		}
	}, withSQL)
	if evidence != nil {
		t.Error(evidence)
	}
}

func TestLockOnTheHeadOfAQueueComesToEverySite(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		east, central, west := s.connect(s.east), s.connect(s.central), s.connect(s.west)
		east.makeBacklog(1000)
		jobs, timeouts := map[*connection]int{}, 0
		stop := keepDoing(func(c *connection) {
			c.say(sql("BEGIN"))
			found := c.say(sql(lockOldestJob))
			if jobs[c] += len(found.rows); found.err != nil && found.err.Code == pgerr.LockNotAvailable {
				timeouts++
			}
			c.finishJob(found)
		}, east, central, west)
		if s.runFor(25 * time.Second); timeouts > 0 {
			evidence = fmt.Errorf("%d waits ended in 55P03; east did %d jobs, central %d and west %d", timeouts, jobs[east.conn], jobs[central.conn], jobs[west.conn])
		}
		stop()
	}, withSQL)
	if evidence != nil {
		t.Error(evidence)
	}
}

// The nearer workers keep up with the new jobs, so the queue is nearly empty.
func TestSkipLockedAnswersSoonAtTheFarSite(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		west := s.connect(s.west)
		west.makeBacklog(0)
		var producers, workers []*terminal
		for range 3 {
			producers = append(producers, s.connect(s.east))
			workers = append(workers, s.connect(s.central), s.connect(s.central), s.connect(s.central), s.connect(s.central))
		}
		id := 0
		stopProducer := keepDoing(func(c *connection) {
			id++
			c.say(sql(fmt.Sprintf("INSERT INTO backlog VALUES (%d)", id)))
		}, producers...)
		stopWorkers := keepDoing(func(c *connection) {
			c.say(sql("BEGIN"))
			c.finishJob(c.aside(lockOldestJob + " SKIP LOCKED"))
		}, workers...)
		s.runFor(time.Second)
		for n := 0; n < 20 && evidence == nil; n++ {
			west.run("BEGIN")
			began := s.now
			found := west.aside(lockOldestJob + " SKIP LOCKED")
			if took := s.now - began; took > 2*time.Second {
				evidence = fmt.Errorf("the query took %v, and its error is %v", took, found.err)
			}
			west.start(func() { west.conn.finishJob(found) }).await()
		}
		stopProducer()
		stopWorkers()
	}, withSQL)
	if evidence != nil {
		t.Error(evidence)
	}
}

// Links have no width here, so the pieces are slow since they go one at a time.
func TestLargeCommitThatOutlastsEveryLeaseWins(t *testing.T) {
	t.Parallel()
	const tries = 12
	var evidence error
	script(t, func(s *stage) {
		east, west := s.connect(s.east), s.connect(s.west)
		east.run("CREATE TABLE photos (id int PRIMARY KEY, n int, photo text)")
		east.run("INSERT INTO photos SELECT i, 0, repeat('x', 1000) FROM generate_series(1, 100) i")
		s.runFor(time.Second)
		sizes := &s.west.process.cores.Gateway.Sizes
		sizes.WholeBytes, sizes.RequestBytes, sizes.FragmentBytes, sizes.RequestsAhead = 8<<10, 2<<10, 2<<10, 0
		random := rand.New(rand.NewPCG(1, 1))
		commits := func() bool {
			began := s.now
			west.run("BEGIN; UPDATE photos SET n = n + 100")
			if west.send("COMMIT").await().last.err != nil {
				west.gets(pgerr.SerializationFailure)
				return false
			}
			s.expect(s.now-began > 4*time.Second, "its pieces take over 4 s, not %v", s.now-began)
			return true
		}
		stop := keepDoing(func(c *connection) {
			c.say(sql(fmt.Sprintf("UPDATE photos SET n = n - 1 WHERE id = %d", 1+random.IntN(100))))
			c.sleep(120 * ms)
		}, east)
		lost := 0
		for lost < tries && !commits() {
			lost++
		}
		if stop(); lost == tries {
			evidence = fmt.Errorf("it has lost all of %d tries", tries)
		}
		s.expect(commits(), "it commits with no rival")
	}, withSQL, coarse)
	if evidence != nil {
		t.Error(evidence)
	}
}
