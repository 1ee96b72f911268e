package workload

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// A loadedLab is a running lab that holds Ferrolink.
type loadedLab struct {
	*lab.Lab
	targets Targets
	metrics []string
}

func loadLab(t *testing.T) loadedLab { return loadLabWith(t, labtest.Options(1)) }

func loadLabWith(t *testing.T, options lab.Options) loadedLab {
	options.RTT = []float64{7, 11, 15}
	l := loadedLab{Lab: labtest.Up(t, options)}
	for _, n := range l.Nodes {
		must(t, l.targets.Add(n.Site, n.SQL))
		l.metrics = append(l.metrics, n.HTTP+"/metrics")
	}
	must(t, Init(t.Context(), InitOptions{Targets: l.targets, Cards: 12_345}))
	return l
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (l loadedLab) options(kind Kind, duration time.Duration) RunOptions {
	return RunOptions{Targets: l.targets, Plan: Plan{Workload: kind, Rate: 200, Duration: duration, Connections: 30}}
}

// audited returns the result of a run, which must pass its audit.
func (l loadedLab) audited(t *testing.T, records ...*Record) *Result {
	t.Helper()
	_, err := Audit(t.Context(), AuditOptions{Targets: l.targets, Records: records})
	must(t, err)
	result, err := Summarize(records...)
	must(t, err)
	if result.Success != 1 {
		t.Errorf("%.2f%% of requests succeeded: %v", 100*result.Success, result.Errors)
	}
	return result
}

func TestRunsOnOneLoad(t *testing.T) {
	l := loadLab(t)
	if err := Init(t.Context(), InitOptions{Targets: l.targets, Cards: 5000}); err == nil || !strings.Contains(err.Error(), "--drop") {
		t.Errorf("a second load: %v", err)
	}

	t.Run("a stalled login", l.testStalledLogin)

	t.Run("hotrow", func(t *testing.T) {
		record, err := Run(t.Context(), l.options(HotRow, time.Second))
		must(t, err)
		l.audited(t, record)
	})

	t.Run("peak split by site", func(t *testing.T) {
		const timeToPrepare = 5 * time.Second
		start := time.Now().Add(timeToPrepare)
		records := make([]*Record, siteCount)
		var group errgroup.Group
		for i, site := range Sites {
			o := l.options(Peak, time.Second)
			o.Site, o.Seed, o.StartAt = site, 1, start
			group.Go(func() (err error) {
				records[i], err = Run(t.Context(), o)
				return err
			})
		}
		must(t, group.Wait())
		near(t, "requests a second", l.audited(t, records...).OfferedPerSecond, 200, 0.2)
	})

	o := l.options(Peak, 2*time.Second)
	o.StormClients, o.StormCards, o.Metrics = 6, 2, l.metrics
	record, err := Run(t.Context(), o)
	must(t, err)
	if r := l.audited(t, record); r.Dataset.Cards != 12_345 || r.Storm.FewestCommits == 0 || r.Attempts.Mean() < 1 || r.CPUPerCommit <= 0 {
		t.Errorf("peak beside a storm: %+v, %+v, attempts %+v, servers %+v", r.Dataset, r.Storm, r.Attempts, r.Servers)
	}

	// Each change adds 1, and is undone by adding -1.
	for clause, change := range map[string]string{
		clauseMoney:       "UPDATE cards SET balance = balance + %d WHERE id = 12345",
		clauseBalances:    "UPDATE accounts SET balance = balance + %d WHERE id = 3300",
		clauseEntries:     "UPDATE entries SET balance_after = balance_after + %d WHERE card_id = 1",
		clausePrices:      "UPDATE entries SET amount = amount + %d WHERE kind = 'tap'",
		clauseRides:       "UPDATE cards SET rides = rides + %d WHERE id = 1",
		clauseInspections: "UPDATE cards SET inspections = inspections + %d WHERE id = 5000",
		clauseHotRow:      "UPDATE tanks SET draws = draws + %d WHERE id = 1",
	} {
		t.Run("tampering with "+clause, func(t *testing.T) { l.tamper(t, record, clause, change) })
	}
	l.audited(t, record)

	t.Run("uuids", l.testUUIDs)
}

func TestLoadsBesidePeak(t *testing.T) {
	l := loadLab(t)
	run := func(o RunOptions, loads ...string) *Record {
		for _, text := range loads {
			load, err := ParseLoad(text)
			must(t, err)
			o.Loads = append(o.Loads, load)
		}
		record, err := Run(t.Context(), o)
		must(t, err)
		for _, r := range l.audited(t, record).Loads {
			if r.Success != 1 {
				t.Errorf("%v: %.2f%% succeeded: %v", r.Load, 100*r.Success, r.Errors)
			}
		}
		return record
	}
	o := l.options(Peak, 2*time.Second)
	o.StormClients, o.StormForUpdate = 3, true
	run(o, "tpcc,warehouses=2,shrink=100,clients=3,interactive,for-update", "bulk,rate=10,range", "hot-account,clients=1")
	record := run(l.options(LoadsOnly, 2*time.Second), "caps,rate=100", "tpcc,rate=100", "queue,clients=3", "bulk,rate=10")

	// Each change adds 1, and is undone by adding -1.
	for _, c := range []struct{ clause, change string }{
		{"caps: chain", "UPDATE credits SET amount = amount + %d"},
		{"caps: requests", "UPDATE credits SET total = total + %d"},
		{"queue: jobs", "UPDATE jobs SET id = id + 1000 * %d WHERE id %% 1000 = 999"},
		{"bulk: payouts", "UPDATE payouts SET amount = amount + %d"},
		{clauseBalances, "UPDATE accounts SET balance = balance + %d WHERE id = 1"},
		{"tpcc: condition 1", "UPDATE warehouse SET w_ytd = w_ytd + %d WHERE w_id = 2"},
		{"tpcc: condition 2", "UPDATE district SET d_next_o_id = d_next_o_id + %d WHERE d_id = 3"},
		{"tpcc: condition 3", "DELETE FROM new_order WHERE no_o_id = 5; INSERT INTO new_order SELECT d_w_id, d_id, 5 FROM district WHERE %d > 0"},
		{"tpcc: condition 4", "UPDATE orders SET o_ol_cnt = o_ol_cnt + %d WHERE o_id = 7"},
		{"tpcc: condition 5", "UPDATE orders SET o_carrier_id = nullif(%d, 1) WHERE o_id = 7"},
		{"tpcc: condition 6", "UPDATE orders SET o_ol_cnt = o_ol_cnt + %d * (2 * o_id - 15) WHERE o_id IN (7, 8)"},
		{"tpcc: condition 7", "UPDATE order_line SET ol_delivery_d = CASE WHEN %d < 0 THEN now() END WHERE ol_o_id = 7"},
		{"tpcc: condition 8", "UPDATE history SET h_amount = h_amount + %d WHERE h_c_id = 1"},
		{"tpcc: condition 9", "UPDATE district SET d_ytd = d_ytd + %d * (2 * d_id - 3) WHERE d_id <= 2"},
		{"tpcc: condition 10", "UPDATE customer SET c_balance = c_balance + %d, c_ytd_payment = c_ytd_payment - (%[1]d) WHERE c_id = 1"},
		{"tpcc: condition 11", "UPDATE customer SET c_delivery_cnt = c_delivery_cnt + %d WHERE c_id = 1"},
		{"tpcc: condition 12", "UPDATE customer SET c_ytd_payment = c_ytd_payment + %d WHERE c_id = 1"},
		{"tpcc: stock", "UPDATE stock SET s_ytd = s_ytd + %d WHERE s_i_id = 1"},
		{"tpcc: acknowledged", "UPDATE orders SET o_c_id = o_c_id + %d WHERE o_id > 30"},
	} {
		t.Run("tampering with "+c.clause, func(t *testing.T) { l.tamper(t, record, c.clause, c.change) })
	}
	if report, err := Audit(t.Context(), AuditOptions{Targets: l.targets}); err != nil || len(report.Loads) != 4 {
		t.Errorf("an audit with no record: %v, %v", report, err)
	}
}

// tamper makes a change with 1, which the audit must find under a clause, and undoes it with -1.
func (l loadedLab) tamper(t *testing.T, record *Record, clause, change string) {
	c, err := pgconn.Connect(t.Context(), l.targets[0][0])
	must(t, err)
	defer c.Close(t.Context())
	must(t, c.Exec(t.Context(), fmt.Sprintf(change, 1)).Close())
	report, err := Audit(t.Context(), AuditOptions{Targets: Targets{2: l.targets[2]}, Records: []*Record{record}})
	if !errors.Is(err, ErrAuditFailed) || !hasClause(report.Findings, clause) {
		t.Errorf("got %v", err)
	}
	must(t, c.Exec(t.Context(), fmt.Sprintf(change, -1)).Close())
}

func TestClientsLeaveALostSite(t *testing.T) {
	l := loadLab(t)
	for _, fault := range []struct {
		name       string
		begin, end func() error
	}{
		{"killed", func() error { return l.Kill("west") }, func() error { return l.Start("west") }},
		{"hung", func() error { return l.Pause("west") }, func() error { return l.Resume("west") }},
		{"cut off", func() error { return l.Cut("west", lab.Others) }, l.Heal},
	} {
		t.Run(fault.name, func(t *testing.T) {
			// The run ends once the other sites have gone on alone for longer than its patience.
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			o := l.options(Peak, time.Minute)
			o.Patience = time.Second
			var failure error
			alone := 0
			o.OnSecond = func(s Second) {
				if s.At == 1 {
					failure = fault.begin()
				} else if s.Sites[0].Commits() > 0 && s.Sites[1].Commits() > 0 && s.Sites[2].Commits() == 0 {
					if alone++; alone == 3 {
						stop()
					}
				}
			}
			record, err := Run(ctx, o)
			must(t, errors.Join(err, failure, fault.end(), l.Wait(t.Context(), lab.All)))
			if r := l.audited(t, record); r.Nodes[2].Lost == "" || r.Sites[0].Moved == 0 || r.Sites[1].Moved == 0 {
				t.Errorf("nodes %+v; east took %d of west's requests and central %d", r.Nodes, r.Sites[0].Moved, r.Sites[1].Moved)
			}
		})
	}
}
