// Package syncer writes and syncs files on threads that Go's scheduler has no part in.
//
// A goroutine that waits for a disk costs far more than the sync. Go's monitor thread wakes every 20 µs meanwhile,
// and hands the goroutine's processor to a third thread. io_uring avoids that, but wakes the thread that made a request
// for each step of it: see journal/cost-of-a-vote.md.
package syncer

import "errors"

// ErrNotWritten says that a write was refused or short, and that nothing was synced. It is safe to try again in
// the usual way, which will also tell why.
var ErrNotWritten = errors.New("the kernel has not made a write")
