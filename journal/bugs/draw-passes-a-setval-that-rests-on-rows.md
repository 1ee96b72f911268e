# A draw neither waits for nor sees the `setval` of a message that has read rows

- **Kind:** promise
- **State:** open
- **Test:** `TestDrawBesideAWaitingMessageSeesASetvalThatRestsOnRows` in `internal/harness/sim`
- **Found by:** the mending of [a dropped `setval`](stopped-message-drops-a-setval.md)

**How it showed.** A message read a table, set a sequence back, and then waited or slept. Another client drew meanwhile, as if it had not been set. So it is in a named transaction, in a retry, after the message's own draw, and once one of its calls has gone ahead.
The message is then run again, and sets the sequence as if it had come later. If it is stopped first, it sets nothing. Nor does it with nobody drawing, if the `setval` goes back after a schema change or over 4,096 rows.

**Cause.** Others may not see the call while its run can still be thrown away, and to make it afterwards would give their values out again.

**Fix.** None yet. To let it go ahead, as one that rests on nothing does, brings back [the reset by a run that loses](discarded-run-sets-a-sequence.md).
We tried that again, for a message that has only read. The test passed, and two others failed. `setval('s', max(id))` before a wait then gave the ids 1, 2, 2, 3 and 40001, where it now gives 1, 2, 3, 4 and commits.
To lock what it has read first would wait for the same holder.
To lock the counter would fail every insert after 10 s of the message, and deadlock with the holder for whom it waits. Each outcome is one that PostgreSQL gives if the message comes later, or is stopped just before the call.

**Cost.** None.
