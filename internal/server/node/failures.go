package node

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/base/audit"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
)

// This file has the metrics of what stops commits: errors, full disks and slow ones.

// maxErrorCodes bounds the series, since any role can RAISE a code of its own. Later ones count as "other".
const maxErrorCodes = 200

// alertingCodes are exported from the start. So no flood of codes hides them, and Prometheus sees their first rise.
var alertingCodes = []pgerr.Code{"28P01", "40001", "40003", "53100", "53200", "53300", pgerr.Overloaded, "55P03", "57P03", "58030", "XX000", "XX001"}

// errorCounts counts the errors that clients have been sent.
type errorCounts struct {
	mu     sync.Mutex
	byCode map[pgerr.Code]uint64
}

func newErrorCounts() *errorCounts {
	e := &errorCounts{byCode: map[pgerr.Code]uint64{}}
	for _, code := range alertingCodes {
		e.byCode[code] = 0
	}
	return e
}

func (e *errorCounts) count(code pgerr.Code) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, known := e.byCode[code]; !known && len(e.byCode) >= maxErrorCodes {
		code = "other"
	}
	e.byCode[code]++
}

func (s scrape) errors(e *errorCounts) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for code, count := range e.byCode {
		s.labelledCounter("errors", "Errors that this node's clients were sent.", count, "sqlstate", string(code))
	}
}

func (s scrape) auditLog(l *audit.Log) {
	for stream := range audit.Streams {
		s.labelledCounter("audit_left_out", "Events that the audit log lacks, for a flood or a bad disk.", l.LeftOut(stream), "file", stream.String())
	}
}

func (s scrape) space(n *node, view *cluster.View) {
	if usage := n.diskUsage.Load(); usage != nil {
		s.gauge("disk_free_bytes", "Free space on the disk of the data folder.", float64(usage.AvailBytes))
		s.gauge("disk_capacity_bytes", "Size of that disk.", float64(usage.TotalBytes))
	}
	short := view.Shortage()
	s.flag("short_of_space", "Whether the cluster refuses new rows, because disks are down to their reserve.", short.Level != cluster.SpaceAmple && short.Spare == 0)
}

// syncTimes is of all the process's files, since a process runs one node.
var syncTimes = prometheus.NewHistogram(prometheus.HistogramOpts{
	Name: "tidewater_sync_seconds", Help: "Time that the disk takes to make a write durable.", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
})

func observeSync(began time.Time) { syncTimes.Observe(time.Since(began).Seconds()) }
