package workload

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/internal/harness/workload/app"
)

func TestGuardedHasACheckAndTwoGuards(t *testing.T) {
	script := Dataset{Guarded: true}.script()
	for _, part := range []string{"numeric(18, 0) NOT NULL DEFAULT 0 CHECK", "v_account AND balance", "p_account AND balance"} {
		if strings.Count(script, part) != 1 {
			t.Errorf("the schema lacks %q", part)
		}
	}
}

func TestApplications(t *testing.T) { loadLab(t).testApplications(t) }

// testApplications runs the ledger, the batches and the tenants beside guarded, and then makes their audits fail.
func (l loadedLab) testApplications(t *testing.T) {
	o := l.options(Peak, time.Second)
	o.Guarded = true
	for _, text := range []string{"ledger,rate=300,wallets=1000", "batches,rate=200,items=1000", "tenants,rate=200,tenants=5"} {
		load, err := ParseLoad(text + ",connections=15")
		must(t, err)
		o.Loads = append(o.Loads, load)
	}
	if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "--workload guarded") {
		t.Fatalf("guarded on the accounts of peak: %v", err)
	}
	must(t, Init(t.Context(), InitOptions{Targets: l.targets, Guarded: true, Cards: 3000, Loads: o.Loads, Drop: true}))

	// The second run begins with what the first has left.
	var record *Record
	for seed := range uint64(2) {
		o.Seed = 1 + seed
		var err error
		record, err = Run(t.Context(), o)
		must(t, err)
		for _, r := range l.audited(t, record).Loads {
			for _, kind := range r.Kinds {
				if r.Success != 1 || kind.Attempts.Transactions == 0 {
					t.Errorf("%v: %.2f%% succeeded, with %+v of kind %s: %v", r.Load, 100*r.Success, kind.Attempts, kind.Name, r.Errors)
				}
			}
		}
	}

	// Each change adds 1, and is undone by adding -1.
	const merchant = "owner = 'owner 10'"
	for _, c := range []struct{ clause, change string }{
		{clauseBalances, "UPDATE accounts SET balance = balance + %d WHERE id = 1"},
		{"ledger: chain", "UPDATE wallets SET balance = balance + 0.01 * %d WHERE " + merchant},
		{"ledger: chain", "UPDATE postings SET place = 3 - place WHERE place <= 2 AND leg = 2 AND %d <> 0"},
		{"ledger: wallets", "UPDATE wallets SET overdraft = overdraft + %d WHERE " + merchant},
		{"ledger: double entry", "UPDATE postings SET amount = amount + 0.01 * %d WHERE leg = 2 AND place = 1"},
		{"ledger: guard", "UPDATE postings SET balance_after = balance_after - 10000 * %d WHERE leg = 2 AND place = 1"},
		{"ledger: requests", "UPDATE payments SET idempotency_key = reverse(idempotency_key) WHERE %d <> 0"},
		{"ledger: indexes", "UPDATE wallets SET postings = postings + %d WHERE owner = 'owner 520'"},
		{"batches: items", "UPDATE items SET attributes = jsonb_set(attributes, '{edited}', to_jsonb((attributes ->> 'edited')::int + %d)) WHERE id = 0"},
		{"batches: changes", "UPDATE items SET version = version + %d WHERE id = 0"},
		{"batches: versions", "UPDATE items SET version = version - 1000 * %d"},
		{"batches: outbox", "DELETE FROM outbox WHERE id = 0; INSERT INTO outbox SELECT 0, '{}'::jsonb WHERE %d > 0"},
		{"batches: index", "UPDATE items SET category = category + %d WHERE id = 0"},
		{"tenants: logic", "UPDATE moves SET moved = moved + %d WHERE tenant = 0"},
		{"tenants: chain", "UPDATE pools SET level = level + %d WHERE tenant = 4 AND pool = 3"},
		{"tenants: requests", "UPDATE moves SET id = -id WHERE tenant = 1 AND %d <> 0"},
	} {
		t.Run("tampering with "+c.clause, func(t *testing.T) { l.tamper(t, record, c.clause, c.change) })
	}

	// The facts are those of the three packages, in the order of the loads.
	const ledger, batches, tenants = 0, 1, 2
	for _, c := range []struct {
		clause, what string
		load         int
		misremember  func(*app.Receipt)
	}{
		{"ledger: requests", "another balance", ledger, func(r *app.Receipt) { r.Facts[4]++ }},
		{"ledger: requests", "a decline that was booked", ledger, func(r *app.Receipt) { r.Facts[4], r.Facts[5] = 0, 1 }},
		{"ledger: requests", "a lost payment", ledger, func(r *app.Receipt) { r.ID, r.Facts[5] = r.ID+1<<30, 0 }},
		{"ledger: requests", "a failure that was booked", ledger, func(r *app.Receipt) { r.ID, r.InDoubt = r.ID+1<<30, true }},
		{"ledger: guard", "a needless decline", ledger, func(r *app.Receipt) { r.ID, r.Facts[3], r.Facts[5] = r.ID+1<<30, 0, 1 }},
		{"batches: changes", "lost points", batches, func(r *app.Receipt) { r.Facts[1]++ }},
		{"batches: outbox", "another event", batches, func(r *app.Receipt) { r.Facts[4]++ }},
		{"tenants: requests", "another level", tenants, func(r *app.Receipt) { r.Facts[3]++ }},
		{"", "the ledger in doubt", ledger, func(r *app.Receipt) { r.InDoubt, r.Facts[4] = true, 0 }},
		{"", "the batches in doubt", batches, func(r *app.Receipt) { r.InDoubt = true }},
		{"", "the tenants in doubt", tenants, func(r *app.Receipt) { r.InDoubt, r.Facts[3] = true, 0 }},
	} {
		changed := *record
		changed.Loads = slices.Clone(record.Loads)
		receipts := slices.Clone(record.Loads[c.load].Receipts)
		for i := range receipts {
			c.misremember(&receipts[i])
		}
		changed.Loads[c.load].Receipts = receipts
		report, err := Audit(t.Context(), AuditOptions{Targets: Targets{2: l.targets[2]}, Records: []*Record{&changed}})
		if report == nil || c.clause == "" && err != nil || c.clause != "" && !hasClause(report.Findings, c.clause) {
			t.Errorf("%s: got %v", c.what, err)
		}
	}
	if report, err := Audit(t.Context(), AuditOptions{Targets: l.targets}); err != nil || len(report.Loads) != 3 {
		t.Errorf("an audit with no record: %v, %v", report, err)
	}
	t.Run("an audit beside commits", func(t *testing.T) { l.testAuditBesideCommits(t, o) })
}

// The run stands for tries that their clients have given up, and that commit between any two of the audit's reads.
func (l loadedLab) testAuditBesideCommits(t *testing.T, o RunOptions) {
	ctx, stop := context.WithCancel(t.Context())
	committing, ended := make(chan struct{}), make(chan error, 1)
	once := sync.OnceFunc(func() { close(committing) })
	o.Duration, o.OnSettled = time.Hour, func(Settled) { once() }
	go func() {
		defer once()
		_, err := Run(ctx, o)
		ended <- err
	}()
	<-committing
	report, err := Audit(t.Context(), AuditOptions{Targets: l.targets})
	stop()
	must(t, errors.Join(err, <-ended))
	if report.NoSnapshot != "" {
		t.Errorf("the reads shared no snapshot: %s", report.NoSnapshot)
	}
}

func TestAuditByARoleThatCannotExportASnapshot(t *testing.T) {
	l := loadLab(t)
	s := &session{urls: l.targets[0]}
	must(t, s.connect(t.Context()))
	defer s.close()
	must(t, s.conn.Exec(t.Context(), "CREATE USER clerk; GRANT SELECT ON ALL TABLES IN SCHEMA public TO clerk").Close())
	address, err := url.Parse(l.targets[0][0])
	must(t, err)
	address.User = url.User("clerk")
	o := AuditOptions{Targets: Targets{{address.String()}}}

	if report, err := Audit(t.Context(), o); err != nil || report.NoSnapshot == "" {
		t.Errorf("right tables: %v, %v", report, err)
	}
	must(t, s.conn.Exec(t.Context(), "UPDATE cards SET balance = balance + 1 WHERE id = 7").Close())
	if _, err := Audit(t.Context(), o); !errors.Is(err, ErrAuditFailed) || !strings.Contains(err.Error(), "shared no snapshot") {
		t.Errorf("a wrong balance: %v", err)
	}
}
