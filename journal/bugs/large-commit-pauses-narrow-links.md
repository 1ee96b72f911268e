# A large commit pauses the others for as long as it takes to cross the links

- **Kind:** promise
- **State:** open
- **Test:** `TestSmallEntryDoesNotWaitForALargeOne` in `internal/commitlog`

**How it showed.** One commit of 30 MiB from east, over links of 100 Mbit/s, paused all commits for 26 s. It now pauses central and west for
4 s, and east for 10 to 12 s.

**Cause.** A commit is one message to the adjudicator, and one entry of the log. Both are in order with all others, so later commits wait
until it has crossed.

**Fix.** A large entry is no longer [waited for when it is lost](large-commit-lost-stops-all-commits.md), nor a request [sent again while it
crosses](large-request-is-sent-again-and-again.md). We built the way out, and did not keep it: the gateway sent the bytes of a commit of
over 8 MiB ahead, in the stream that gives way, and the request and the entry only named them. The same commit then paused the others for
0.5 to 1.4 s. But it took 9 to 18 s itself, and 5 to 8 s on wide links. That outlasts the 8 s after which a transaction may get 40001, and
the 4.5 s that the next large commit of its node waits. A copy that was lost cost 30 s. And in two runs of three the adjudicator was given
up during it. So it would have harmed ordinary links for the sake of narrow ones. A refusal is no way out either: the contract allows 32
MiB, and a link shows how narrow it is only once it is full. What is left to try is a stream of its own for those bytes, which opens as wide
as that of commits and reports its progress.

**Cost.** None.
