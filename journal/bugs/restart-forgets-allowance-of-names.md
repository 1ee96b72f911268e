# A node that restarts forgets how many names a role has left behind

- **Kind:** promise
- **State:** not a bug
- **Test:** `TestBucket` in `internal/base/quota`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** It was read in the code, and [is documented](../../docs/use/limits.md#names-of-transactions).

**Cause.** The allowance is kept in memory, so each restart gives a role up to 32 MiB more, beside its 0.7 GiB a day.

**Fix.** None is needed. It is still a bound, since a client is not able to order a restart, and names are dropped after a day.

**Cost.** None.
