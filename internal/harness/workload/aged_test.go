package workload

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestAgedRunsAreAuditedWithTheirExports(t *testing.T) {
	l, folder := loadLab(t), t.TempDir()
	must(t, Init(t.Context(), InitOptions{Targets: l.targets, Cards: 3000, Aged: true, Drop: true}))
	s := &session{urls: l.targets.all()}
	defer s.close()
	exported := func() (entries int64) {
		if err := s.query(t.Context(), "SELECT coalesce(sum(entries), 0)::bigint FROM exports", nil, func(row [][]byte) { entries = integer(row[0]) }); err != nil {
			t.Error(err)
		}
		return entries
	}
	for range 2 {
		o, before := l.options(Peak, 0), exported()
		ctx, stop := context.WithCancel(t.Context())
		o.Aging, o.Sample, o.Rate = Aging{Every: 500 * time.Millisecond, Keep: 2, Exports: folder}, 1, 500
		o.OnSecond = func(second Second) {
			if exported() > before+1000 || second.At > 120 {
				stop()
			}
		}
		record, err := Run(ctx, o)
		stop()
		must(t, err)
		report, err := Audit(t.Context(), AuditOptions{Targets: l.targets, Records: []*Record{record}})
		must(t, err)
		if shed := record.Shedding; shed.Error != "" || shed.Entries == 0 || report.Exported != before+shed.Entries {
			t.Fatalf("the run shed %+v, and the audit read %d exported entries", shed, report.Exported)
		}
	}

	must(t, s.retry(t.Context(), func(ctx context.Context, c *pgconn.PgConn) error {
		return c.Exec(ctx, "DELETE FROM exports WHERE period = (SELECT min(period) FROM exports WHERE entries > 0)").Close()
	}))
	if _, err := Audit(t.Context(), AuditOptions{Targets: l.targets}); !errors.Is(err, ErrAuditFailed) {
		t.Errorf("an audit that lacks an export: %v", err)
	}
	must(t, os.RemoveAll(folder))
	if _, err := Audit(t.Context(), AuditOptions{Targets: l.targets}); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("an audit without the exports' files: %v", err)
	}
	must(t, Init(t.Context(), InitOptions{Targets: l.targets, Cards: 3000, Drop: true}))
	if periods, err := findPeriods(t.Context(), s); len(periods) > 0 || err != nil {
		t.Errorf("a new load has left the periods %v (%v)", periods, err)
	}
}

func TestListingsMustHaveTheLastEntries(t *testing.T) {
	a := &siteAudit{expectation: &expectation{ran: map[int64]interval{3: {0, 5}, 4: {5, 15}, 5: {30, 40}}}}
	for _, c := range []struct {
		shown []int64
		floor int64
		right bool
	}{
		{[]int64{4, 3, 2, 1}, 0, true},
		{[]int64{3, 2, 1}, 0, true},
		{[]int64{3}, 3, true},
		{[]int64{3}, 0, false},
		{[]int64{4, 2, 1}, 0, false},
		{[]int64{3, 1, 2}, 0, false},
		{[]int64{5, 4, 3, 2, 1}, 0, false},
		{[]int64{9, 3, 2, 1}, 0, false},
		{[]int64{3, 2, 1, 1}, 0, false},
	} {
		if a.explains([]int64{1, 2, 3, 4, 5}, timedListing{listing{Requests: c.shown, Floor: c.floor}, interval{10, 20}}) != c.right {
			t.Errorf("%+v was misjudged", c)
		}
	}
}
