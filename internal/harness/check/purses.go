package check

import (
	"context"
	_ "embed"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/harness/check/history"
)

// The fault adjudicator-away brings its own clients. Calls, locks of every strength and large commits meet on the rows of one
// partitioned table, before, during and after the absence. A wrong call leaves all copies equal, so it is the money that must add up.

//go:embed purses.sql
var pursesSQL string

const (
	adjudicatorAway = "adjudicator-away"
	// An update of all purses is committed in pieces. The first hotPurses are written all the time, and the others hardly ever.
	purses, purseFiller, hotPurses = 20_000, 100, 16
	payersPerSite                  = 8
	moreThanAPurseHas              = 1 << 30
	// lateness is long enough for a successor to take over, and to make a large commit.
	lateness = 4 * time.Second
	// returnLimit is how long the episode waits for the role to go back. It need not, if the sites are alike.
	returnLimit = 20 * time.Second
)

var fillPurses = fmt.Sprintf("INSERT INTO checked_purses SELECT n, 0, 0, repeat('x', %d) FROM generate_series(0, %d) n", purseFiller, purses-1)

// These are what payers do with the cold purses.
const (
	leaveCold int32 = iota
	// readCold has them read one and decline, and writeCold pay into those that they have read.
	readCold
	writeCold
)

// crowd is the clients of one episode.
type crowd struct {
	*run
	cold atomic.Int32
}

// sendAdjudicatorAway strikes its whole site, since a node that takes over beside it would keep the role.
func sendAdjudicatorAway(e *episode) {
	r, crowd := e.run, &crowd{run: e.run}
	auditor := r.newClient(e.lab.nodes[0])
	defer auditor.close()
	old := auditor.findAdjudicator(e.lab)
	if old == nil {
		old = oneOf(e.rng, e.lab.nodes...)
	}
	creditor := r.newClient(oneOf(e.rng, e.lab.within(oneOf(e.rng, e.others(old.Site)...))...))
	defer creditor.close()

	ctx, stop := context.WithCancel(e.ctx)
	var clients, crediting sync.WaitGroup
	crowd.start(ctx, &clients)
	e.wait(calm)
	// The first large commit leaves the cold rows out of the adjudicator's memory, or is still on its way. The second is the successor's.
	struck := make(chan struct{})
	first, answered := context.WithCancel(ctx)
	crediting.Go(func() {
		crowd.creditAll(creditor)
		answered()
		<-struck
		crowd.creditAll(creditor)
	})
	sleep(first, oneOf(e.rng, patience, patience, e.between(0, time.Second)))
	oneOf(e.rng, (*episode).pause, isolate, delay)(e, old.Site)
	crowd.cold.Store(readCold)
	close(struck)
	e.wait(500 * time.Millisecond)
	crowd.cold.Store(leaveCold)
	e.wait(lateness)
	e.keep()
	e.lift()
	crediting.Wait()

	for end := e.rec.now() + returnLimit; e.rec.now() < end && auditor.findAdjudicator(e.lab) != old && sleep(ctx, feedGap); {
	}
	crowd.cold.Store(writeCold)
	e.wait(calm)
	stop()
	clients.Wait()
	crowd.audit(auditor)
}

// delay lets requests reach the target seconds late, and before the news that it has been replaced.
func delay(e *episode, target string) {
	e.excuse(target)
	e.impair("slow", target, fmt.Sprint("--delay=", lateness))
}

// findAdjudicator returns one of them, or nil if its node does not say.
func (c *conn) findAdjudicator(l *lab) *node {
	rows, _ := c.query("status", "SELECT tidewater.status()::jsonb -> 'ranges' -> 0 ->> 'adjudicator'")
	for _, n := range l.nodes {
		if len(rows) == 1 && string(rows[0][0]) == n.Name {
			return n
		}
	}
	return nil
}

func (w *crowd) start(ctx context.Context, clients *sync.WaitGroup) {
	repeat := func(site string, gap time.Duration, step func(*client)) {
		c := w.newClient(oneOf(w.rng, w.lab.within(site)...))
		clients.Go(func() {
			defer c.close()
			for sleep(ctx, gap) {
				if c.dial() == nil {
					step(c)
				}
			}
		})
	}
	for _, site := range w.lab.sites {
		for range payersPerSite {
			repeat(site, time.Millisecond, func(c *client) { c.pay(c.rng.IntN(hotPurses), 1) })
			repeat(site, objectGap, w.newColdPayer())
		}
		repeat(site, lockGap, payUnderLock)
		repeat(site, time.Second, w.audit)
	}
}

// newColdPayer is idle until the fault has begun, so no earlier request keeps it from the adjudicator that is being replaced.
func (w *crowd) newColdPayer() func(*client) {
	var declined []int
	return func(c *client) {
		switch use := w.cold.Load(); {
		case use == readCold:
			declined = append(declined, c.rng.IntN(purses))
			c.pay(declined[len(declined)-1], -moreThanAPurseHas)
		case use == writeCold && len(declined) > 0:
			c.pay(declined[0], 1)
			declined = declined[1:]
		default:
			_ = c.prepare(paySQL) // The judge sees to errors.
		}
	}
}

const paySQL = "SELECT checked_pay($1::int, $2::int)"

func (c *conn) pay(purse, amount int) {
	if c.prepare(paySQL) == nil {
		_ = c.service(paySQL, func(ctx context.Context) error {
			arguments := [][]byte{[]byte(strconv.Itoa(purse)), []byte(strconv.Itoa(amount))}
			return c.pg.ExecPrepared(ctx, c.prepared[paySQL], arguments, nil, nil).Read().Err
		})
	}
}

// payUnderLock writes back what it has read under a lock of any strength, after a second lock that may move its snapshot.
func payUnderLock(c *client) {
	purse, strength := c.rng.IntN(hotPurses), oneOf(c.rng, "UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE")
	if rows, ok := c.ask(fmt.Sprintf("BEGIN; SELECT balance FROM checked_purses WHERE id = %d FOR %s", purse, strength), "40001"); ok {
		c.ask(fmt.Sprintf(`SELECT FROM checked_purses WHERE id = %d FOR NO KEY UPDATE; UPDATE checked_purses SET balance = %d WHERE id = %[1]d;
			INSERT INTO checked_receipts (amount) VALUES (1); COMMIT`, purse, number(rows[0][0])+1), "40001")
	}
}

func (w *crowd) creditAll(c *client) {
	if _, err := c.query("credit all purses", "UPDATE checked_purses SET balance = balance + 1, credits = credits + 1"); err == nil {
		w.credits.Add(1)
	}
}

func (w *crowd) audit(c *client) {
	acknowledged := w.credits.Load()
	rows, err := c.query("audit the purses", `SELECT min(credits), max(credits), sum(balance - credits),
		(SELECT coalesce(sum(amount), 0) FROM checked_receipts) FROM checked_purses`)
	if err != nil {
		return
	}
	switch least, most, paid, receipts := number(rows[0][0]), number(rows[0][1]), number(rows[0][2]), number(rows[0][3]); {
	case least < acknowledged:
		c.wrong(history.Saved, "%d large commits were acknowledged, and some purse has had %d", acknowledged, least)
	case least != most:
		c.wrong(history.Atomic, "one purse has had %d large commits, and another %d", least, most)
	case paid != receipts:
		c.wrong(history.NoLostUpdate, "the purses have been paid %d, and the receipts say %d", paid, receipts)
	}
}
