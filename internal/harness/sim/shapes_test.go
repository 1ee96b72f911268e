package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

// pick is a way to choose a task, which its finish then changes so that the next pick finds another.
type pick struct{ query, finish string }

var picks = []pick{
	{"SELECT id FROM tasks ORDER BY id LIMIT 1", "DELETE FROM tasks WHERE id = %s"},
	{"SELECT id FROM tasks ORDER BY id DESC LIMIT 1", "DELETE FROM tasks WHERE id = %s"},
	{"SELECT id FROM tasks ORDER BY id DESC LIMIT 1", "INSERT INTO tasks VALUES (%s + 1, 0, false)"},
	{"SELECT id FROM tasks ORDER BY due LIMIT 1", "UPDATE tasks SET due = due + 1000 WHERE id = %s"},
	{"SELECT id FROM tasks WHERE NOT done ORDER BY id LIMIT 1", "UPDATE tasks SET done = true WHERE id = %s"},
	{"SELECT id FROM tasks WHERE NOT done ORDER BY id * 37 % 401 LIMIT 1", "UPDATE tasks SET done = true WHERE id = %s"},
	{"SELECT id FROM tasks WHERE id = (SELECT min(id) FROM tasks)", "DELETE FROM tasks WHERE id = %s"},
	{"SELECT id FROM tasks WHERE id = (SELECT min(id) FROM backlog)", "WITH b AS (DELETE FROM backlog WHERE id = %s RETURNING id) UPDATE tasks SET done = true WHERE id = (SELECT id FROM b)"},
}

// worker is a client that takes tasks in one form.
type worker struct {
	at                *machine
	lock, level, form string
	think             time.Duration
	wins, lost        int
}

func (c *connection) tell(text string) result { return c.say(sql(text)) }

func (w *worker) String() string {
	return fmt.Sprintf("(%s, %s%s, %s, %v)", siteNames[w.at.site], w.form, w.lock, w.level, w.think)
}

func (w *worker) waitsForNoLock() bool { return strings.HasPrefix(w.lock, " FOR UPDATE ") }

func (w *worker) try(c *connection, p pick) *pgerr.Error {
	whole := fmt.Sprintf(p.finish, "("+p.query+w.lock+")")
	switch w.form {
	case "one message":
		return c.tell(whole).err
	case "at its gateway":
		return c.tell("DO $$ BEGIN EXECUTE '" + whole + "'; END $$").err
	}
	c.tell("BEGIN ISOLATION LEVEL " + w.level)
	ask := c.tell
	if w.waitsForNoLock() { // The model knows of no locks.
		ask = c.aside
	}
	r := ask(p.query + w.lock)
	if r.err == nil && len(r.rows) > 0 {
		c.sleep(w.think)
		r = c.tell(fmt.Sprintf(p.finish, r.value()))
	}
	if r.err != nil {
		c.tell("ROLLBACK")
		return r.err
	}
	return c.tell("COMMIT").err
}

// Each try wants other rows than the last, since whoever beat it has changed what its query finds.
func TestEveryShapeOfRetryWinsAtEverySite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2 * len(picks)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			placement := func(*shape) {}
			if seed%3 == 0 {
				placement = spread
			}
			if violation, _ := performSeed(t, seed, func(s *stage) { s.contend(seed) }, withSQL, coarse, placement); violation != nil {
				t.Error(violation)
			}
		})
	}
}

// contend has a worker of a random form at each site, and one more at a near one.
func (s *stage) contend(seed uint64) {
	random, p := rand.New(rand.NewPCG(seed, 1)), picks[seed%uint64(len(picks))]
	locks := []string{"", "", " FOR UPDATE", " FOR UPDATE"}
	if !strings.HasPrefix(p.finish, "INSERT") {
		locks = append(locks, " FOR UPDATE SKIP LOCKED", " FOR UPDATE NOWAIT")
	}
	var workers []*worker
	for _, m := range []*machine{s.east, s.central, s.west, oneOf(random, s.east, s.central)} {
		w := &worker{
			at: m, lock: oneOf(random, locks...), think: oneOf(random, 0, 20*ms, 300*ms),
			level: oneOf(random, "SERIALIZABLE", "SERIALIZABLE", "REPEATABLE READ"), form: oneOf(random, "interactive", "interactive", "one message", "at its gateway"),
		}
		if w.waitsForNoLock() {
			w.form = "interactive"
		}
		workers = append(workers, w)
	}
	s.compete(p, workers)
}

// compete expects each worker to win several times, within five tries each, while all the others go on.
func (s *stage) compete(p pick, workers []*worker) {
	const winsEach = 4
	admin := s.connect(s.central)
	admin.makeBacklog(400)
	admin.run("CREATE TABLE tasks (id int PRIMARY KEY, due int, done boolean); CREATE INDEX ON tasks (due)")
	admin.run("INSERT INTO tasks SELECT i, -i, false FROM generate_series(1, 400) i")
	var stops []func()
	for _, w := range workers {
		stops = append(stops, keepDoing(func(c *connection) {
			switch err := w.try(c, p); {
			case err == nil, err.Code == pgerr.LockNotAvailable && strings.HasSuffix(w.lock, "NOWAIT"):
				w.wins, w.lost = w.wins+1, 0
			case err.Code == pgerr.SerializationFailure && w.form == "interactive" && w.lost < 4:
				w.lost++
			default:
				c.fail("script", "%v gets %v at %q, among %v", w, err, p, workers)
			}
		}, s.connect(w.at)))
	}
	for _, w := range workers {
		s.within(20*time.Second, fmt.Sprintf("%v wins at %q", w, p), func() bool { return w.wins >= winsEach })
	}
	for _, stop := range stops {
		stop()
	}
}

// Each job takes longer than a reservation waits behind a lock.
func TestSlowWorkersTakeTurnsAtTheHeadOfAQueue(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central, west := s.connect(s.east), s.connect(s.central), s.connect(s.west)
		east.makeBacklog(100)
		jobs := map[*connection]int{}
		stop := keepDoing(func(c *connection) {
			c.aside("SET lock_timeout = '30s'")
			c.tell("BEGIN")
			found := c.tell(lockOldestJob)
			c.sleep(1700 * ms)
			if err := cmp.Or(found.err, c.tell("DELETE FROM backlog WHERE id = "+found.value()).err, c.tell("COMMIT").err); err != nil {
				c.fail("script", "a worker that began with its lock gets %v", err)
			}
			jobs[c]++
		}, east, central, west)
		s.within(40*time.Second, "each does three jobs", func() bool { return min(jobs[east.conn], jobs[central.conn], jobs[west.conn]) >= 3 })
		stop()
	}, withSQL, coarse)
}

func TestRetryWinsBesideASlowWorkerThatLocksTheHead(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		central, west := s.connect(s.central), s.connect(s.west)
		central.makeBacklog(100)
		stop := keepDoing(func(c *connection) {
			c.tell("BEGIN")
			found := c.tell(lockOldestJob)
			c.sleep(4 * time.Second)
			c.finishJob(found)
		}, central)
		for tries, won := 1, false; !won; tries++ {
			s.expect(tries <= 5, "it wins within five tries")
			s.runFor(100 * ms)
			west.run("BEGIN; DELETE FROM backlog WHERE id = (SELECT min(id) FROM backlog)")
			won = west.send("COMMIT").await().last.err == nil
		}
		stop()
	}, withSQL, coarse)
}

// The rows that a rerun wants are at other adjudicators, so each takes a round trip.
func TestRerunThatFollowsAPointerPassesThoseWhoLockItsRows(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.compete(picks[len(picks)-1], []*worker{
			{at: s.central, form: "one message"},
			{at: s.central, form: "interactive", level: "SERIALIZABLE", lock: " FOR UPDATE", think: 300 * ms},
		})
	}, withSQL, coarse, spread)
}

// A client loses on another row at each try, until it has the whole table reserved, and then goes quiet.
func TestStalledRetryKeepsATablesWritersOnlyForItsLease(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, west := s.connect(s.east), s.connect(s.west)
		east.run("CREATE TABLE seats (id int PRIMARY KEY, n int); INSERT INTO seats SELECT generate_series(1, 9), 0")
		for id := 1; id <= 3; id++ {
			west.run("BEGIN; UPDATE seats SET n = n + 1 WHERE id = %d", id)
			east.run("UPDATE seats SET n = n + 1 WHERE id = %d", id)
			west.send("COMMIT").gets(pgerr.SerializationFailure)
		}
		west.run("BEGIN; UPDATE seats SET n = n + 1 WHERE id = 4")
		began := s.now
		east.run("UPDATE seats SET n = n + 1 WHERE id = 9")
		s.expect(s.now-began > 500*ms && s.now-began < 1500*ms, "a writer waits for one short lease, and not %v", s.now-began)
		west.run("ROLLBACK")
	}, withSQL, coarse)
}

// A slow client goes through the seats, loses on each, and tries none again.
func TestSlowTransactionsOnOtherRowsAreNoRetries(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east := s.connect(s.east)
		east.run("CREATE TABLE seats (id int PRIMARY KEY, n int); INSERT INTO seats SELECT generate_series(1, 9), 0; CREATE TABLE notes (LIKE seats)")
		for _, work := range []string{"UPDATE seats SET n = n + 1", "INSERT INTO notes SELECT * FROM seats"} {
			west := s.connect(s.west)
			for id := 1; id <= 7; id++ {
				west.run("BEGIN; %s WHERE id = %d", work, id)
				began := s.now
				east.run("UPDATE seats SET n = n + 1 WHERE id = %d", id)
				s.expect(s.now-began < 500*ms, "the writer of seat %d waits for nobody, but took %v", id, s.now-began)
				s.runFor(2 * time.Second)
				west.send("COMMIT").gets(pgerr.SerializationFailure)
			}
		}
	}, withSQL, coarse)
}
