package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// Most applications have tables that every transaction reads and hardly any writes, such as prices. Their rows are in all
// ranges, so each reader would need intents at other owners. Instead its coordinator takes one shared intent on the whole
// table at each of them, and keeps it. While it has those, it can check reads of the table by itself.
//
// To an owner this is the intent of a transaction that is younger than all others. So a writer wounds it, and pays one
// more round trip. Its release is stamped above every commit that has relied on it [R2].

const (
	// A table is asked for after this many reads of it have needed other owners.
	readsWorthAsking = 8
	// maxTableIntents bounds the tables that are kept track of.
	maxTableIntents = 256
)

// tableIntent is a coordinator's shared intent on a table, at all other owners.
type tableIntent struct {
	table keys.Table
	// id is 0 unless it has been asked for. awaiting counts the owners that have yet to grant it.
	id       uint64
	awaiting int
	// Invariant: once all have granted it, the table's keys at other owners have no write above from.
	from clock.Timestamp
	// reads counts those that it would have spared.
	reads        int
	used, lostAt time.Duration
}

// tableIntents are few, and looked through in order.
type tableIntents []*tableIntent

func (ts tableIntents) on(table keys.Table) *tableIntent {
	for _, ti := range ts {
		if ti.table == table {
			return ti
		}
	}
	return nil
}

func (ts tableIntents) withID(id uint64) *tableIntent {
	for _, ti := range ts {
		if ti.id == id {
			return ti
		}
	}
	return nil
}

// sharesTable reports whether a read of a table, as of a timestamp, needs no intent of its own at any other owner.
func (t *term) sharesTable(table keys.Table, asOf clock.Timestamp) bool {
	ti := t.tables.on(table)
	if ti == nil || ti.id == 0 {
		return false
	}
	return ti.awaiting == 0 && asOf >= ti.from
}

// noteRemoteRead counts a read of another owner's keys, and asks for the whole table when that seems worth it.
func (t *term) noteRemoteRead(table keys.Table) {
	ti, now := t.tables.on(table), t.env.Now()
	if ti == nil {
		// Between sites, a writer's extra round trip would cost more than the readers gain.
		if !t.oneSite || len(t.tables) == maxTableIntents {
			return
		}
		ti = &tableIntent{table: table}
		t.tables = append(t.tables, ti)
	}
	if ti.used = now; ti.id != 0 {
		return
	}
	if ti.reads++; ti.reads < readsWorthAsking || now < ti.lostAt+tableQuietFor {
		return
	}
	// If this adjudicator's own share of the table is being written, so are the others'.
	from := max(t.board.Clock.Now().Add(-tableQuietFor), t.epoch.Start)
	if ti.reads = 0; t.history.Untouched(table, from) {
		t.askForTable(ti, from)
	}
}

func (t *term) askForTable(ti *tableIntent, from clock.Timestamp) {
	t.nextID++
	ti.id, ti.from, ti.awaiting = t.nextID, from, len(t.peers)-1
	whole := spanItem{Predicate: conflict.Predicate{Span: keys.Span{Table: ti.table}, Used: keys.Whole}, asOf: from}
	t.broadcast(intentRecord, &intentRequest{&intent{rank: rank{age: cluster.Never, id: ti.id}, spans: []spanItem{whole}}})
}

func (t *term) takeTableGrant(ti *tableIntent, m *grant) {
	if m.changed || m.tooOld {
		t.releaseTable(ti)
	} else if ti.awaiting--; ti.awaiting == 0 {
		t.Counters.TablesShared.Add(1)
	}
}

func (t *term) releaseTable(ti *tableIntent) {
	t.broadcast(releaseRecord, &release{id: ti.id, timestamp: t.last})
	ti.id, ti.lostAt = 0, t.env.Now()
	// Any transaction that waits may have left the table out of what it asked for.
	for _, x := range t.waiting {
		x.current = x.current && !x.reads(ti.table)
	}
}

func (x *txn) reads(table keys.Table) bool {
	return slices.ContainsFunc(x.items, func(i item) bool { return i.key.Table() == table }) ||
		slices.ContainsFunc(x.spans, func(s spanItem) bool { return s.Span.Table == table })
}

func (t *term) sweepTables(now time.Duration) {
	t.tables = slices.DeleteFunc(t.tables, func(ti *tableIntent) bool {
		idle := now > ti.used+tableIdleFor
		if idle && ti.id != 0 {
			t.releaseTable(ti)
		}
		return idle
	})
}
