package node

import (
	"testing"
	"time"
)

func TestDurationsAreInOrder(t *testing.T) {
	for _, c := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{stragglers, quickReads, "a batch with one slow session never counts as quick"},
		{quickReads, shortBatch, "reads count as quick though the next batch has begun"},
		{10 * timerSlack, stragglers, "the slack of a timer decides when a batch ends"},
		{noticeTime, handOffLimit, "a node stops before the others know that they are to take its roles"},
		{10 * watchEvery, stuckAfter, "a few late looks make a core seem stuck"},
	} {
		if c.shorter >= c.longer {
			t.Errorf("%v is not less than %v, so %s", c.shorter, c.longer, c.otherwise)
		}
	}
}
