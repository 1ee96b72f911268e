package adjudicator

import (
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// A row that several sites' adjudicators take in turns changes hands about ten times a second, and
// no rule of waiting can improve on that. So an adjudicator reports the tables in which queues form,
// and control gives those whole to one adjudicator, which can run their transactions again.

const (
	// A table is contended once queueLimit intents have joined a queue within contentionWindow.
	queueLimit       = 6
	contentionWindow = 2 * time.Second
)

// contention is kept by family of tables, and for one epoch.
type contention struct {
	queued map[keys.Table]int
	window actor.Every
	// seen is when a family was last found contended, or had a conflict if it is gathered.
	seen map[keys.Table]time.Duration
}

// noteQueue counts an intent that is parked behind others that wait. The keys that the first of them
// needs from elsewhere are to blame as well, even before it has those here: a table that is left out
// now may have to wait seconds for the next epoch. No gathering would shorten a line of schema changes.
func (t *term) noteQueue(obstacle obstacle) {
	other := obstacle.intent
	if alone := len(other.waiters) == 0 && other.state == granted; alone || other.altersSchema() {
		return
	}
	t.blame(obstacle.wanted.Table())
	for i := 0; other.txn != nil && i < min(len(other.items), smallTxn); i++ {
		if item := &other.items[i]; !item.own && !item.unchecked {
			t.blame(item.key.Table())
		}
	}
}

func (t *term) blame(table keys.Table) {
	if len(t.peers) == 1 || table < keys.FirstUserTable && table != keys.NameTable {
		return
	}
	c, family := &t.contention, table.Family()
	if c.queued[family]++; c.queued[family] == queueLimit && len(c.seen) < cluster.MaxGathered {
		c.seen[family] = t.env.Now()
		t.reportContention()
	}
}

// noteConflict keeps the gathered tables of a transaction that has conflicted from being scattered.
func (t *term) noteConflict(x *txn) {
	for i := 0; len(t.epoch.Gathered) > 0 && i < min(len(x.items), smallTxn); i++ {
		if item := &x.items[i]; item.version > item.asOf && t.owners.Gathered(item.key.Table()) {
			t.contention.seen[item.key.Table().Family()] = t.env.Now()
		}
	}
}

func (t *term) reviewContention(now time.Duration) {
	if c := &t.contention; c.window.Due(now, contentionWindow) {
		clear(c.queued)
		maps.DeleteFunc(c.seen, func(_ keys.Table, at time.Duration) bool { return now > at+cluster.GatherFor })
		t.reportContention()
	}
}

func (t *term) reportContention() {
	families := slices.Sorted(maps.Keys(t.contention.seen))
	t.board.Contended.Store(&families)
}
