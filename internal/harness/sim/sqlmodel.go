package sim

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// sqlJudge walks the order with a model: one plain SQL engine, with no reruns and no shortcuts, on a database in memory. A serializable
// commit is run alone just before its place, and any other transaction at its snapshot. It must give the answers that
// its client got, and write what the log has. So every write of a user's row must be some transaction's, and only once.
type sqlJudge struct {
	*judge
	db     *txntest.Database
	spy    *lockSpy
	driver *driver
	// applied counts the commits of the order that the model has.
	applied int
	// sequences are those that have been moved out of the cluster's way.
	sequences map[string]bool
	// kept has the drawn values of each commit that has any.
	kept   map[*accepted][]drawnValue
	grants []grant
	// backfilled has, for an entry's columns, the indexes in which a build's batch was the last to write that entry.
	backfilled map[string][]keys.Table
}

// trial is a transaction that is to be run on the model, as of a timestamp.
type trial struct {
	at clock.Timestamp
	op *operation
	// commit is the one that it claims. If its client never heard, that is only a guess.
	commit *accepted
	guess  bool
}

func (j *judge) checkSQL() {
	s := &sqlJudge{judge: j, db: txntest.New(txntest.Options{}), sequences: map[string]bool{}, kept: map[*accepted][]drawnValue{}}
	s.spy, s.backfilled = &lockSpy{Database: s.db}, map[string][]keys.Table{}
	plain := session.NewEngine()
	plain.UseShortcuts(exec.UsualShortcuts().Without(exec.AllShortcuts))
	s.driver = newDriver(plain, s.spy)
	defer s.driver.session.Close()
	explained := map[*accepted]bool{}
	for _, t := range s.trials() {
		if s.advance(t.at); j.violation != nil {
			return
		}
		if t.guess && (explained[t.commit] || j.commits[t.op] != nil) {
			continue
		}
		switch check, difference := s.try(t); {
		case difference == "" && t.commit != nil:
			explained[t.commit], j.commits[t.op] = true, t.commit
			if t.guess {
				j.reach("a commit whose client never heard was run on the model")
			}
		case difference != "" && !t.guess:
			j.fail(check, "%v, run alone at %s, %s", t.op, stamp(t.at), difference)
		}
	}
	for i := range j.order {
		if c := &j.order[i]; !explained[c] && s.needsExplaining(c) && !s.isRefresh(c) {
			j.fail("once", "no transaction whose fate is unknown explains the commit at %s", stamp(c.Timestamp))
		}
	}
	if s.checkDrawn(); s.calm {
		s.checkLocks()
	}
}

// trials returns them in the order of their timestamps.
func (s *sqlJudge) trials() (trials []trial) {
	claimed, doubtful := map[*accepted]bool{}, []*operation(nil)
	for _, op := range s.record.operations {
		switch {
		case op.sql == nil || op.sql.changesSchema:
		case !op.over || op.code() == pgerr.CompletionUnknown:
			doubtful = append(doubtful, op)
		case op.Commit != 0:
			c := &s.order[len(s.upTo(op.Commit))-1] // checkSaved has found it.
			if claimed[c] {
				s.fail("order", "%v has the commit of another", op)
			}
			claimed[c], trials = true, append(trials, trial{at: placeOf(op, c), op: op, commit: c})
		case op.shown:
			trials = append(trials, trial{at: op.Start, op: op})
		}
	}
	for i := range s.order {
		c := &s.order[i]
		for _, op := range doubtful {
			if !claimed[c] && s.needsExplaining(c) && op.boot == c.Origin && op.began <= c.at && hasName(c, op.Name) {
				trials = append(trials, trial{placeOf(op, c), op, c, true})
			}
		}
	}
	slices.SortStableFunc(trials, func(a, b trial) int { return cmp.Compare(a.at, b.at) })
	return trials
}

func placeOf(op *operation, c *accepted) clock.Timestamp {
	if op.Isolation == txn.RepeatableRead {
		return c.Start
	}
	return c.Timestamp - 1
}

func writesTable(c *accepted, table keys.Table) bool {
	return slices.ContainsFunc(c.Writes, func(w keys.Write) bool { return w.Key.Table() == table })
}

// hasName reports whether a commit takes a name, or takes none if that is empty.
func hasName(c *accepted, name string) bool {
	if name == "" {
		return !writesTable(c, keys.NameTable)
	}
	key := keys.Append(nil, keys.NameTable, []byte(txn.NameText(name)))
	return slices.ContainsFunc(c.Writes, func(w keys.Write) bool { return slices.Equal(w.Key, key) })
}

// needsExplaining is false of a schema change, and of a step that only fills an index. The audit reads those.
func (s *sqlJudge) needsExplaining(c *accepted) bool {
	return !writesTable(c, keys.CatalogTable) && slices.ContainsFunc(c.Writes, isRow)
}

// isRefresh reports whether a commit is that of a REFRESH. The model cannot repeat one, since a materialized view has hidden keys.
func (s *sqlJudge) isRefresh(c *accepted) bool {
	return slices.ContainsFunc(s.record.operations, func(op *operation) bool {
		return op.Commit == c.Timestamp && op.sql != nil && op.sql.refreshes
	})
}

func isRow(w keys.Write) bool {
	return w.Key.Table() >= keys.FirstUserTable && w.Key.Table().Place() == 0
}

// advance gives the model the commits up to a timestamp. Its sequences are its own.
func (s *sqlJudge) advance(to clock.Timestamp) {
	for ; s.applied < len(s.order) && s.order[s.applied].Timestamp <= to; s.applied++ {
		c := &s.order[s.applied]
		s.db.Apply(slices.DeleteFunc(slices.Clone(c.Writes), func(w keys.Write) bool { return w.Key.Table().Counts() }))
		s.noteBackfill(c)
		if writesTable(c, keys.SeriesTable) || writesTable(c, keys.CatalogTable) {
			s.moveSequences()
		}
	}
}

func (s *sqlJudge) noteBackfill(c *accepted) {
	isBatch := !slices.ContainsFunc(c.Writes, isRow)
	for _, w := range c.Writes {
		if table, columns := w.Key.Table(), string(w.Key.Columns()); isBatch && w.Op == keys.Insert && table >= keys.FirstUserTable {
			s.backfilled[columns] = append(s.backfilled[columns], table)
		} else if indexes := s.backfilled[columns]; indexes != nil {
			s.backfilled[columns] = slices.DeleteFunc(indexes, func(index keys.Table) bool { return index == table })
		}
	}
}

// unseenBy returns the entries that a commit may have missed: a batch has written each, and the commit lists it as a suspect
// instead of deleting it. A suspect has its entry's columns. The model must still write all the same bytes.
func (s *sqlJudge) unseenBy(c *accepted) map[string]bool {
	unseen := map[string]bool{}
	for i := 0; c != nil && i < len(c.Writes); i++ {
		w := &c.Writes[i]
		for _, index := range s.backfilled[string(w.Key.Columns())] {
			if progress, _ := index.Sibling(); w.Op == keys.Update && w.Key.Table() == progress { // A build's Progress gets the id after its index's.
				unseen[string(w.Key.In(index))] = true
			}
		}
	}
	return unseen
}

// moveSequences has the model draw values that no row of the cluster has.
func (s *sqlJudge) moveSequences() {
	for _, row := range s.ask("SELECT oid FROM pg_class WHERE relkind = 'S'").rows {
		if !s.sequences[row[0]] {
			s.sequences[row[0]] = true
			s.ask("SELECT setval(" + row[0] + "::oid::regclass, 1000000000)")
		}
	}
}

func (s *sqlJudge) ask(text string) result {
	r := s.driver.request(simple, sql(text))[0]
	if r.err != nil {
		s.fail("model", "%s: %v", text, r)
	}
	return r
}

// stumble takes the place of a statement that met a mishap, so that the transaction fails there too.
var stumble = sql("SELECT 1/0")

// try runs a transaction on the model and takes it back. It returns how that differed, and the name of the check.
func (s *sqlJudge) try(t trial) (check, difference string) {
	mark := s.db.Mark()
	s.spy.unseen, s.spy.inPieces = s.unseenBy(t.commit), t.commit != nil && t.commit.StagedWrites > 0
	for i, e := range t.op.sql.exchanges {
		statements, got := e.statements, e.results
		if t.guess && i == len(t.op.sql.exchanges)-1 {
			got = nil
		} else if n := len(got) - 1; isMishap(failure(got)) {
			statements, got = append(slices.Clone(statements[:min(n, len(statements)-1)]), stumble), got[:n]
		}
		want := s.driver.request(min(e.protocol, unnamed), statements...)
		s.noteGrants(t.op, t.op.sql.exchanges[i:])
		for k := range got {
			if difference == "" && (k >= len(want) || !sameResult(got[k], want[k], t.op.sql.onlyReads())) {
				check, difference = "clean", fmt.Sprintf("answers %v with %.2000s", statements, fmt.Sprint(want))
			}
		}
		if isMishap(failure(e.results)) && !t.guess && i == len(t.op.sql.exchanges)-1 {
			break
		}
	}
	if s.driver.status != 'I' {
		s.driver.request(simple, sql("ROLLBACK"))
	}
	wants := s.db.Undo(mark)
	switch {
	case difference != "":
		return check, difference
	case t.commit == nil && len(wants) > 0:
		return "saved", fmt.Sprintf("writes %v, which the order lacks", s.rowsOf(wants))
	case t.commit == nil:
		return "", ""
	}
	return "serial", s.compareWrites(t.commit, wants)
}

// onlyReads reports whether it is a dump, whose drawn values are all in the model's rows.
func (d *dialogue) onlyReads() bool {
	return strings.HasPrefix(d.exchanges[0].statements[0].text, "TABLE ")
}

func sameResult(got, want result, evenDrawn bool) bool {
	if got.err != nil || want.err != nil {
		// A detail can show a row with drawn values, and how many rows come before an error is not promised.
		return got.err != nil && want.err != nil && got.err.Code == want.err.Code && got.err.Message == want.err.Message
	}
	return got.tag == want.tag && slices.Equal(got.columns, want.columns) && slices.EqualFunc(got.rows, want.rows, func(a, b []string) bool {
		for i, column := range got.columns {
			if a[i] != b[i] && (evenDrawn || !strings.HasPrefix(column, drawn)) {
				return false
			}
		}
		return true
	})
}

// compareWrites wants the same bytes. Where a table has drawn columns, it wants the same rows but for those,
// and as many entries in each index.
func (s *sqlJudge) compareWrites(c *accepted, wants []keys.Write) (difference string) {
	got, want := byFamily(c.Writes), byFamily(wants)
	if !slices.Equal(slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want))) {
		return fmt.Sprintf("writes\n%v\nand the log has\n%v", s.rowsOf(wants), s.rowsOf(c.Writes))
	}
	var kept []drawnValue
	for _, family := range slices.Sorted(maps.Keys(got)) {
		got, want := got[family], want[family]
		if slices.EqualFunc(got, want, sameWrite) {
			continue
		}
		gotRows, wantRows := s.rowsOf(got), s.rowsOf(want)
		values := hideDrawn(gotRows)
		hideDrawn(wantRows)
		if len(values) == 0 || !slices.EqualFunc(got, want, sameKind) || fmt.Sprint(gotRows) != fmt.Sprint(wantRows) {
			return fmt.Sprintf("writes\n%v\n%.80x\nand the log has\n%v\n%.80x", wantRows, want, gotRows, got)
		}
		kept = append(kept, values...)
	}
	if writesTable(c, keys.OldRowTable) && c.Reruns > 0 {
		s.reach("a rerun logged the model's old rows")
	}
	s.kept[c] = kept
	return ""
}

func sameKind(a, b keys.Write) bool { return a.Key.Table() == b.Key.Table() && a.Op == b.Op }
func sameWrite(a, b keys.Write) bool {
	return a.Op == b.Op && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
}

// byFamily returns the writes to each of the users' tables and its indexes, sorted.
func byFamily(writes []keys.Write) map[keys.Table][]keys.Write {
	families := map[keys.Table][]keys.Write{}
	for _, w := range slices.SortedFunc(slices.Values(writes), func(a, b keys.Write) int {
		return cmp.Or(cmp.Compare(a.Key.Table(), b.Key.Table()), cmp.Compare(a.Op, b.Op), compareColumns(a.Key, b.Key))
	}) {
		if table := w.Key.Table(); table >= keys.FirstUserTable {
			families[table.Family()] = append(families[table.Family()], w)
		}
	}
	return families
}

// writtenRow is a write as the change feed shows it. A deleted row has only its key.
type writtenRow struct {
	table, op string
	columns   map[string]any
}

func (s *sqlJudge) rowsOf(writes []keys.Write) (rows []writtenRow) {
	mark := s.db.Mark()
	s.db.Apply(slices.DeleteFunc(slices.Clone(writes), func(w keys.Write) bool { return w.Key.Table() < keys.FirstUserTable }))
	defer s.db.Undo(mark)
	for _, r := range s.ask(fmt.Sprintf("SELECT table_name, op, coalesce(new_row, key) FROM tidewater.changes(%d, 1)", mark)).rows {
		row, decoder := writtenRow{table: r[0], op: r[1]}, json.NewDecoder(strings.NewReader(r[2]))
		decoder.UseNumber()
		if err := decoder.Decode(&row.columns); err != nil {
			s.fail("model", "the change feed shows %s: %v", r[2], err)
		}
		rows = append(rows, row)
	}
	return rows
}

// hideDrawn takes the drawn columns out of rows, and sorts those by the rest. It returns the values that are new.
func hideDrawn(rows []writtenRow) (values []drawnValue) {
	for _, row := range rows {
		for _, column := range slices.Sorted(maps.Keys(row.columns)) {
			if strings.HasPrefix(column, drawn) {
				if row.op == "insert" {
					values = append(values, drawnValue{row.table, column, fmt.Sprint(row.columns[column])})
				}
				delete(row.columns, column)
			}
		}
	}
	slices.SortFunc(rows, func(a, b writtenRow) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	return values
}
