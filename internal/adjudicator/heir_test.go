package adjudicator

import (
	"slices"
	"testing"

	"tidewater/internal/adjudicator/rowtable"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

func newHeir(t *testing.T) *Adjudicator {
	a := &Adjudicator{env: actortest.NewEnv(t), board: new(cluster.Board), RowLimits: RowLimitsFor(1 << 20)}
	a.beginRows(1, 0, 100)
	return a
}

func TestHeirLoadsTheTablesThatCallsWrite(t *testing.T) {
	const cards, entries, index, known = keys.FirstUserTable, keys.FirstUserTable + 1, keys.FirstUserTable + 2, keys.FirstUserTable + 3
	a := newHeir(t)
	a.rows.inUse, a.rows.oneIn = map[keys.Table]bool{cards: true, entries: true, known: true}, 1
	write := func(op keys.Op, table keys.Table) keys.Write {
		return keys.Write{Op: op, Key: keys.Append(nil, table, []byte("key")), Value: []byte("value")}
	}
	a.rows.Fill(write(keys.Update, known).Key, []byte("old"), 100)
	writes := []keys.Write{write(keys.Update, cards), write(keys.Insert, entries), write(keys.Insert, index), write(keys.Update, known)}
	out := wire.Encoder(commitlog.NewEntry(0))
	(&commitlog.Commit{Origin: 1, Start: 149, Timestamp: 150, Reruns: 1, Writes: writes}).Fields(&out)
	entry := commitlog.Entry(out.Buffer())
	entry.Close(200)
	a.takeDurable("", &commitlog.Durable{Asked: commitlog.AskDurable{Epoch: 1, After: 100}, Epoch: 1, Through: 200, Entries: []commitlog.Entry{entry}})
	var paid []purpose
	for _, p := range a.rows.paid {
		paid = append(paid, p.purpose)
	}
	if want := []purpose{{rowtable.FilterID{Table: cards}, false}, {rowtable.FilterID{Table: entries}, true}}; !slices.Equal(paid, want) {
		t.Errorf("it scans for %v, and not for %v", paid, want)
	}
}
