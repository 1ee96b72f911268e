# A statement that asked after ten names very often got 53000 every time

- **Kind:** promise
- **State:** mended
- **Test:** `TestNameThatIsAskedOftenCountsOnce` in `internal/harness/sim`
- **Found by:** a tester

**How it showed.** One statement that wrote called `tidewater.outcome` 500,000 times.

**Cause.** A run holds back the names that it will forbid, and counted each question against the limit.

**Fix.** It holds each name once.

**Cost.** A map of those names, for as long as the run lasts.
