package control

import (
	"testing"
	"time"

	"tidewater/internal/base/cluster"
)

// All who took part in a split vote begin to wait at the same moment. One must be heard standing again before the next does.
func TestMembersThatBackOffStandOneByOne(t *testing.T) {
	timeout := electionTime(100 * time.Millisecond)
	wait := func(self uint64, campaigns int) time.Duration {
		return (&council{members: make([]cluster.Process, 9), self: self, campaigns: campaigns}).backOff(timeout)
	}
	for self := uint64(1); self < 9; self++ {
		if got := wait(self, 1); got != timeout {
			t.Errorf("member %d waits %v after its first election, not %v", self, got, timeout)
		}
		first, next := wait(self, 1+maxDoublings), wait(self+1, 1+maxDoublings)
		if next < first+2*councilResend || first < 2*maxBackOff/3 || next > maxBackOff {
			t.Errorf("member %d waits %v, and the next %v", self, first, next)
		}
	}
}
