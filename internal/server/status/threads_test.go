package status

import (
	"encoding/json"
	"strings"
	"testing"

	"tidewater/internal/base/cluster"
)

func TestRangesAreShownWithTheirLoad(t *testing.T) {
	view := world()
	adjudicator := view.Epoch.Logs[0].Adjudicator().Node
	view.Peer(adjudicator).Status.Figures.Ranges = []cluster.RangeLoad{
		{First: 0, Last: 99, PerSecond: 70_000, BusyPercent: 80}, {First: 100, Last: 255, PerSecond: 71_000, BusyPercent: 55},
	}
	report := New("test", view)
	if text := strings.Join(strings.Fields(report.String()), " "); !strings.Contains(text, "1 0-99 70000 80% 2 100-255 71000 55%") {
		t.Errorf("the text lacks the ranges:\n%s", report)
	}
	if text, _ := json.Marshal(report.Ranges); !strings.Contains(string(text), `{"buckets":"100-255","transactions_per_second":71000,"busy_percent":55}`) {
		t.Errorf("the JSON lacks the ranges: %s", text)
	}
	if lose(view, adjudicator); len(New("test", view).Ranges[0].Threads) > 0 {
		t.Error("a lost adjudicator is shown with its last load")
	}
}
