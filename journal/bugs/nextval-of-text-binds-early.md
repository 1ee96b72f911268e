# `nextval('ids'::text)` in a default kept to the sequence that had the name at first

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` (latenames.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** After a renaming, or under another `search_path`, it drew from the wrong sequence. The default could not be set before
its sequence existed, and kept that from being dropped.

**Cause.** A literal was bound through any cast. In PostgreSQL a cast to `text` asks for the name to be looked up at each call.

**Fix.** Only casts to `regclass` are looked through.

**Cost.** Such a call relies on the whole catalog, so any schema change aborts its writers. One that an earlier release stored keeps the
schema that it was given then, but no longer follows a renaming.
