# A guard row that a trigger of TRUNCATE locked did not show its last holder's writes

- **Kind:** promise
- **State:** mended
- **Test:** `TestGuardThatIsLockedOneByOneIsNotBlind` in `internal/harness/sim`
- **Found by:** a tester, with a script on real processes

**How it showed.** The lock was granted with no error, on a snapshot from before its last holder had written other rows.

**Cause.** `lockNow` in `txn/forupdate.go` asked only whether the row itself had changed.

**Fix.** It gets 40001 then, since its snapshot cannot move.

**Cost.** A retry.
