# A large commit that was lost on its way stopped all commits for a second a MiB

- **Kind:** hang
- **State:** mended
- **Test:** `TestLargeEntryIsSentAgainOnceNoLinkHaulsIt` in `internal/storage/commitlog`
- **Found by:** the outside review of 0f3ed47

**How it showed.** One voter at home lost its links to the other sites for 7 s, while it sent a commit of 30 MiB. Nothing committed for 31 s, long after the links were back.

**Cause.** A large entry goes to a site once. The sender could not tell one that was lost from one that was slow, and so waited for as long as it would take at 1 MiB a second.

**Fix.** The transport knows. Each node reports, for each link between sites, whether a backlog is getting through. Once no link on the entry's way has hauled anything for
half a second, and the receiver has not reported it, it is sent again, by whichever route works then. The old timer remains for when nothing is known.

**Cost.** Protocol: a flag in each link's status, and one more index in a voter's progress. Commits still wait behind a large one while it crosses.
