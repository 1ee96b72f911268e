# Large answers of reads and of small writes stalled all commits

- **Kind:** hang
- **State:** mended
- **Test:** `TestReadLeavesNothingInTheLog`, `TestLargeAnswerOfACallIsMadeAtItsGateway` and `TestLargeAnswersOfAHotRowWaitForTheLinksAlone` in `internal/harness/sim`
- **Found by:** a tester, on 0.3.0

**How it showed.** 750 clients read rows by key, of which a tenth had 800 KB. Or each counted a visit and got back 48 KB. On links of 110 Mbit/s, others' commits took 9 s or failed, the adjudicator moved, and the logs grew by gigabytes.

**Cause.** Answers of up to 960 KiB went through the log. A read was charged by the size of the last answer, and a write not at all.

**Fix.** [No read's answer is logged](../reads.md). The adjudicator [goes by an answer's true size](../answers.md#large-answers), and leaves a large one to the gateway. In the same runs the slowest commit takes 0.2 to 0.4 s.

**Cost.** A call whose answer turns out large takes a second round trip. Transactions with large answers on a hot row wait while the links are full.
