package backup

import (
	"sync"
	"time"
)

// slowBatch is well above a commit's time on an idle link, and well below that after which a node gives one up.
const slowBatch = 2 * time.Second

// throttle keeps as many batches under way as the links between the sites carry. More would only queue there, stall the
// cluster, time out, and be sent again behind themselves.
type throttle struct {
	changed *sync.Cond
	// Invariant: 1 <= limit <= most.
	limit, most, running int
}

func newThrottle(most int) *throttle {
	return &throttle{changed: sync.NewCond(new(sync.Mutex)), limit: 1, most: most}
}

// run waits until there is room to send. Those that it waits for must end by themselves.
func (t *throttle) run(send func() error) error {
	t.enter()
	start := time.Now()
	err := send()
	t.leave(err == nil && time.Since(start) < slowBatch)
	return err
}

func (t *throttle) enter() {
	t.changed.L.Lock()
	defer t.changed.L.Unlock()
	for t.running >= t.limit {
		t.changed.Wait()
	}
	t.running++
}

func (t *throttle) leave(wentWell bool) {
	t.changed.L.Lock()
	defer t.changed.L.Unlock()
	if t.running--; wentWell {
		t.limit = min(t.limit+1, t.most)
	} else {
		t.limit = max(t.limit/2, 1)
	}
	t.changed.Broadcast()
}
