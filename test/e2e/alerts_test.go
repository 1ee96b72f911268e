package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

func testMetricsAreDocumented(t *testing.T, l *lab.Lab) {
	page, err := os.ReadFile("../../docs/operate/metrics.md")
	check(t, err)
	metrics, err := l.Nodes[0].Get(t.Context(), "/metrics")
	check(t, err)
	for _, m := range regexp.MustCompile(`# TYPE (tidewater_\w+) (\w+)`).FindAllSubmatch(metrics, -1) {
		if row := fmt.Sprintf("| `%s` | %s", m[1], m[2]); !strings.Contains(string(page), row) {
			t.Errorf("docs/operate/metrics.md lacks the row %s", row)
		}
	}
	for _, m := range regexp.MustCompile("(?m)^\\| `(\\w+)`").FindAllSubmatch(page, -1) {
		if !strings.Contains(string(metrics), fmt.Sprintf("# TYPE %s ", m[1])) {
			t.Errorf("no node exports %s", m[1])
		}
	}
}

const fullDisksCase = `rule_files: [%q]
tests:
  - interval: 1m
    input_series:
%s    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="TidewaterDiskFull", severity="page"})
        eval_time: 1m
        exp_samples: [{labels: '{}', value: 1}]
`

// The rules are given what a real node exports.
func TestFullDisksFireAnAlert(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	l := labtest.Up(t, labtest.Options(1))
	rules, err := filepath.Abs("../../deploy/alerts.yml")
	check(t, err)
	check(t, l.FillDisk(lab.All, true))
	var metrics []byte
	eventually(t, "the node knows that its disk is full", func() bool {
		metrics, _ = l.Nodes[0].Get(t.Context(), "/metrics")
		return strings.Contains(string(metrics), "\ntidewater_disk_free_bytes 0\n")
	})
	if strings.Contains(string(metrics), "\ntidewater_sync_seconds_count 0\n") {
		t.Error("no sync has been timed")
	}
	var series strings.Builder
	for _, m := range regexp.MustCompile(`(?m)^(tidewater_.*) (\S+)$`).FindAllSubmatch(metrics, -1) {
		fmt.Fprintf(&series, "      - {series: '%s', values: '%s %[2]s'}\n", m[1], m[2])
	}
	path := filepath.Join(t.TempDir(), "case.yml")
	check(t, os.WriteFile(path, fmt.Appendf(nil, fullDisksCase, rules, &series), 0o600))
	if out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", path).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	check(t, l.FillDisk(lab.All, false))
}
