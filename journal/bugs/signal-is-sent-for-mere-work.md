# A held signal was sent after a second of work

- **Kind:** promise
- **State:** mended
- **Test:** `TestRunThatOnlyWorksIsNotTakenToWait` in `internal/harness/sim`
- **Found by:** a review

**How it showed.** A run that only computed sent its cancel or termination after a second, and could then be thrown away.

**Cause.** Work was taken for a wait for the target. But every way to watch a target sends the signal by itself.

**Fix.** The caller is told whether its run waits or works, and sends signals only before a wait.

**Cost.** A signal comes as much later as its message computes, and not at all if that is cancelled meanwhile.
