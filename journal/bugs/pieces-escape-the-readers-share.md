# Reading a large commit's pieces was not charged to the role

- **Kind:** promise
- **State:** mended
- **Test:** `TestReadersOfPiecesArePaced` in `internal/txn`
- **Found by:** a review of the change before its release

**How it showed.** Read from the code. A role may read 32 MiB of large commits a second from the change feed, and could read pieces at any rate.

**Cause.** Only what an answer has beyond an ordinary one's size was charged, and pieces come in ordinary answers.

**Fix.** All bytes of pieces are charged.

**Cost.** A commit of 4 GiB takes a reader two minutes. The keys in pieces count only as their bytes.
