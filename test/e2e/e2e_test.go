// Package e2e tests the contract in docs/interface.md with stock clients against real processes.
package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

// Every test here runs the real program, so -short leaves them all out.
func TestMain(m *testing.M) {
	if flag.Parse(); !testing.Short() {
		labtest.Main(m)
	}
}

// patience is far more than anything should take, so that a hang fails its test and not the whole run.
const patience = time.Minute

// TestContract shares a lab among the tests that leave it as healthy as they found it.
func TestContract(t *testing.T) {
	for placement, nodesPerSite := range map[string]int{"auto": 3, "spread": 2} {
		t.Run(placement, func(t *testing.T) {
			o := labtest.Options(nodesPerSite)
			o.Cluster.Placement = placement
			l := labtest.Up(t, o)
			run := func(name string, test func(*testing.T, *lab.Lab)) { t.Run(name, func(t *testing.T) { test(t, l) }) }
			loadBallast(t, l)
			run("Scripts", testScripts)
			run("OneWriterWins", testOneWriterWins)
			run("OneMessageNeverConflicts", testOneMessageNeverConflicts)
			run("RetriesWinWithinFiveAttempts", testRetriesWinWithinFiveAttempts)
			run("RetriesWithCopyWin", testRetriesWithCopyWin)
			run("PlaceInLineOutlastsOtherRequests", testPlaceInLineOutlastsOtherRequests)
			run("ForUpdateTakesTurns", testForUpdateTakesTurns)
			run("EachJobRunsOnce", testEachJobRunsOnce)
			run("TableAndRowShareADeadline", testTableAndRowShareADeadline)
			run("LocksLastAsLongAsTheirTransaction", testLocksLastAsLongAsTheirTransaction)
			run("LocksOfStatementsThatAreCompiledLate", testLocksOfStatementsThatAreCompiledLate)
			run("SnapshotStaysBehindWhatWasUndone", testSnapshotStaysBehindWhatWasUndone)
			run("LockingInOppositeOrders", testLockingInOppositeOrders)
			run("WritersInFlightMissNothing", testWritersInFlightMissNothing)
			run("SchemaChangesAtOnce", testSchemaChangesAtOnce)
			run("FilteredScansOfHotRows", testFilteredScansOfHotRows)
			run("LongScansOfHotRows", testLongScansOfHotRows)
			run("QueueByIndex", testQueueByIndex)
			run("FilterSparesOtherRows", testFilterSparesOtherRows)
			run("CancelReachesItsNode", testCancelReachesItsNode)
			run("NamedReaderIsNeverAborted", testNamedReaderIsNeverAborted)
			run("SnapshotIsolationAndUniqueness", testSnapshotIsolationAndUniqueness)
			run("TriggersAndNotificationsInReruns", testTriggersAndNotificationsInReruns)
			run("AdvisoryLocksExclude", testAdvisoryLocksExclude)
			run("ReaderSeesTheLastHolderOfALock", testReaderSeesTheLastHolderOfALock)
			run("LockProtectsOrConflicts", testLockProtectsOrConflicts)
			run("LockWithoutARivalGivesNoConflict", testLockWithoutARivalGivesNoConflict)
			run("OneMessageSeesTheLastHolder", testOneMessageSeesTheLastHolder)
			run("FirstLockSeesItsHoldersSchemaChange", testFirstLockSeesItsHoldersSchemaChange)
			run("RepeatableSnapshotIsThatOfItsFirstQuery", testRepeatableSnapshotIsThatOfItsFirstQuery)
			run("TableLockCoversNewPartitions", testTableLockCoversNewPartitions)
			run("LockedTableStandsStill", testLockedTableStandsStill)
			run("AdvisoryDeadlock", testAdvisoryDeadlock)
			run("HandlerCatchesALockTimeout", testHandlerCatchesALockTimeout)
			run("RowThatIsSkippedEndsNoConnection", testRowThatIsSkippedEndsNoConnection)
			run("RunThatIsThrownAwayForbidsNoName", testRunThatIsThrownAwayForbidsNoName)
			run("HolderIsEndedAndItsLockTaken", testHolderIsEndedAndItsLockTaken)
			run("CursorSkipsLockedRows", testCursorSkipsLockedRows)
			run("CursorLocksRowsThatItDidNotForesee", testCursorLocksRowsThatItDidNotForesee)
			run("LockOfADeferredTriggerMovesTheSnapshot", testLockOfADeferredTriggerMovesTheSnapshot)
			run("OneOrder", testOneOrder)
			run("Names", testNames)
			run("Staleness", testStaleness)
			run("BadInput", testBadInput)
			run("Ferrolink", testFerrolink)
			run("Freshness", testFreshness)
			run("DamagedStores", testDamagedStores)
		})
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A client is one connection. Its methods end the test on an error that they were not told to expect.
type client struct {
	t    *testing.T
	node lab.Node
	conn *pgx.Conn
}

// connect picks the last node of a target, which is less likely than the first to be special.
func connect(t *testing.T, l *lab.Lab, target string) client {
	t.Helper()
	return connectTo(t, l, target, "tidewater")
}

func connectTo(t *testing.T, l *lab.Lab, target, database string) client {
	t.Helper()
	nodes := l.Select(target)
	c := client{t: t, node: nodes[len(nodes)-1]}
	config, err := pgx.ParseConfig(c.node.SQL)
	check(t, err)
	config.Database = database
	c.conn, err = pgx.ConnectConfig(c.context(), config)
	check(t, err)
	t.Cleanup(func() { c.conn.Close(context.Background()) })
	return c
}

func (c client) context() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	c.t.Cleanup(cancel)
	return ctx
}

// query sends one simple query. It returns the rows of its last statement, as psql -At shows them, or
// that statement's tag if it has no columns.
func (c client) query(format string, args ...any) (string, error) {
	results := c.conn.PgConn().Exec(c.context(), fmt.Sprintf(format, args...))
	var lines []string
	for results.NextResult() {
		rows := results.ResultReader()
		for lines = nil; rows.NextRow(); {
			var values []string
			for _, value := range rows.Values() {
				values = append(values, string(value))
			}
			lines = append(lines, strings.Join(values, "|"))
		}
		columns := len(rows.FieldDescriptions())
		if tag, _ := rows.Close(); columns == 0 {
			lines = []string{tag.String()}
		}
	}
	return strings.Join(lines, "\n"), results.Close()
}

// answer is query, with an error shown by its SQLSTATE.
func (c client) answer(format string, args ...any) string {
	c.t.Helper()
	out, err := c.query(format, args...)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		c.t.Logf("%s: %v", c.node.Name, err)
		return "ERROR " + refusal.Code
	}
	check(c.t, err)
	return out
}

func (c client) must(format string, args ...any) string {
	c.t.Helper()
	out, err := c.query(format, args...)
	if err != nil {
		c.t.Fatalf("%s: %s: %v", c.node.Name, fmt.Sprintf(format, args...), err)
	}
	return out
}

func (c client) expect(want, format string, args ...any) {
	c.t.Helper()
	if got := c.answer(format, args...); got != want {
		c.t.Fatalf("%s: %.200s\ngot  %q\nwant %q", c.node.Name, fmt.Sprintf(format, args...), got, want)
	}
}

// number runs a query that gives one integer.
func (c client) number(format string, args ...any) (n int64) {
	c.t.Helper()
	_, err := fmt.Sscan(c.must(format, args...), &n)
	check(c.t, err)
	return n
}

// lastCommit returns the timestamps of the client's last transaction, which must have committed a write.
func (c client) lastCommit() (start, commit int64) {
	c.t.Helper()
	_, err := fmt.Sscanf(c.must("SELECT start_ts, commit_ts FROM tidewater.last_transaction()"), "%d|%d", &start, &commit)
	check(c.t, err)
	return start, commit
}

// together runs count subtests at once, however few cores there are, and ends the test if one fails.
func together(t *testing.T, count int, test func(t *testing.T, i int)) {
	var wg sync.WaitGroup
	for i := range count {
		wg.Go(func() { t.Run(fmt.Sprint(i), func(t *testing.T) { test(t, i) }) })
	}
	if wg.Wait(); t.Failed() {
		t.FailNow()
	}
}

// site deals out the sites in turn.
func site(i int) string { return lab.Sites[i%len(lab.Sites)] }

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	eventuallyWithin(t, patience, what, holds)
}

func eventuallyWithin(t *testing.T, patience time.Duration, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("waited %v in vain until %s", patience, what)
		}
	}
}
