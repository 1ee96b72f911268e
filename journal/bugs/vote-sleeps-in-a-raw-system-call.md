# A vote's direct write could stall its node for half a second

- **Kind:** promise
- **State:** mended
- **Test:** `TestCallerWritesNothingItself` in `internal/base/syncer`
- **Found by:** a tester, on journaled ext4

**How it showed.** The commit path's thread slept in `io_uring_enter`, and the collector, and so every goroutine, waited for it.

**Cause.** A direct write was begun in the caller's system call. It updates the file's time, and for that can wait for the journal. The call is a raw one, which Go cannot interrupt.

**Fix.** Every write is left to another thread.

**Cost.** One more wake-up of a worker for each watermark.
