# A large commit paused the others for as long as it took to cross the links

- **Kind:** promise
- **State:** mended
- **Test:** `TestLargeCommitCrossesLinksOnlyInPieces` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** One commit of 30 MiB from east, over links of 100 Mbit/s, paused all commits for 26 s. Once it was no longer [waited for
when lost](large-commit-lost-stops-all-commits.md) nor [sent again while it crossed](large-request-is-sent-again-and-again.md), it still
paused central and west for 4 s and east for 16, and its own client got 40003.

**Cause.** A commit is one message to the adjudicator, and one entry of the log. Both are in order with all others, so later commits waited
until it had crossed.

**Fix.** A gateway sends writes of over 1 MiB to the voters before it submits them, as a *preload*, and the request and the entry only name
it. The pieces go in the stream of commits, at its rate, and all other messages overtake them. It is only compression: a voter makes the
entry whole and checks it before it takes it, and whoever lacks the preload is sent all as before. The same commit now takes 4 to 9 s and
pauses the others for 0.4 to 1.3 s, and on wide links for 0.5 to 0.9 s where it was 1.5 to 2.3. A first attempt had used the stream that
gives way, in which the commit took 9 to 18 s, and 5 to 8 s on wide links. It also lost its adjudicator in two runs of three. So did this
one, until the largest copies in memory were made in steps: a collection stops every goroutine until such a copy has ended, and so the
beats. [Some large commits still cross whole](some-large-commits-cross-whole.md).

**Cost.** A commit of over 1 MiB takes one more round trip, to the farthest site, and waits up to 3 s for one that is slow or mute. One
client's commits of 1.4 MB from east take 0.30 s each, where they took 0.17. A commit can conflict for that much longer. A voter keeps up to
256 MiB of preloads. New messages, in format 7.
