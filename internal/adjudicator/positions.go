package adjudicator

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/position"
	"tidewater/internal/base/staged"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

// leaveRoom returns the moment above which to stamp a commit, so that its changes have positions of their own. It follows another
// commit, which is at or below after. The clock has nearly always passed that moment, since to decide a write takes far longer.
func (t *term) leaveRoom(c *commitlog.Commit, after clock.Timestamp) clock.Timestamp {
	if c.StagedWrites > 0 {
		return max(after, position.Staged.Floor(max(t.lastLink, t.epoch.Start), c.StagedWrites+keys.MostChanges(c.Writes)))
	}
	return position.Lane{Logs: len(t.epoch.Logs), Number: int(t.log)}.Floor(after, keys.MostChanges(c.Writes))
}

// countStaged tells the readers of a commit that links a stage how much room has been left for it.
func (t *term) countStaged(c *commitlog.Commit) {
	if c.Format >= wire.Format10 && staged.RoleOf(c.Writes) == staged.Links {
		c.StagedWrites = t.stages.find(idOf(c.Writes)).Len()
	}
}
