package adjudicator

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewater/internal/adjudicator/rowtable"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/outline"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

func risingKey(n uint64) keys.Key {
	return keys.Append(nil, keys.FirstUserTable, binary.BigEndian.AppendUint64(nil, n))
}

func TestMissesPayForAFiltersScanOnlyIfThatWouldSpareThem(t *testing.T) {
	id := rowtable.FilterID{Table: keys.FirstUserTable}
	outlined := func(count int) func(*rowtable.Table) {
		return func(table *rowtable.Table) {
			census := outline.Census{Keys: count}
			for _, n := range []uint64{0, 1000} {
				census.Add(risingKey(n), 1)
			}
			table.BeginFilter(id)
			table.ShowCensus(id, &census, 100, keys.All)
		}
	}
	for name, c := range map[string]struct {
		prepare func(*rowtable.Table)
		missed  uint64
		pays    bool
	}{
		"no filter": {func(*rowtable.Table) {}, 500, true},
		"a complete one": {func(table *rowtable.Table) {
			table.BeginFilter(id)
			table.ShowKeys(id, nil, 100, keys.All)
		}, 500, false},
		"among the outline's keys":    {outlined(1000), 500, true},
		"beyond the outline":          {outlined(1000), 2000, false},
		"among more keys than fit in": {outlined(1_000_000), 500, false},
	} {
		a := newHeir(t)
		c.prepare(a.rows.Table)
		if a.payForFilter(id, risingKey(c.missed), leastCredit); len(a.rows.paid) > 0 != c.pays {
			t.Errorf("%s: %d passes are paid for", name, len(a.rows.paid))
		}
	}
}

func TestEachScanOfATableIsDearerThanTheLast(t *testing.T) {
	a, wanted, last := newHeir(t), purpose{FilterID: rowtable.FilterID{Table: keys.FirstUserTable}}, 0
	for range 5 {
		misses := 0
		for ; len(a.rows.paid) == 0; misses++ {
			a.payForPass(wanted, 1)
		}
		if misses <= last*3/2 {
			t.Fatalf("%d misses pay for a scan, after %d", misses, last)
		}
		p := a.rows.paid[0]
		a.rows.paid, p.queued, p.scan, last = nil, false, new(scan), misses
		p.endScan()
	}
}

func TestLoadingIsSlowerWhileCommitsAreLate(t *testing.T) {
	pageTime := func(late bool) time.Duration {
		a := newHeir(t)
		for range 100 {
			a.board.Budget.Review(late, true)
			a.pageTime(time.Millisecond)
		}
		return a.pageTime(time.Millisecond)
	}
	if prompt, late := pageTime(false), pageTime(true); prompt == 0 || late < 8*prompt {
		t.Errorf("a page takes %v, and %v while they are late", prompt, late)
	}
}

// Its misses are what fills its thread, and makes its commits late.
func TestColdAdjudicatorThatIsBehindStillLoads(t *testing.T) {
	a := newHeir(t)
	a.term, a.work.share = new(term), 1
	a.board.Budget.Review(true, true)
	if took := a.pageTime(time.Millisecond); took > 8*time.Millisecond {
		t.Errorf("a page of 1 ms takes %v", took)
	}
}

func TestLoadingTakesWhatDecidingLeaves(t *testing.T) {
	const took = leastRowTime * pageRows
	a := newHeir(t)
	for _, a.work.share = range []float64{0, 0.5, 0.9} {
		if part := float64(took) / float64(a.pageTime(took)); part > 1-a.work.share {
			t.Errorf("it takes %.2f of a thread that is %.2f busy", part, a.work.share)
		}
	}
}

func TestPagesKeepTheirShareOfLongTurns(t *testing.T) {
	a := newHeir(t)
	a.term, a.work.share = new(term), 1
	p := a.rows.pass(purpose{FilterID: rowtable.FilterID{Table: keys.FirstUserTable}})
	p.scan = &scan{step: byBucket, left: keys.All, notBefore: time.Hour}
	rows := slices.Repeat([]recent.Row{{Key: risingKey(1), Value: []byte{1}}}, pageRows)
	for range pagesAtOnce {
		a.rows.arrived = append(a.rows.arrived, &page{Read: store.Read{Scan: new(store.Scan), Pages: []store.Page{{Rows: rows}}}, pass: p, of: p.scan})
	}
	a.rows.awaited = pagesAtOnce
	if a.load(3 * a.pageTime(pageRows*leastRowTime)); a.rows.awaited != pagesAtOnce-4 {
		t.Errorf("%d pages are left, after a turn in which three more than the first fell due", a.rows.awaited)
	}
}

func TestScanWaitsForTheStoresToReachTheTablesBeginning(t *testing.T) {
	a := newHeir(t)
	a.stores = store.NewClient(a.env, a.board, actor.Adjudicator)
	a.board.View.Store(&cluster.View{Epoch: new(cluster.Epoch), Peers: []cluster.Peer{{Status: new(cluster.Status)}}})
	a.payForPass(purpose{FilterID: rowtable.FilterID{Table: keys.FirstUserTable}}, leastCredit)
	for pages, frontier := range []clock.Timestamp{a.rows.began - 1, a.rows.began} {
		a.board.Store.Store(&cluster.StoreStatus{Frontier: frontier})
		if a.load(0); a.rows.awaited != pages {
			t.Fatalf("at %d, a table that began at %d has asked for %d pages", frontier, a.rows.began, a.rows.awaited)
		}
	}
}
