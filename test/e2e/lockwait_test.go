package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/harness/lab/labtest"
)

// While central's client waits for an advisory lock, west restarts and east is lost, so the cluster must wait for east.
func TestAdvisoryLockAnswersInTimeThoughTheClusterStalls(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	holder, waiter := connect(t, l, "east"), connect(t, l, "central")
	holder.must("SELECT pg_advisory_lock(1)")
	waiter.must("SET lock_timeout = '5s'")
	answered := make(chan error)
	go func() {
		sent := time.Now()
		_, err := waiter.query("SELECT pg_advisory_lock(1)")
		if took := time.Since(sent); took > 11*time.Second {
			answered <- fmt.Errorf("after %v it got %w", took, err)
		}
		close(answered)
	}()
	time.Sleep(time.Second) // It has joined the lock's queue.
	check(t, errors.Join(l.Kill("west"), l.Kill("east"), l.Start("west")))
	check(t, <-answered)
}
