package check

import (
	"fmt"
	"math/rand/v2"

	"tidewater/internal/harness/check/history"
)

// A row of check_pairs holds two lists, each in a column of its own. So a read of one list is checked
// beside commits to the other, which it may outlive, and must not be taken in by.

const (
	// pairsInUse rows are shared by all clients, and are retired together after picksPerGroup.
	pairsInUse = 3
	pairRows   = "SELECT k, first, second FROM check_pairs"
)

// pair returns a list of a pair, and the same column's list in the first of the rows in use.
func (s *keyspace) pair(rng *rand.Rand) (key, first history.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pairPicks++
	first = oneOf(rng, history.FirstOfPair, history.SecondOfPair) + history.Key(s.pairPicks/picksPerGroup*pairsInUse)
	return first + history.Key(rng.IntN(pairsInUse)), first
}

// placeOf returns the row and the column of a paired list.
func placeOf(key history.Key) (row int64, column string) {
	if key >= history.SecondOfPair {
		return int64(key - history.SecondOfPair), "second"
	}
	return int64(key - history.FirstOfPair), "first"
}

func listsOf(row int64) (first, second history.Key) {
	return history.FirstOfPair + history.Key(row), history.SecondOfPair + history.Key(row)
}

func (d *planner) addPairRead() {
	key, first := d.keys.pair(d.rng)
	if d.rng.IntN(3) > 0 {
		d.add(func(a *attempt) statement { return a.readPaired(key) })
		return
	}
	d.roams = true
	d.add(func(a *attempt) statement { return a.scanPaired(first) })
}

// addPairWrite writes one list of a row at most, so that the changes can say which it was.
func (d *planner) addPairWrite() {
	key, _ := d.keys.pair(d.rng)
	row, _ := placeOf(key)
	if d.reserve(listsOf(row)) {
		unseen := d.replays || d.rng.IntN(2) == 0
		d.nameable = true
		d.add(func(a *attempt) statement { return a.appendPaired(key, unseen) })
	}
}

func (a *attempt) readPaired(key history.Key) statement {
	row, column := placeOf(key)
	return a.readFrom("read-pair", fmt.Sprintf("SELECT %s FROM check_pairs WHERE k = $1", column), key, row)
}

func (a *attempt) scanPaired(first history.Key) statement {
	row, column := placeOf(first)
	return statement{label: "scan-pairs", columns: 2, args: []any{row, row + pairsInUse - 1, int64(first) - row},
		sql:      fmt.Sprintf("SELECT k + $3::bigint, %s FROM check_pairs WHERE k BETWEEN $1 AND $2", column),
		answered: func(rows [][][]byte) { a.each(first, pairsInUse, rows, a.saw) }}
}

// appendPaired may leave the list unseen, which lets a replay append to a longer one.
func (a *attempt) appendPaired(key history.Key, unseen bool) statement {
	row, column := placeOf(key)
	sql := fmt.Sprintf(`INSERT INTO check_pairs (k, latest, %[1]s) VALUES ($1, $2, $3)
		ON CONFLICT (k) DO UPDATE SET latest = excluded.latest, %[1]s = check_pairs.%[1]s || excluded.%[1]s`, column)
	if !unseen {
		return a.write("append-pair", sql+" RETURNING "+column, key, row, int64(key), a.item())
	}
	s := a.write("append-pair-unseen", sql, key, row, int64(key), a.item())
	s.answered = func([][][]byte) { a.appended[key] = 1 }
	return s
}

// exists learns only whether a list has an element, and so conflicts with none but its first writer.
func (a *attempt) exists(key history.Key) statement {
	return statement{label: "exists", sql: "SELECT k FROM check_lists WHERE k = $1", args: []any{int64(key)}, columns: 1,
		answered: func(rows [][][]byte) {
			switch {
			case a.only(key, rows) == nil:
				a.saw(key, nil)
			case a.appended[key] == 0:
				a.add(history.Read{Key: key, Min: 1, Max: history.Unbounded})
			}
		}}
}
