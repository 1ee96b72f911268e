package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// AgedName is what people call Peak when a plan has an Aging.
const AgedName = "aged"

// Aging has Peak run on entries that are partitioned by time. Each period has a partition, and is the top of its requests' ids.
type Aging struct {
	// Every is the length of a period. As one begins a partition is added, and one is exported and dropped.
	Every time.Duration `json:"every_ns"`
	// Keep is how many periods stay after they have ended.
	Keep int `json:"keep"`
	// Exports is the folder for what is exported. Later audits read it.
	Exports string `json:"-"`
}

// DefaultAging lets a run of half an hour show whether the disks stay level.
var DefaultAging = Aging{Every: time.Minute, Keep: 4, Exports: "exports"}

const (
	// agedPartitions is how many there are. Those that are not kept are made ahead.
	agedPartitions = 30
	// A tag is a period, and then so many bits that tell a run's processes apart.
	processBits = 10
)

func (a Aging) validate(parts int) error {
	switch {
	case a == Aging{}:
	case a.Every < 100*time.Millisecond || a.Keep < 1 || a.Keep > agedPartitions-3:
		return fmt.Errorf("aged needs periods of at least 100ms, and keeps from 1 to %d of them", agedPartitions-3)
	case parts*siteCount > 1<<processBits:
		return fmt.Errorf("aged can be split into at most %d parts", 1<<processBits/siteCount)
	}
	return nil
}

// Aged reports whether the plan has an Aging.
func (p *Plan) Aged() bool { return p.Aging != Aging{} }

// tagAt returns a process's tag at a time since the run's start, given its first.
func (a Aging) tagAt(first uint32, t time.Duration) uint32 {
	if a.Every == 0 {
		return first
	}
	return first + uint32(t/a.Every)<<processBits
}

// A period is counted from the loading of the tables. Each run begins a new one.
type period int

func periodOf(tag uint32) period { return period(tag >> processBits) }

func (p period) firstID() int64 { return requestID(uint32(p)<<processBits, 0) }

const partitionPrefix = "entries_"

func (p period) table() string { return partitionPrefix + strconv.Itoa(int(p)) }

func createPartitions(first, end period) string {
	var sql strings.Builder
	for p := first; p < end; p++ {
		fmt.Fprintf(&sql, "CREATE TABLE IF NOT EXISTS %s PARTITION OF entries FOR VALUES FROM (%d) TO (%d);\n", p.table(), p.firstID(), (p + 1).firstID())
	}
	return sql.String()
}

// partitionEntries rewrites Ferrolink's schema.
func partitionEntries(schema string) string {
	const end = "PRIMARY KEY (card_id, request_id)\n)"
	return strings.Replace(schema, end, end+" PARTITION BY RANGE (request_id)", 1) + createPartitions(0, agedPartitions) +
		"CREATE TABLE exports (period int PRIMARY KEY, file text NOT NULL, entries bigint NOT NULL);\n"
}

// dropDetached drops what an interrupted export has left.
const dropDetached = `DO $$DECLARE t text; BEGIN FOR t IN ` + detachedTables + ` LOOP EXECUTE 'DROP TABLE ' || t; END LOOP; END$$`

const detachedTables = "SELECT relname::text FROM pg_class WHERE relname ~ '^" + partitionPrefix + "[0-9]+$' AND NOT relispartition AND pg_table_is_visible(oid)"

// findPeriods returns those that have a table, in order. An interrupted run may have left the first detached.
func findPeriods(ctx context.Context, s *session) ([]period, error) {
	sql := fmt.Sprintf("SELECT substr(tablename, %d)::int FROM pg_tables WHERE schemaname = current_schema() AND tablename ~ '^%s[0-9]+$' ORDER BY 1",
		len(partitionPrefix)+1, partitionPrefix)
	return collect(ctx, s, sql, func(row [][]byte) period { return period(integer(row[0])) })
}

// chooseAgedTag begins the run with the period after the last that has entries. No process writes until all have looked.
func (r *run) chooseAgedTag(s *session) error {
	periods, err := findPeriods(r.ctx, s)
	if err != nil {
		return err
	}
	first := periods[0] + period(r.Aging.Keep)
	for _, p := range periods {
		if err := s.query(r.ctx, "SELECT 1 FROM "+p.table()+" LIMIT 1", nil, func([][]byte) { first = max(first, p+1) }); err != nil {
			return err
		}
	}
	site, _ := siteIndex(cmp.Or(r.Site, Sites[0]))
	if r.tag = uint32(first)<<processBits + uint32(r.Part*siteCount+site); r.Part+site == 0 {
		r.keeper = &keeper{run: r, oldest: periods[0], end: slices.Max(periods) + 1}
	}
	return nil
}

// Shedding tells what an aged run has exported and dropped.
type Shedding struct {
	Partitions int   `json:"partitions"`
	Entries    int64 `json:"entries"`
	// LongestExport is that of one partition, and LongestChange that of one statement that added, detached or dropped any.
	LongestExport Millis `json:"longest_export_ms"`
	LongestChange Millis `json:"longest_change_ms"`
	// Error says why the shedding stopped, if it did.
	Error string `json:"error,omitempty"`
}

// A keeper adds and sheds the partitions. One of a run's processes has one.
type keeper struct {
	*run
	// The periods from oldest to before end have tables.
	oldest, end period
	Shedding
}

// keep works until the run is over. An export that is then under way is left to the next run.
func (k *keeper) keep() {
	s := &session{urls: k.ownURLs()}
	defer s.close()
	for n := time.Duration(0); sleep(k.ctx, n*k.Aging.Every-k.clock.now()) && k.sending(); n++ {
		oldest := periodOf(k.Aging.tagAt(k.tag, k.clock.now())) - period(k.Aging.Keep)
		err := k.change(s, "", createPartitions(k.end, oldest+agedPartitions))
		for k.end = max(k.end, oldest+agedPartitions); err == nil && k.oldest < oldest; k.oldest++ {
			err = k.shed(s, k.oldest)
		}
		if err != nil && k.ctx.Err() == nil {
			k.Error = err.Error()
			return
		}
	}
}

// shed detaches a partition first, so that a late request cannot write to it behind the export.
func (k *keeper) shed(s *session, p period) error {
	if err := k.change(s, undefinedTable, "ALTER TABLE entries DETACH PARTITION "+p.table()); err != nil {
		return err
	}
	began := time.Now()
	file, entries, err := exportTable(k.ctx, s, p.table(), k.Aging.Exports, k.data.spans())
	if err != nil {
		return fmt.Errorf("exporting %s: %w", p.table(), err)
	}
	k.LongestExport = max(k.LongestExport, millis(time.Since(began)))
	drop := fmt.Sprintf("DROP TABLE %s; INSERT INTO exports VALUES (%d, '%s', %d)", p.table(), p, strings.ReplaceAll(file, "'", "''"), entries)
	if err := k.change(s, undefinedTable, drop); err != nil {
		return err
	}
	k.Partitions, k.Entries = k.Partitions+1, k.Entries+entries
	return nil
}

// change runs statements that fail with the SQLSTATE done if they have been run before. The end of the run does not cut them
// short, since they might then commit during the audit.
func (k *keeper) change(s *session, done, sql string) error {
	began := time.Now()
	err := s.retry(context.WithoutCancel(k.ctx), func(ctx context.Context, c *pgconn.PgConn) error { return c.Exec(ctx, sql).Close() })
	if k.LongestChange = max(k.LongestChange, millis(time.Since(began))); err == nil || done != "" && sqlState(err) == done {
		return nil
	}
	return fmt.Errorf("%.80s: %w", sql, err)
}
