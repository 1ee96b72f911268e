package e2e

import (
	"errors"
	"strings"
	"testing"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/status"
)

func TestUnsafeDrainsAreRefused(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	url := " --url " + l.Nodes[0].HTTP
	await := func(health status.Health) {
		eventually(t, "the cluster is "+string(health), func() bool {
			report, err := operate(t, l, l.Nodes[0]).Status(t.Context())
			return err == nil && report.Health == health
		})
	}
	await(status.Healthy)
	says(t, l, false, `has no site "north"`, "site drain north"+url)
	says(t, l, false, "give the name of one site", "site prefer"+url)
	says(t, l, true, "Site west is drained", "site drain west"+url)
	if _, err := l.Select("west")[0].Get(t.Context(), "/readyz"); err == nil || !strings.Contains(err.Error(), "drained its site") {
		t.Errorf("/readyz in a drained site gave %v", err)
	}
	connect(t, l, "west").must("CREATE TABLE t (id int)")
	says(t, l, false, "site undrain west` first", "site drain central"+url)

	check(t, l.Kill("west"))
	await(status.Degraded)
	says(t, l, true, "Site west is not drained", "site undrain west"+url)
	says(t, l, false, "Site west is out of reach", "site drain central"+url)

	t.Log("a site that is down may be drained, and stays so through a restart of all")
	says(t, l, true, "Site west is drained", "site drain west"+url)
	check(t, errors.Join(l.Kill(lab.All), l.Start(lab.All), l.Wait(t.Context(), lab.All)))
	says(t, l, true, "Site west is drained", "status"+url)
}
