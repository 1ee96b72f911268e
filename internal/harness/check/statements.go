package check

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/harness/check/history"
)

// statement is one piece of SQL, and the way to turn its answer into reads.
type statement struct {
	label  string
	sql    string
	args   []any
	writes []history.Write
	locks  bool
	// answered is given the rows, each of which has this many columns.
	columns  int
	answered func(rows [][][]byte)
	// invites is an SQLSTATE that is a right answer in some states, and implies says in which.
	invites string
	implies history.Read
}

// attempt is a transaction in progress. Its methods make statements, and record their answers.
type attempt struct {
	rec *recorder
	txn *history.Txn
	// appended holds the length of each list after this transaction's append to it.
	appended map[history.Key]int32
}

func parseList(items []byte) []history.TxnID {
	var list []history.TxnID
	for field := range strings.FieldsSeq(string(items)) {
		id, _ := strconv.ParseInt(field, 10, 64) // rubbish reads as 0, which is no client's id
		list = append(list, history.TxnID(id))
	}
	return list
}

// saw records a list that was returned whole.
func (a *attempt) saw(key history.Key, items []byte) {
	list := parseList(items)
	if a.appended[key] > 0 {
		if len(list) == 0 || list[len(list)-1] != a.txn.ID {
			a.rec.notice(history.SnapshotIsolation, "%v at %s did not see its own append to %v: %v", a.txn.ID, a.txn.Node, key, list)
			return
		}
		list = list[:len(list)-1]
	}
	a.txn.Reads = append(a.txn.Reads, history.Saw(key, list))
}

// wrote records an append, and the list that it returned.
func (a *attempt) wrote(key history.Key, items []byte) {
	a.appended[key] = int32(max(1, len(parseList(items))))
	a.settle(key, true)
	a.saw(key, items)
}

// settle records whether a conditional append took place.
func (a *attempt) settle(key history.Key, happened bool) {
	a.txn.Writes = slices.DeleteFunc(a.txn.Writes, func(w history.Write) bool { return w.Key == key })
	if happened {
		a.txn.Writes = append(a.txn.Writes, history.Write{Key: key})
	}
}

// shorter is the read that key had fewer than least elements.
func (a *attempt) shorter(key history.Key, least int32) history.Read {
	if a.appended[key] > 0 {
		least--
	}
	return history.Read{Key: key, Max: least - 1}
}

func (a *attempt) add(r history.Read) { a.txn.Reads = append(a.txn.Reads, r) }

// only returns the first column of the one row that key can have, or nil.
func (a *attempt) only(key history.Key, rows [][][]byte) []byte {
	if len(rows) == 0 {
		return nil
	}
	if len(rows) > 1 {
		a.rec.notice(history.Unique, "%v at %s found %d rows for %v: %q", a.txn.ID, a.txn.Node, len(rows), key, rows)
	}
	return rows[0][0]
}

// each calls visit for count keys from first, with the items of that key's row, or nil.
func (a *attempt) each(first history.Key, count int, rows [][][]byte, visit func(key history.Key, items []byte)) {
	items := make([][]byte, count)
	for _, row := range rows {
		i := number(row[0]) - int64(first)
		if i < 0 || i >= int64(count) || items[i] != nil {
			a.rec.notice(history.SnapshotIsolation, "%v at %s asked for %d rows from %v, and got %q", a.txn.ID, a.txn.Node, count, first, rows)
			return
		}
		items[i] = row[1]
	}
	for i := range items {
		visit(first+history.Key(i), items[i])
	}
}

func (a *attempt) item() string { return fmt.Sprintf(" %d", int64(a.txn.ID)) }

func (a *attempt) readFrom(label, sql string, key history.Key, arg int64) statement {
	return statement{label: label, sql: sql, args: []any{arg}, columns: 1,
		answered: func(rows [][][]byte) { a.saw(key, a.only(key, rows)) }}
}

func (a *attempt) read(key history.Key) statement {
	if key.Seat() {
		return a.readFrom("read-seat", "SELECT claimant FROM check_seats WHERE seat = $1", key, -int64(key))
	}
	return a.readFrom("read", "SELECT items FROM check_lists WHERE k = $1", key, int64(key))
}

func (a *attempt) readMirror(key history.Key) statement {
	return a.readFrom("read-mirror", "SELECT items FROM check_mirrors WHERE k = $1", key, int64(key))
}

func (a *attempt) lock(key history.Key) statement {
	return statement{label: "lock", sql: "SELECT items FROM check_lists WHERE k = $1 FOR UPDATE", args: []any{int64(key)}, columns: 1, locks: true,
		answered: func(rows [][][]byte) {
			before := len(a.txn.Reads)
			a.saw(key, a.only(key, rows))
			if len(rows) > 0 && len(a.txn.Reads) > before {
				a.txn.Reads[before].Locked = true
			}
		}}
}

// scan reads a group by primary key. A row that it does not return was absent.
func (a *attempt) scan(first history.Key) statement {
	return statement{label: "scan", sql: "SELECT k, items FROM check_lists WHERE k BETWEEN $1 AND $2", columns: 2,
		args:     []any{int64(first), int64(first) + history.GroupSize - 1},
		answered: func(rows [][][]byte) { a.each(first, history.GroupSize, rows, a.saw) }}
}

// filter reads a group through a predicate on a column that every append changes, and through an
// index whenever the schema changes have left one.
func (a *attempt) filter(first history.Key, least int32) statement {
	return statement{label: "filter", sql: "SELECT k, items FROM check_lists WHERE grp = $1 AND n >= $2", columns: 2,
		args: []any{int64(first / history.GroupSize), least},
		answered: func(rows [][][]byte) {
			a.each(first, history.GroupSize, rows, func(key history.Key, items []byte) {
				if items == nil {
					a.add(a.shorter(key, least))
					return
				}
				if len(parseList(items)) < int(least) {
					a.rec.notice(history.SnapshotIsolation, "%v at %s asked for %d elements or more, and got %v as %q", a.txn.ID, a.txn.Node, least, key, items)
				}
				a.saw(key, items)
			})
		}}
}

// write makes a statement that appends to key and returns the list.
func (a *attempt) write(label, sql string, key history.Key, args ...any) statement {
	return statement{label: label, sql: sql, args: args, writes: []history.Write{{Key: key}}, columns: 1,
		answered: func(rows [][][]byte) { a.wrote(key, a.only(key, rows)) }}
}

// writeIf is write for a statement that returns no row, or "declined", if the list is shorter than least.
func (a *attempt) writeIf(label, sql string, key history.Key, least int32, args ...any) statement {
	return statement{label: label, sql: sql, args: args, writes: []history.Write{{Key: key, Maybe: true}}, columns: 1,
		answered: func(rows [][][]byte) {
			if items := a.only(key, rows); items != nil && string(items) != "declined" {
				a.wrote(key, items)
				return
			}
			a.settle(key, false)
			a.add(a.shorter(key, least))
		}}
}

func (a *attempt) call(key history.Key) statement {
	return a.write("call", "SELECT check_append($1, $2)", key, int64(key), int64(a.txn.ID))
}

func (a *attempt) callIf(key history.Key, least int32) statement {
	return a.writeIf("call-if", "SELECT check_append_if($1, $2, $3)", key, least, int64(key), int64(a.txn.ID), least)
}

func (a *attempt) callThree(read, first, second history.Key) statement {
	return statement{label: "call-three", sql: "SELECT check_three($1, $2, $3, $4)", columns: 1,
		args:   []any{int64(read), int64(first), int64(second), int64(a.txn.ID)},
		writes: []history.Write{{Key: first}, {Key: second}},
		answered: func(rows [][][]byte) {
			readItems, rest, _ := strings.Cut(string(a.only(first, rows)), ";")
			firstItems, secondItems, _ := strings.Cut(rest, ";")
			a.saw(read, []byte(readItems))
			a.wrote(first, []byte(firstItems))
			a.wrote(second, []byte(secondItems))
		}}
}

// require raises an error while the list is too short, which must undo all that came before it.
func (a *attempt) require(key history.Key, least int32) statement {
	s := a.readFrom("require", "SELECT check_require($1, $2)", key, int64(key))
	s.args, s.invites, s.implies = append(s.args, least), "P0001", history.Read{Key: key, Max: least - 1}
	return s
}

// The statements below leave the mirror alone, so they are for keys that have none.

func (a *attempt) upsert(key history.Key) statement {
	return a.write("upsert", `INSERT INTO check_lists (k, grp, n, items) VALUES ($1, $2, 1, $3)
		ON CONFLICT (k) DO UPDATE SET n = check_lists.n + 1, items = check_lists.items || excluded.items RETURNING items`,
		key, int64(key), int64(key/history.GroupSize), a.item())
}

func (a *attempt) updateIf(key history.Key, least int32) statement {
	return a.writeIf("update-if", "UPDATE check_lists SET n = n + 1, items = items || $2 WHERE k = $1 AND n >= $3 RETURNING items",
		key, least, int64(key), a.item(), least)
}

// updateChecked breaks a CHECK constraint if the row exists and is shorter than least.
func (a *attempt) updateChecked(key history.Key, least int32) statement {
	s := a.writeIf("update-checked", "UPDATE check_lists SET n = n + 1, items = items || $2, spare = n - $3 WHERE k = $1 RETURNING items",
		key, 1, int64(key), a.item(), least)
	s.invites, s.implies = "23514", history.Read{Key: key, Min: 1, Max: least - 1}
	return s
}

// updateRange appends to those of count adjacent rows that exist.
func (a *attempt) updateRange(first history.Key, count int) statement {
	s := statement{label: "update-range", columns: 2,
		sql:  "UPDATE check_lists SET n = n + 1, items = items || $3 WHERE k BETWEEN $1 AND $2 RETURNING k, items",
		args: []any{int64(first), int64(first) + int64(count) - 1, a.item()},
		answered: func(rows [][][]byte) {
			a.each(first, count, rows, func(key history.Key, items []byte) {
				if items != nil {
					a.wrote(key, items)
					return
				}
				a.settle(key, false)
				a.saw(key, nil)
			})
		}}
	for i := range count {
		s.writes = append(s.writes, history.Write{Key: first + history.Key(i), Maybe: true})
	}
	return s
}

// overwrite stores a list that the client has lengthened itself. Nothing but the database's
// conflict check keeps this from losing an update.
func (a *attempt) overwrite(key history.Key, items []byte) statement {
	return a.writeIf("overwrite", "UPDATE check_lists SET n = $2, items = $3 WHERE k = $1 RETURNING items",
		key, 1, int64(key), len(parseList(items))+1, string(items)+a.item())
}

// claim races for a seat, and fails if the seat is taken.
func (a *attempt) claim(seat history.Key) statement {
	s := a.write("claim", "INSERT INTO check_seats (claimant, seat) VALUES ($1, $2) RETURNING claimant", seat, int64(a.txn.ID), -int64(seat))
	s.invites, s.implies = "23505", history.Read{Key: seat, Min: 1, Max: history.Unbounded}
	return s
}

// claimIfFree races for a seat, and does nothing if the seat is taken.
func (a *attempt) claimIfFree(seat history.Key) statement {
	return statement{label: "claim-if-free", columns: 1, args: []any{int64(a.txn.ID), -int64(seat)},
		sql:    "INSERT INTO check_seats (claimant, seat) VALUES ($1, $2) ON CONFLICT (seat) DO NOTHING RETURNING claimant",
		writes: []history.Write{{Key: seat, Maybe: true}},
		answered: func(rows [][][]byte) {
			if len(rows) > 0 {
				a.wrote(seat, a.only(seat, rows))
				return
			}
			a.settle(seat, false)
			a.add(history.Read{Key: seat, Min: 1, Max: history.Unbounded})
		}}
}

// command makes a statement whose answer says nothing about the lists.
func command(sql string, args ...any) statement { return statement{sql: sql, args: args} }
