package commitlog

import (
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
)

// Unsaved is posted by control, before it passes on a new epoch and again once it has saved that. From is the first epoch of
// which its file does not tell yet, or 0.
//
// No segment of those may be written. After a power loss it would be taken for proof that control's file is old [R7].
type Unsaved struct{ From cluster.EpochNumber }

// heldWork is work for the files of a log whose epoch is unsaved.
type heldWork struct {
	run        *run
	work, done func()
}

func (f *run) isUnsaved() bool {
	l := f.disk.logs
	return l != nil && l.unsaved != 0 && f.name.Epoch >= l.unsaved
}

// inLane runs work on the run's files, in the order of the calls.
func (f *run) inLane(work, done func()) {
	if l := f.disk.logs; f.isUnsaved() {
		l.held = append(l.held, heldWork{f, work, done})
		return
	}
	f.env.Background(actor.LogWrites(f.name.Log), work, done)
}

func (l *Logs) takeUnsaved(m *Unsaved) {
	held := l.held
	l.unsaved, l.held = m.From, nil
	for _, h := range held {
		h.run.inLane(h.work, h.done)
	}
}
