package e2e

import (
	"encoding/json"
	"net"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater/internal/base/config"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/status"
)

// Whatever ails the link between east and central, east commits, and the operator is told.
func TestBadLinksWorkAndAreNamed(t *testing.T) {
	t.Parallel()
	o := labtest.Options(1)
	o.Secure = true
	l := labtest.Up(t, o)
	east, c := l.Nodes[0], connect(t, l, "east")
	c.must("CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, '')")
	await := func(what string, holds func(*status.Report, status.Direction) bool) {
		eventually(t, what, func() bool {
			c.must("UPDATE notes SET body = (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 200))")
			var report status.Report
			text, err := east.Get(t.Context(), "/status")
			return err == nil && json.Unmarshal(text, &report) == nil && holds(&report, report.Links[0].Directions[0])
		})
	}
	for _, fault := range []struct{ flags, problem, route string }{
		{"--max-datagram 1", "passes no datagrams", "direct"},
		{"--max-datagram 1000", "passes only small datagrams", "direct"},
		{"--loss 10", "of its packets", "direct"},
		{"--loss 50", "of its packets", "through west"},
	} {
		says(t, l, true, "", "lab slow east central --dir . "+fault.flags)
		await("status says that the link "+fault.problem, func(r *status.Report, d status.Direction) bool {
			return d.Route == fault.route && strings.Contains(strings.Join(r.Problems, " "), fault.problem)
		})
	}
	check(t, l.Heal())
	await("the link is in use again", func(r *status.Report, d status.Direction) bool {
		return r.Health == status.Healthy && d.Route == "direct" && d.Carrier == status.Datagrams && d.Rate > 0
	})

	t.Log("a stranger's datagram is counted")
	cluster, err := config.Load(filepath.Join(l.Dir(), "cluster.toml"))
	check(t, err)
	stranger, err := net.Dial("udp", cluster.Nodes[0].Peer)
	check(t, err)
	defer stranger.Close()
	eventually(t, "the metrics show it", func() bool {
		_, err := stranger.Write([]byte("hello"))
		check(t, err)
		text, err := east.Get(t.Context(), "/metrics")
		return err == nil && regexp.MustCompile(`datagrams_dropped_total{reason="malformed"} [1-9]`).Match(text)
	})
}
