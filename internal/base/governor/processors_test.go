package governor

import (
	"context"
	"runtime"
	"testing"
	"time"
)

func TestLongWorkGetsSpareProcessors(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		AddProcessors(ctx)
	}()
	var task Task
	for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) == Processors; {
		if err := task.Spend(slice); err != nil || time.Now().After(deadline) {
			t.Fatalf("there are still %d processors; error %v", Processors, err)
		}
	}
	task.End()
	stop()
	if <-ended; runtime.GOMAXPROCS(0) != Processors {
		t.Errorf("%d processors are left of %d", runtime.GOMAXPROCS(0), Processors)
	}
}
