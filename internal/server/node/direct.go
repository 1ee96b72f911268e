package node

import (
	"cmp"
	"errors"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/syncer"
)

var _ actor.DirectWriter = (*loop)(nil)

// startSyncers lets the cores write without a goroutine that waits for the disk. It follows startReactor.
func (m *machinery) startSyncers() error {
	pool, err := syncer.New()
	if err != nil {
		return err
	}
	if m.reactor.Watch(pool.Control, pool.Reap) == nil {
		pool.Close()
		return errors.ErrUnsupported
	}
	m.syncers = pool
	return nil
}

// WriteDirectly takes the place of a job in the lane, and so needs that to be idle.
func (l *loop) WriteDirectly(id actor.Lane, w actor.DurableWrite, done func(error)) bool {
	file, allows := w.File.(actor.DirectFile)
	lane := l.lanes[id]
	if l.syncers == nil || !allows || !lane.occupy() {
		return false
	}
	fd, end := file.BeginDirect(w.Pieces)
	if end == nil {
		lane.vacate(nil)
		return false
	}
	tell := func(err error) { l.push(mail{message: finished(func() { done(err) })}, unbounded) }
	ended := func(err error) {
		if err = cmp.Or(end(err == nil), err); errors.Is(err, syncer.ErrNotWritten) {
			lane.vacate(func() { tell(w.Do()) }) // The disk may be full, which the file's own methods wait out.
			return
		}
		lane.vacate(nil)
		tell(err)
	}
	if !l.syncers.Start(fd, w.Pieces, ended) {
		ended(syncer.ErrNotWritten)
	}
	return true
}
