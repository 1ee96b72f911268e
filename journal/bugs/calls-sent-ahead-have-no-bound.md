# Calls that were sent ahead did not count against the standby's bound

- **Kind:** promise
- **State:** mended
- **Test:** `TestStandbyKeepsOnlySoManyCalls` in `internal/adjudicator`
- **Found by:** a review of the change before its release

**How it showed.** Only in the code. While a log was silent, a standby kept every call that gateways [sent ahead](../standby.md), where it was meant to keep 64 MiB.

**Cause.** Calls were added to the message after the bound, which counted only its requests.

**Fix.** The bound counts both.

**Cost.** None.
