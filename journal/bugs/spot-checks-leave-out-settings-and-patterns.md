# No commit that read a setting or matched a pattern was spot-checked

- **Kind:** promise
- **State:** mended
- **Test:** `TestSpotChecksJudgeSettingsAndPatterns` in `internal/harness/sim`
- **Found by:** a tester, on 0.3.0

**How it showed.** Of 50 updates with `current_setting` or `~` in their condition, none was checked.

**Cause.** A check refused whatever needs a watchdog beside the adjudicator.

**Fix.** It runs those too. Nobody waits for its goroutine.

**Cost.** A check of a slow function takes as long as the transaction did, and others go unchecked meanwhile.
