package e2e

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/status"
)

// A site is destroyed as all nodes lose power. If its nodes can start on empty disks, nobody need abandon it.
func TestEmptyNodesStandInForADestroyedSite(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	connect(t, l, "central").must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	check(t, errors.Join(l.PowerOff(lab.All), os.RemoveAll(l.Select("central")[0].Data), l.Start("east"), l.Start("west")))
	eventually(t, "east and west know that they must wait", func() bool {
		report, err := operate(t, l, l.Nodes[0]).Status(t.Context())
		return err == nil && report.Member("west-1").Up && report.Health == status.Unavailable && strings.Contains(report.Summary, "does not commit")
	})
	check(t, errors.Join(l.Start("central"), l.Wait(t.Context(), lab.All)))
	connect(t, l, "central").expect("1", "SELECT id FROM t")
}

// An alert on a metric that has been renamed would never fire.
func testAlertsHaveTheirMetrics(t *testing.T, l *lab.Lab) {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	check(t, err)
	metrics, err := l.Nodes[0].Get(t.Context(), "/metrics")
	check(t, err)
	for _, name := range regexp.MustCompile(`tidewater_\w+`).FindAll(rules, -1) {
		if !regexp.MustCompile(`(?m)^` + string(name) + `[ {]`).Match(metrics) {
			t.Errorf("no node exports %s", name)
		}
	}
}
