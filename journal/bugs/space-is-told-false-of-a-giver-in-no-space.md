# `tidewater.outcome` told a name space `false` of a commit in no space

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFalseBindsEveryRequestInNoSpace` in `internal/sql/sqltest`, and `TestNamesKeepTheirRuleInAllShortHistories` in `internal/sql/session`
- **Found by:** a tester of 0.3.0

**How it showed.** An office in a space asked after the request of a gate that was in none, or after one of `tidewater`. It was told `false`, also when that had committed, and the answer did not stop a request that was on its way.

**Cause.** Every fate that was not the space's own counted as a stranger's.

**Fix.** A commit in no space makes the question fail with 42501, and a space's `false` stops every role that is in none. We did not forbid such roles to give names once a space exists: `tidewater` can be in none, and one tenant's space would have stopped every other application of the cluster.

A role in no space still gets 42501 where 0.2.0 told it `false`. Nothing tells its own lost request from that of a gate which it asks after. Two such logins that share only direct grants can still each commit one name, for the same reason.

**Cost.** A role of any space can forbid a guessed name of a role in none. A role in none can make a space's question fail, by committing the text first. Both are loud, and end when that role gets a space.
