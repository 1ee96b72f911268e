# A dropped sequence leaves its counter's row for ever

- **Kind:** promise
- **State:** open
- **Test:** `TestDroppedSequenceLeavesNoRow` in `internal/sql/session`
- **Found by:** a review of the code

**How it showed.** Each sequence that was created, drawn from and dropped left a row of a few dozen bytes. By reading, so do a `RESTART` and a creation that is rolled back, and `setval` and `CYCLE` add one each.
No query sees those rows, but every store and backup keeps them.

**Cause.** A transaction with an older snapshot may still draw from the sequence. It does so by a claim, which commits apart and reads only the counter. An absent row means that nothing has been drawn.

**Fix.** None yet. To delete the row with the `DROP` was tried. After the values 1 and 2, an open transaction then drew 1 and 2 again in place of 3 and 4, and committed.
Nor can a claim be refused for a series that no sequence names, since a new one is drawn from before it commits.
Left to try: a sweep that deletes the rows of unnamed series once no transaction or node's block can be as old.

**Cost.** None.
