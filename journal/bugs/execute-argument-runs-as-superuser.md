# Any role could run calls as a superuser, in the arguments of `EXECUTE`

- **Kind:** security
- **State:** mended
- **Test:** `TestQueryThatIsAnsweredLocallyHasNoPrivileges` in `internal/sql/session`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A role with no privileges prepared a query of `set_config`, and executed it with `pg_terminate_backend(…)` as its argument. It ended the superuser's connection, and took advisory locks in another database.

**Cause.** A query that is answered without a transaction ran under a stand-in identity, which was a superuser. Only the query's text was checked, and not that of its arguments.

**Fix.** The stand-in has no privileges at all. Such a query, and its arguments, may call only a short list of functions, which is checked in their plans.

**Cost.** An argument of such an `EXECUTE` that uses the database gets 0A000, as it does in the query itself.
