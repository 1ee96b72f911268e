# A portal that had been replaced still held the snapshot

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestReplacedPortalHoldsNoSnapshot` in `internal/sql/session`
- **Found by:** a review of a fix, and a test of real processes against 0.1.0. No release had it

**How it showed.** A client fetched one row with a row limit, as some drivers do for a single value. Its next statement's `FOR UPDATE` got 40001 after a wait, and after an advisory lock it missed what the last holder had written.

**Cause.** [An open query holds the snapshot](lock-moves-a-held-snapshot.md). One that a message closed behind a waiting reply, such as that of a `Parse`, was ended only after that message's statements had run.

**Fix.** It is ended before them, unless the message also fetches from it.

**Cost.** None.
