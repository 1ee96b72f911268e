package judge

import (
	"testing"
	"time"

	"tidewater/internal/harness/check/history"
)

func TestDrag(t *testing.T) {
	for _, c := range []struct {
		name          string
		before, after time.Duration // how far ahead the timestamps are
		fenced        []string
		dragged       bool
	}{
		{name: "they keep time", after: 80 * time.Millisecond, fenced: []string{"east-1"}},
		{name: "one clock takes them along", after: time.Hour, fenced: []string{"east-1"}, dragged: true},
		{name: "they were ahead already", before: time.Hour, after: time.Hour, fenced: []string{"east-1"}},
		{name: "all clocks jump", after: time.Hour},
	} {
		var s sketch
		s.txn(900, 1000).CommitTS = int64(ms(1000) + c.before)
		s.fault(2000, 5000).Fenced = c.fenced
		s.txn(5900, 6000).CommitTS = int64(ms(6000) + c.after)
		if dragged := Judge(s.build()).Broken[history.Drag] != nil; dragged != c.dragged {
			t.Errorf("%s: dragged is %v", c.name, dragged)
		}
	}
}
