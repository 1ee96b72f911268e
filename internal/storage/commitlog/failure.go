package commitlog

import (
	"fmt"

	"tidewater/internal/base/actor"
)

// fail ends the process after a write or a sync has failed, since nobody can then say what the file holds. A restart reads it to find out.
// The process may take seconds to end. Meanwhile the logs begin no write and send nothing, so that no vote and no mark passes over the hole.
// It is safe for concurrent use.
func (d Disk) fail(env actor.Env, doing string, err error) {
	if d.logs != nil {
		d.logs.failed.Store(true)
	}
	env.Crash(fmt.Errorf("%s: %w", doing, err))
}

func (d Disk) hasFailed() bool { return d.logs != nil && d.logs.failed.Load() }

// try does some work on the files unless any has failed, and reports whether it has succeeded.
func (d Disk) try(env actor.Env, doing string, work func() error) bool {
	if d.hasFailed() {
		return false
	}
	err := work()
	if err != nil {
		d.fail(env, doing, err)
	}
	return err == nil
}
