package governor

import (
	"sync"
	"time"
)

// Pacer is for long work that can have no slot, because its goroutine may hold one already, such as
// compiling. All Pacers together get about one processor. The zero value is ready.
type Pacer struct{ resumed time.Time }

var paced struct {
	sync.Mutex
	// until is when the work that has been done so far would have been finished on one processor.
	until time.Time
}

// Rest comes after every few milliseconds of work. It does not wait while only one Pacer is in use.
func (p *Pacer) Rest() {
	if !p.resumed.IsZero() {
		// The clock also counts the time that it was blocked, which must not stop all the others.
		worked := min(time.Since(p.resumed), unbroken)
		paced.Lock()
		if began := time.Now().Add(-worked); paced.until.Before(began) {
			paced.until = began
		}
		paced.until = paced.until.Add(worked)
		until := paced.until
		paced.Unlock()
		time.Sleep(time.Until(until))
	}
	p.resumed = time.Now()
}
