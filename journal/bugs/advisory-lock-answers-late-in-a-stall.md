# A request for an advisory lock was answered only after 14 s

- **Kind:** hang
- **State:** open
- **Test:** `TestAdvisoryLockAnswersInTimeThoughTheClusterStalls` in `test/e2e`

**How it showed.** Twice in runs of the outside check. A client with a `lock_timeout` of 5 s waited for a lock. One site then restarted and
another was lost, so the cluster had to wait. The client got 40003 after 14 s, where the contract allows 10.

**Cause.** The two waits add up. After its 5 s the statement is run again, to raise its error, and that run has a whole 9 s of its own to
learn that the cluster makes no progress. `lockWait` in `internal/sql/session` allows for a hold-up before the wait, but not for one after
it.

**Fix.** None was tried. The run after a timeout could get only what is left of the 10 s, or raise 55P03 without asking the adjudicator if
it has read nothing.

**Cost.** None.
