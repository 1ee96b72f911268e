package node

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"tidewater/internal/base/sched"
)

// Long batches save CPU and make commits wait. So they are for nodes whose processors are busy. See journal/median-wait.md.

const (
	processorsEvery = 500 * time.Millisecond
	// Processors are busy from busyShare of their time until spareShare. The gap is more than long batches save.
	busyShare, spareShare = 0.8, 0.65
)

// processorTimes are running totals, in seconds.
type processorTimes struct {
	// own is what this process has used, of the allowed that its threads could have. A container's quota bounds those.
	own, allowed float64
	// taken is what anyone has had, of all the time of the processors on which this process may run.
	taken, all float64
}

// busySince reports whether the processors count as busy, given whether they did at an earlier reading.
func (t processorTimes) busySince(earlier processorTimes, wasBusy bool) bool {
	limit := busyShare
	if wasBusy {
		limit = spareShare
	}
	return t.own-earlier.own > limit*(t.allowed-earlier.allowed) || t.taken-earlier.taken > limit*(t.all-earlier.all)
}

// readProcessorTimes fails where there is no /proc.
func readProcessorTimes(elapsed time.Duration) (t processorTimes, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return t, err
	}
	self, err := proc.Self()
	if err != nil {
		return t, err
	}
	own, ownErr := self.Stat()
	status, statusErr := self.NewStatus()
	machine, machineErr := proc.Stat()
	t.own, t.allowed = own.CPUTime(), elapsed.Seconds()*float64(runtime.GOMAXPROCS(0))
	for _, number := range status.CpusAllowedList {
		c := machine.CPU[int64(number)]
		taken := c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		t.taken, t.all = t.taken+taken, t.all+taken+c.Idle+c.Iowait
	}
	return t, errors.Join(ownErr, statusErr, machineErr)
}

// watchProcessors posts whether they are busy.
func (p *process) watchProcessors(ctx context.Context) {
	began := time.Now()
	earlier, _ := readProcessorTimes(0) // Without it, the first period is all the time since the machine started.
	for {
		select {
		case <-time.After(sched.UntilTick(processorsEvery)):
		case <-ctx.Done():
			return
		}
		if now, err := readProcessorTimes(time.Since(began)); err == nil {
			p.board.Busy.Store(now.busySince(earlier, p.board.Busy.Load()))
			earlier = now
		}
	}
}
