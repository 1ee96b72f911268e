package check

import (
	"math/rand/v2"
	"time"

	"tidewater/internal/harness/check/history"
)

// step makes a transaction's next statement. It is called again for each attempt, and in an
// interactive transaction only once the statement before has been answered.
type step func(*attempt) statement

// plan is a transaction before it is sent.
type plan struct {
	form  history.Form
	level history.Level
	steps []step

	mayConflict bool // it writes or locks
	replays     bool // it is interactive, and sets tidewater.replay
	// roams is set when a second attempt may touch other rows than the first.
	roams bool

	// conflicts counts the 40001s that it has had so far.
	conflicts int

	name string
	// nameSpent is set when tidewater.outcome is, or was, asked about the name, which may forbid the commit.
	nameSpent bool
	timeout   time.Duration // statement_timeout, or 0
	hangUp    time.Duration // how long after submitting the client walks away, or 0
}

// planner draws one random transaction.
type planner struct {
	plan
	rng  *rand.Rand
	keys *keyspace
	hot  float64
	// written keeps a transaction to one append for each key, so that an id marks one version.
	written map[history.Key]bool
	// invited says that it has a statement that may rightly fail. It gets only one, so that an
	// error has one meaning.
	invited bool
	// nameable is set if it surely writes and cannot break a unique index, whose error a spent name shares.
	nameable bool
}

func drawPlan(rng *rand.Rand, keys *keyspace, hot float64) (p plan, nameable bool) {
	d := &planner{rng: rng, keys: keys, hot: hot, written: map[history.Key]bool{}}
	d.form = oneOf(rng, history.Interactive, history.Interactive, history.Statement, history.Function, history.Script, history.Pipeline)
	d.level = history.Serializable
	single := d.form == history.Statement || d.form == history.Function
	count := 1
	if !single {
		count = 2 + rng.IntN(3)
		d.level = oneOf(rng, history.Serializable, history.Serializable, history.RepeatableRead)
	}
	readOnly := d.form != history.Function && rng.IntN(4) == 0
	if readOnly && rng.IntN(4) == 0 {
		d.level = history.Stale
	}

	d.replays = d.form == history.Interactive && !readOnly && rng.IntN(3) == 0

	for len(d.steps) < count {
		switch {
		case d.form == history.Function:
			d.addCall()
		case !readOnly && (rng.IntN(10) == 0 || d.replays && rng.IntN(3) == 0):
			d.addPairWrite()
		case readOnly || !single && rng.IntN(5) < 2:
			d.addRead()
		case !single && rng.IntN(3) == 0:
			d.addCall()
		default:
			d.addWrite()
		}
	}
	return d.plan, d.nameable && !d.written[anySeat]
}

// anySeat stands in written for whichever seat is claimed.
const anySeat history.Key = -1

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func (d *planner) add(s step) { d.steps = append(d.steps, s) }

func (d *planner) addRead() {
	key := d.keys.pick(d.rng, d.hot)
	least := d.keys.threshold(d.rng, key)
	switch choice := d.rng.IntN(13); {
	case choice == 10:
		d.add(func(a *attempt) statement { return a.exists(key) })
	case choice > 10:
		d.addPairRead()
	case choice < 2:
		d.roams = true
		d.add(func(a *attempt) statement { return a.scan(groupOf(key)) })
	case choice < 4:
		d.roams = true
		d.add(func(a *attempt) statement { return a.filter(groupOf(key), least) })
	case choice < 8 && key.Mirrored():
		d.roams = true
		d.add(func(a *attempt) statement { return a.readMirror(key) })
	case choice == 9:
		seat := d.keys.seat()
		d.add(func(a *attempt) statement { return a.read(seat) })
	default:
		d.add(func(a *attempt) statement { return a.read(key) })
	}
}

// reserve marks keys as written, unless one of them already is.
func (d *planner) reserve(keys ...history.Key) bool {
	for _, key := range keys {
		if d.written[key] {
			return false
		}
	}
	for _, key := range keys {
		d.written[key] = true
		d.roams = d.roams || key.Mirrored()
	}
	d.mayConflict = true
	return true
}

// addCall may add nothing, if it draws a key that is taken. So may addWrite.
func (d *planner) addCall() {
	key := d.keys.pick(d.rng, d.hot)
	least := d.keys.threshold(d.rng, key)
	switch choice := d.rng.IntN(8); {
	case choice == 0 && !d.invited && d.reserve(key):
		d.invited = true
		d.add(func(a *attempt) statement { return a.require(key, least) })
	case choice < 3 && d.reserve(key):
		d.add(func(a *attempt) statement { return a.callIf(key, least) })
	case choice < 5:
		read, second := d.keys.pick(d.rng, d.hot), d.keys.pick(d.rng, d.hot)
		if key != second && d.reserve(key, second) {
			d.nameable = true
			d.add(func(a *attempt) statement { return a.callThree(read, key, second) })
		}
	case d.reserve(key):
		d.nameable = true
		d.add(func(a *attempt) statement { return a.call(key) })
	}
}

func (d *planner) addWrite() {
	key := d.keys.pick(d.rng, d.hot)
	if key.Mirrored() {
		key++
	}
	least := d.keys.threshold(d.rng, key)
	interactive := d.form == history.Interactive
	switch choice := d.rng.IntN(16); {
	case choice < 2:
		d.addClaim()
	case choice == 2:
		d.mayConflict = true
		d.add(func(a *attempt) statement { return a.lock(key) })
	case choice == 3:
		if first := groupOf(key) + 2; d.reserve(first, first+1, first+2) {
			d.roams = true
			d.add(func(a *attempt) statement { return a.updateRange(first, 3) })
		}
	case !d.reserve(key):
	case choice == 4 && !d.invited:
		d.invited = true
		d.add(func(a *attempt) statement { return a.updateChecked(key, least) })
	case choice < 7:
		d.add(func(a *attempt) statement { return a.updateIf(key, least) })
	case choice < 11 && interactive:
		d.addReadModifyWrite(key)
	case choice == 11 && interactive && len(d.steps) > 0:
		// An id that no transaction has: if it is ever seen, the rollback failed.
		d.add(func(*attempt) statement { return command("SAVEPOINT s") })
		d.add(func(a *attempt) statement {
			return command("SELECT check_append($1, $2)", int64(key), -int64(a.txn.ID))
		})
		d.add(func(*attempt) statement { return command("ROLLBACK TO SAVEPOINT s") })
	default:
		d.nameable = true
		d.add(func(a *attempt) statement { return a.upsert(key) })
	}
}

func (d *planner) addClaim() {
	if d.invited || !d.reserve(anySeat) {
		return
	}
	seat := d.keys.seat()
	d.roams = true // each attempt inserts a row of its own
	if d.invited = d.rng.IntN(2) == 0; d.invited {
		d.add(func(a *attempt) statement { return a.claim(seat) })
	} else {
		d.add(func(a *attempt) statement { return a.claimIfFree(seat) })
	}
}

func (d *planner) addReadModifyWrite(key history.Key) {
	var items []byte
	d.add(func(a *attempt) statement {
		s := a.read(key)
		s.answered = func(rows [][][]byte) {
			items = a.only(key, rows)
			a.saw(key, items)
		}
		return s
	})
	d.add(func(a *attempt) statement { return a.overwrite(key, items) })
}
