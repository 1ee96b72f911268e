package sim

import (
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/txn"
)

// drawn begins the name of a column, of a table or a result, whose values the model cannot repeat. They have rules of their own.
const drawn = "drawn_"

// drawnValue is a value that a commit inserted in a drawn column.
type drawnValue struct{ table, column, value string }

// clockSeries stands for all columns of times, since they are of one clock.
const clockSeries = "the clock"

// ordered returns the series of a number or a time, and its place there. That of a random value is "".
func (v drawnValue) ordered() (series string, n int64) {
	if n, err := strconv.ParseInt(v.value, 10, 64); err == nil {
		return v.table + "." + v.column, n
	}
	for _, layout := range [...]string{time.RFC3339Nano, "2006-01-02 15:04:05.999999Z07"} {
		if t, err := time.Parse(layout, v.value); err == nil {
			return clockSeries, t.UnixMicro()
		}
	}
	return "", 0
}

// peak is the highest value that the commits up to a timestamp have kept of a series.
type peak struct {
	at clock.Timestamp
	n  int64
}

// checkDrawn: a commit keeps the values that its client was shown, and they are above those of the commits before its snapshot.
func (s *sqlJudge) checkDrawn() {
	owners, known, peaks := map[*accepted]*operation{}, s.known(), map[string][]peak{}
	for op, c := range s.commits {
		owners[c] = op
	}
	for i := range s.order {
		c := &s.order[i]
		op := owners[c]
		if len(s.kept[c]) == 0 || op == nil {
			continue
		}
		s.checkShown(op, s.kept[c])
		for _, v := range s.kept[c] {
			series, n := v.ordered()
			if series == "" || series == clockSeries && s.clocksErred {
				continue
			}
			list, after := peaks[series], max(known[op.follows], s.drawnAfter(op, c, series))
			if k := sort.Search(len(list), func(k int) bool { return list[k].at > after }); k > 0 {
				if s.reach("a drawn value was judged"); n <= list[k-1].n {
					s.fail("drawn", "%v keeps %s of %s, which is not above what the commit at %s kept", op, v.value, series, stamp(list[k-1].at))
				}
			}
			if len(list) == 0 || n > list[len(list)-1].n {
				peaks[series] = append(list, peak{c.Timestamp, n})
			}
		}
	}
}

// locking matches the statements that may move their transaction's snapshot.
var locking = regexp.MustCompile(`FOR (UPDATE|NO KEY UPDATE|SHARE|KEY SHARE)|\b(tap|top_up|transfer)\(`)

// drawnAfter returns a timestamp of whose commits a transaction surely knew when it drew its values, or 0.
func (s *sqlJudge) drawnAfter(op *operation, c *accepted, series string) clock.Timestamp {
	switch {
	case op.Isolation == txn.ReadCommitted && op.sql.locksLate() && series != clockSeries: // These lock all their rows before they draw.
		return s.lastWriterOfRows(c)
	case op.Replays || op.interactive && op.sql.locksLate(), op.Isolation == txn.ReadCommitted:
		return 0
	case op.interactive || series != clockSeries:
		return c.Start
	case c.Commuted:
		return 0
	}
	// An attempt that meets no conflict keeps its gateway's reading of the clock, which came after the rows that it read.
	return s.lastWriterOfRows(c)
}

// lastWriterOfRows returns the timestamp of the newest row that a commit has replaced.
func (s *sqlJudge) lastWriterOfRows(c *accepted) (after clock.Timestamp) {
	for _, w := range c.Writes {
		if isRow(w) {
			after = max(after, s.get(w.Key, c.Start).at)
		}
	}
	return after
}

// locksLate reports whether a lock may have moved the snapshot after the first statement.
func (d *dialogue) locksLate() bool {
	begun := false
	for _, e := range d.exchanges {
		for _, st := range e.statements {
			if begun && locking.MatchString(st.text) {
				return true
			}
			begun = begun || !strings.HasPrefix(st.text, "BEGIN") && !strings.HasPrefix(st.text, "SAVEPOINT")
		}
	}
	return false
}

// checkShown goes by the names of the columns.
func (s *sqlJudge) checkShown(op *operation, kept []drawnValue) {
	var shown []drawnValue
	for _, e := range op.sql.exchanges {
		for _, r := range e.results {
			if r.tag == "ROLLBACK" {
				return // It has gone back to a savepoint.
			}
			for _, row := range r.rows {
				for i, column := range r.columns {
					if slices.ContainsFunc(kept, func(v drawnValue) bool { return v.column == column }) {
						shown = append(shown, drawnValue{column: column, value: row[i]})
					}
				}
			}
		}
	}
	for _, seen := range shown {
		series, n := seen.ordered()
		if !slices.ContainsFunc(kept, func(v drawnValue) bool {
			_, m := v.ordered()
			return v.column == seen.column && (v.value == seen.value || series != "" && m == n)
		}) {
			s.fail("drawn", "%v was shown %s %s, and its commit has %v", op, seen.column, seen.value, kept)
		}
	}
}
