# `upgrade finalize` said that it was refused, and the format rose

- **Kind:** promise
- **State:** mended
- **Test:** `TestFinalizeIsCalledRefusedOnlyIfNoRequestWasTaken` in `internal/server/admin`
- **Found by:** a review of the change before its release

**How it showed.** Its node was cut off 80 ms after the command began. It ended with "the cluster cannot have format 10 yet", while the other two sites went to format 10. An operator would have counted on a way back that was gone.

**Cause.** The command repeats its request until it sees the new format, and gave the last refusal as its result.

**Fix.** Once a request may have been taken, every error says that the format may have risen.

**Cost.** None.
