package e2e

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/admin"
	"tidewater/internal/server/status"
)

// East is lost, and central restarts before the other two have got over that.
func TestAbandonASite(t *testing.T) {
	for _, oldDisk := range []bool{false, true} {
		t.Run(map[bool]string{false: "GoodDisks", true: "OldDisk"}[oldDisk], func(t *testing.T) { testAbandon(t, oldDisk) })
	}
}

func testAbandon(t *testing.T, oldDisk bool) {
	l := labtest.Up(t, labtest.Options(1))
	east, central := l.Nodes[0], l.Nodes[1]
	c := connect(t, l, "west")
	c.must("CREATE TABLE paid (id int PRIMARY KEY, n int); INSERT INTO paid VALUES (1, 50), (2, 50)")
	saved := t.TempDir() + "/central"
	check(t, l.Pause("central"))
	check(t, errors.Join(os.CopyFS(saved, os.DirFS(central.Data)), l.Resume("central")))
	eventually(t, "a transfer commits", func() bool { return c.answer("UPDATE paid SET n = id * 20 + 20") == "UPDATE 2" })

	check(t, l.Kill(lab.All))
	if oldDisk {
		check(t, errors.Join(os.RemoveAll(central.Data), os.Rename(saved, central.Data)))
	}
	check(t, errors.Join(l.Start("central"), l.Start("west")))
	operator, err := admin.NewClient(admin.Target{URL: l.Nodes[2].HTTP})
	check(t, err)
	var report *status.Report
	look := func() bool {
		report, err = operator.Status(t.Context())
		return err == nil
	}
	eventually(t, "the status names the site", func() bool { return look() && strings.Contains(report.Summary, "waits for site east") })

	var said strings.Builder
	if err := operator.Abandon(t.Context(), []string{"east"}, false, &said); err == nil || !strings.Contains(said.String(), "lost for good") {
		t.Fatalf("without a confirmation it said %q, and gave %v", &said, err)
	}
	if err := operator.Abandon(t.Context(), []string{"central"}, true, io.Discard); err == nil {
		t.Fatal("a site within reach was abandoned")
	}
	check(t, operator.Abandon(t.Context(), []string{"east"}, true, io.Discard))
	// West acknowledged the transfer, and so has it whatever became of central's disk.
	for _, site := range []string{"central", "west"} {
		check(t, l.Wait(t.Context(), site))
		connect(t, l, site).expect("40|60", "SELECT min(n), max(n) FROM paid")
	}
	connect(t, l, "central").must("INSERT INTO paid VALUES (3, 0)")

	check(t, l.Start("east"))
	eventually(t, "east is told that it is refused", func() bool {
		log, _ := os.ReadFile(east.Log)
		return strings.Contains(string(log), "an operator has abandoned this node")
	})
	if !look() || report.Member("east-1").State != status.Abandoned || report.Member("east-1").Up {
		t.Fatalf("east is let in with its old data: %+v, %v", report, err)
	}
	check(t, l.Kill("east"))
	check(t, errors.Join(os.RemoveAll(east.Data), l.Start("east"), l.Wait(t.Context(), lab.All)))
	connect(t, l, "east").expect("3|100", "SELECT count(*), sum(n) FROM paid")
}
