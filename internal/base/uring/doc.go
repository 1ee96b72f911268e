// Package uring has the kernel write and sync files by itself, through io_uring.
//
// A goroutine that waits for a disk costs far more than the sync. Go's monitor thread wakes every 20 µs meanwhile,
// and hands the goroutine's processor to a third thread: see journal/one-thread.md.
package uring

import "errors"

// ErrNotWritten says that a write was refused or short, and that nothing was synced. It is safe to try again in
// the usual way, which will also tell why.
var ErrNotWritten = errors.New("the kernel has not made a write")
