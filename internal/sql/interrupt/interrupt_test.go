package interrupt

import "testing"

func TestPointFindsTheInnermostScopeOfItsOwnGoroutine(t *testing.T) {
	var seen string
	asked, done := make(chan struct{}), make(chan struct{})
	go func() {
		<-asked
		Point()
		close(done)
	}()
	outer := Begin(func() { seen += "o" })
	Point()
	inner := Begin(func() { seen += "i" })
	close(asked)
	<-done
	inner.Suspend()
	Point()
	inner.Resume()
	Point()
	inner.End()
	Point()
	outer.End()
	if Point(); seen != "oio" {
		t.Errorf("the checks were %q", seen)
	}
}

// A trace of the stack would allocate.
func TestPointAllocatesNothing(t *testing.T) {
	defer Begin(func() {}).End()
	if n := testing.AllocsPerRun(100, Point); n > 0 {
		t.Errorf("it made %v allocations", n)
	}
}
