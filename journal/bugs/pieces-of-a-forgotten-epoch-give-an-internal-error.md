# `tidewater.changes` gave an internal error for a large commit whose epoch had just been forgotten

- **Kind:** promise
- **State:** mended
- **Test:** `TestPiecesOfAForgottenEpochAreTrimmed` in `internal/txn`
- **Found by:** a tester, on real processes

**How it showed.** Once, and the steps were not kept. This is the one cause that reading found.

**Cause.** The reader of pieces did not ask whether the epoch was still known, and looked for them in a later one.

**Fix.** It gives 72000.

**Cost.** None.
