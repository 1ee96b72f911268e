# Under a heavy load, `site drain` and `site prefer` gave up before the adjudicator moved

- **Kind:** promise
- **State:** mended
- **Test:** `TestSiteCommandsWaitForAWarmSuccessor` in `internal/server/admin`
- **Found by:** a review of the known issues

**How it showed.** The command failed after a minute, and the adjudicator moved up to nine minutes later.

**Cause.** Under a heavy load the move waits for a [warm successor](../warm-heirs.md). Neither the command nor the status knew of that wait.

**Fix.** The status says so, and the command's minute counts from the end of that wait.

**Cost.** The command can take eleven minutes.
