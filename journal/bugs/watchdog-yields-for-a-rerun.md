# The watchdog calls an iterator's `yield` from another goroutine

- **Kind:** hang
- **State:** not a bug
- **Test:** `TestARerunThatIgnoresTheMeterIsStoppedFromOutside` in `internal/txn`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** It has not. Go's documentation [neither promises nor forbids](../rerun-budget.md) that call.

**Cause.** That is how the adjudicator gets away from a rerun that does not end. It works in the release of Go that go.mod names.

**Fix.** None is needed now. The test makes that call, so a release of Go that changes it fails the test. Reruns would then need a goroutine of their own.

**Cost.** None.
