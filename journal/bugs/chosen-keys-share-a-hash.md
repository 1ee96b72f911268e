# A client could choose any number of keys with one hash

- **Kind:** security
- **State:** mended
- **Test:** `TestClientCannotChooseKeysWithOneHash` in `internal/base/keys`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It was read in the code. Every look-up of such a key walks all the others, so one commit of them takes an adjudicator
time by the square of their number.

**Cause.** The hash had no seed, and each of its steps can be undone.

**Fix.** The hash for tables in memory has a secret seed in each process. Buckets and caches keep the old one.

**Cost.** None.
