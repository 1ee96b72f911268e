# After a restart, a read of many large commits from the change feed takes over 10 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestFeedReadsPiecesFromAnotherSiteInTime`, `TestFeedDoesNotWaitBehindTheFetchingOfHistory` and `TestFeedFetchesNoPiecesOfABuild` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** `tidewater check --large --duration 70s --seed 1485792977` failed twice, on four busy cores. At nodes that had been away for 10 to 20 s,
one read of `tidewater.changes` took 11.8 s, and one was given up after 15. No answer was wrong.

**Cause.** Probably this, which the test shows but those runs were not traced for: such a node reads the log of another site, and asks for each commit's pieces
only when it has shown the last commit. So each takes a round trip, on a link that also brings the node's missing log. Whole commits were no quicker:
in one run each, 30 of 1.3 MB took 6.2 s in 099e3b7, and 2.6 s in pieces.

A trace of an emptied site showed a second cause. Answers of 200 bytes took 400 to 830 ms, since they queued behind that missing log in one stream.

**Fix.** An answer with one commit's pieces is filled up with those of the next 64. The feed and scans have a connection of their own, apart from copies.
The pieces of a commit that shows no rows, such as a batch of an index, are not asked for.

`tidewater check --aimed --large --seed 176234835`, with ten kinds of fault, had failed so in two runs of two. With the reading ahead alone, one read still took 10.7 s. With a stream of its own too, none took 10 s in two runs.
One of those failed on a contended request of 2.6 s, at a node whose damaged store was being replaced. That was not traced.

**Cost.** A reader keeps one answer, of about 2 MiB. The stream gives way to commits, and begins at 1 MiB a second, so many MiB from another site still take seconds.
