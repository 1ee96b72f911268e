package adjudicator

import (
	"testing"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

func TestOvertakenReadingAbortsOnlyOnceTheUpgradeIsFinalized(t *testing.T) {
	for format, want := range map[wire.Format]attemptState{wire.Format9: intact, wire.Format10: aborted} {
		owner, x := &term{epoch: &cluster.Epoch{Format: format}}, &txn{}
		owner.noteReading(30)
		owner.orderReading(x, &Request{Checked: 10, DrewAt: 10, ClockRead: 20})
		if x.attempt != want {
			t.Errorf("in format %d the attempt's state is %v, want %v", format, x.attempt, want)
		}
	}
}
