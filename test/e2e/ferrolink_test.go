package e2e

import (
	"testing"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/workload"
)

func targets(t *testing.T, l *lab.Lab) (targets workload.Targets) {
	for _, n := range l.Nodes {
		check(t, targets.Add(n.Site, n.SQL))
	}
	return targets
}

func loadFerrolink(t *testing.T, l *lab.Lab) {
	check(t, workload.Init(t.Context(), workload.InitOptions{Targets: targets(t, l), Workload: workload.Peak, Cards: 5000}))
}

// runFerrolink sends peak with a storm beside it, lightly enough for two cores.
func runFerrolink(t *testing.T, l *lab.Lab, duration time.Duration, onSecond func(workload.Second)) *workload.Record {
	plan := workload.Plan{Workload: workload.Peak, Rate: 200, StormClients: 12, StormCards: 20, Duration: duration, RTT: workload.RTTOf(l.RTT)}
	record, err := workload.Run(t.Context(), workload.RunOptions{Plan: plan, Targets: targets(t, l), OnSecond: onSecond})
	check(t, err)
	t.Log(record.Plan)
	return record
}

func audit(t *testing.T, l *lab.Lab, record *workload.Record) {
	t.Helper()
	report, err := workload.Audit(t.Context(), workload.AuditOptions{Targets: targets(t, l), Records: []*workload.Record{record}})
	check(t, err)
	if report.Entries < 100 {
		t.Fatalf("too little committed for the audit to mean much: %v", report)
	}
}

func testFerrolink(t *testing.T, l *lab.Lab) {
	loadFerrolink(t, l)
	record := runFerrolink(t, l, 4*time.Second, nil)
	audit(t, l, record)
	result, err := workload.Summarize(record)
	check(t, err)
	if result.Success < 1 || result.Storm.FewestCommits == 0 {
		t.Fatalf("with no fault, %v of the requests succeeded, and a storm client committed %d times; errors: %v",
			result.Success, result.Storm.FewestCommits, result.Errors)
	}
}

// A top-up that is acknowledged at one end is seen by the very next read or fare at the other, with
// their clocks as far apart as is healthy, either way round. It needs testFerrolink's tables.
func testFreshness(t *testing.T, l *lab.Lab) {
	const bound, racers = 40 * time.Millisecond, 12
	card := 1_000_000
	for _, ahead := range []time.Duration{bound, -bound} {
		check(t, l.OffsetClock("west", ahead))
		check(t, l.OffsetClock("east", -ahead))
		together(t, racers, func(t *testing.T, i int) {
			card, writer, reader := card+i, connect(t, l, "west"), connect(t, l, "east")
			if i%2 == 1 {
				writer, reader = reader, writer
			}
			// These gates charge 120, so a fare on a stale snapshot would be declined. The racers
			// share no row, since a conflict would give a stale node time to catch up.
			gate, account := 12*(i+1), 3001+i
			writer.must("INSERT INTO cards (id, balance) VALUES (%d, 0)", card)
			for request := 1; request < 9; request += 3 {
				reader.expect("-1", "SELECT tap(%d, %d, %d)", request, card, gate)
				writer.expect("120", "SELECT top_up(%d, %d, %d, 120)", request+1, card, account)
				switch i / 2 % 3 {
				case 1:
					reader.expect("120", "SELECT balance FROM cards WHERE id = %d", card)
				case 2:
					reader.expect("120", "BEGIN; SELECT balance FROM cards WHERE id = %d", card)
					reader.must("COMMIT")
				}
				reader.expect("0", "SELECT tap(%d, %d, %d)", request+2, card, gate)
			}
		})
		card += racers
	}
}
