# Each cancelled request for an advisory lock left a row behind for good

- **Kind:** security
- **State:** mended
- **Test:** `TestRequestsInDoubtLeaveFewRowsBehind` in `internal/sql/advisory`
- **Found by:** the outside review of 0f3ed47

**How it showed.** It was read in the code. Any role could fill the disks with such rows, slowly.

**Cause.** A request in doubt is shut out by a row under its holder's id. Each connection's next lock had a new id, and nothing removed the
rows.

**Fix.** A lease uses its holders' ids again, so it has at most two such rows for each holder that it has had at one time. When it retires,
they give way to one row for the lease.

**Cost.** One row of about 30 bytes stays for each lease that had a request in doubt. A node retires at most one lease in 10 s.
