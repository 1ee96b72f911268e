package monitor

import (
	"strings"
	"sync"
	"time"
)

// slowLog keeps the lines that clients have asked for apart from the node's own, so that they cannot crowd those out.
type slowLog struct{ own, requested lineLimit }

// lineLimit lets slowLinesPerPeriod through in each slowPeriod, and counts the rest.
type lineLimit struct {
	mu             sync.Mutex
	ends           time.Duration
	lines, omitted int
}

// allow also returns how many were omitted since the last that was allowed.
func (l *lineLimit) allow(at time.Duration) (omitted int, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at >= l.ends {
		l.ends, l.lines = at+slowPeriod, 0
	}
	if l.lines++; l.lines > slowLinesPerPeriod {
		l.omitted++
		return 0, false
	}
	omitted, l.omitted = l.omitted, 0
	return omitted, true
}

// logSlow logs the calls that were answered together. It gives no constants, since a log has more readers than the tables have.
func (m *Monitor) logSlow(c *Connection, calls []call, took, waited time.Duration) {
	limit := &m.slow.own
	if took < m.opts.SlowStatement {
		limit = &m.slow.requested
	}
	omitted, ok := limit.allow(now())
	if !ok {
		return
	}
	var text strings.Builder
	var rows, reruns int64
	slowest := &calls[0]
	for i := range calls {
		call := &calls[i]
		if text.Len() < maxText {
			text.WriteString(call.entry.Text + "; ")
		}
		if call.executing > slowest.executing {
			slowest = call
		}
		rows, reruns = rows+call.rows, max(reruns, int64(call.reruns))
	}
	line := []any{
		"took", took.Round(time.Microsecond), "waited", waited.Round(time.Microsecond), "rows", rows, "reruns", reruns,
		"user", c.client.User, "application", c.application, "pid", c.client.ID, "queryid", slowest.entry.ID,
		"query", strings.TrimSuffix(text.String(), "; "),
	}
	if calls[len(calls)-1].failed {
		line = append(line, "sqlstate", c.failure)
	}
	if omitted > 0 {
		line = append(line, "lines_omitted", omitted)
	}
	m.opts.Logger.Warn("a slow statement", line...)
}
