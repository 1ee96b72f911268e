package node

import (
	"cmp"
	"errors"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/uring"
)

var _ actor.DirectWriter = (*loop)(nil)

// startRing lets the cores write through io_uring. It follows startReactor.
func (m *machinery) startRing() error {
	ring, err := uring.New(int(actor.Lanes))
	if err != nil {
		return err
	}
	if m.reactor.Watch(ring.Control, ring.Reap) == nil {
		ring.Close()
		return errors.ErrUnsupported
	}
	m.ring = ring
	return nil
}

// WriteDirectly takes the place of a job in the lane, and so needs that to be idle.
func (l *loop) WriteDirectly(id actor.Lane, w actor.DurableWrite, done func(error)) bool {
	file, allows := w.File.(actor.DirectFile)
	lane := l.lanes[id]
	if l.ring == nil || !allows || !lane.occupy() {
		return false
	}
	fd, end := file.BeginDirect(w.Pieces)
	if end == nil {
		lane.vacate(nil)
		return false
	}
	tell := func(err error) { l.push(mail{message: finished(func() { done(err) })}, unbounded) }
	ended := func(err error) {
		if err = cmp.Or(end(err == nil), err); errors.Is(err, uring.ErrNotWritten) {
			lane.vacate(func() { tell(w.Do()) }) // The disk may be full, which the file's own methods wait out.
			return
		}
		lane.vacate(nil)
		tell(err)
	}
	if !l.ring.Start(fd, w.Pieces, ended) {
		ended(uring.ErrNotWritten)
	}
	return true
}
