# A long `DO` block could stop its whole node for most of a second

- **Kind:** promise
- **State:** mended
- **Test:** `TestWordsOfALongBlockAreNotListed` in `internal/sql/session`, and `TestLargeCopiesLetOthersRun` in `internal/base/governor`
- **Found by:** `TestLimitsHoldAgainstAHostileClient`, in one run of CI

**How it showed.** Under the attack `compiling`, east-1 answered `/readyz` with "cut off: it reaches no other site". The others' longest wait was given as 3.8 s. That was no wait: the judge counts a refused request until its attack ends.
Ten pauses of east-1 by `SIGSTOP`, of 0.6 to 1.1 s, cost it its peers in eight cases. One of 0.8 s gave the same error, and nearly the same counts. That run of CI left no trace, so the cause was found by experiment.

**Cause.** To learn whether a statement names the temporary schema, the session made a list of its words: ten million, for the attack's block of 20 MB. The list grew by `append`, at last to 157 MiB, and was then copied once more.
Nothing can interrupt such a copy, and in a virtual machine each fresh page is slow to come. An execution trace shows the collector asking to stop the process, all goroutines but that one stopping, and 194 ms passing until the copy ended.
It takes a collection that begins during a copy, and memory that the host has yet to supply, so most runs show nothing. Version 0.2.0 has the same code.

**Fix.** The words are looked at one by one. To find the rest of the kind, the nodes listed each allocation of over 12 MiB, with its stack, under the 25 heaviest attacks. The next largest that were filled in one piece were a concatenation of 64 MiB, and
the rows that a hash join or a sort keeps. Those now go in pieces of 512 KiB, as a transaction's rows did already. A password's verifier and base64 are no longer split into lists of any length.
A query's text, of at most 64 MiB, is still copied whole, several times.

**Wrong guesses.** The new compilers, the adjudicator's priority, and the start of a parser's process were suspected. None of them is in the trace of the stop.

**Cost.** Beyond 512 KiB, a buffer of rows grows by a half, where it grew by a quarter.
