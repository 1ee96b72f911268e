package admin

import (
	"strings"
	"testing"

	"tidewater/internal/server/status"
)

// With second copies, a site's nodes hold more buckets in all than there are.
func TestDrainingCountsSecondCopies(t *testing.T) {
	report := &status.Report{Nodes: []status.Node{
		{Name: "east-1", Site: "east", BucketsAssigned: 256, BucketsOnDisk: 256},
		{Name: "east-2", Site: "east", BucketsAssigned: 256, BucketsOnDisk: 235},
		{Name: "east-3", Site: "east", Leaving: true},
		{Name: "west-1", Site: "west", BucketsAssigned: 256, BucketsOnDisk: 256},
	}}
	if said := draining(report, &report.Nodes[2]); !strings.Contains(said, "491 of its 512") {
		t.Errorf("east-3 %s", said)
	}
}
