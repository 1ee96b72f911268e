# `tidewater certs` replaced the authority's only key

- **Kind:** promise
- **State:** mended
- **Test:** `TestAuthoritysKeyIsNeverReplaced` in `internal/base/certs`
- **Found by:** a tester of the operator's tools

**How it showed.** Certificates were renewed in a folder that had `ca.key` and no `ca.crt`. The command exited 0, and no node trusted what it had made.

**Cause.** It made a new authority whenever `ca.crt` was missing.

**Fix.** It makes one only if both files are missing, and otherwise fails and changes nothing.

**Cost.** None.

**Repair.** If the old key has no other copy, give every node and client the new `ca.crt`, and restart the nodes together.
