# After a label was renamed, the reruns of a prepared statement failed, or stored another value

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestPreparedLabelKeepsItsMeaningBesideAnAdjudicator` in `internal/server/pgwire`
- **Found by:** a review of the change before its release

**How it showed.** `UPDATE moods SET m = 'glad'` was prepared, and `'glad'` was renamed. From then on each run that met a conflict got 22P02. After a swap of two labels, each stored the other value.
We had listed this as a race that could happen once.

**Cause.** The program was encoded before the gateway's attempt had followed the label. So the adjudicator always got the old text.

**Fix.** A program says which value each label meant, and an adjudicator sends it back if that no longer holds. An attempt that has followed a label has the program encoded again.

**Cost.** A few bytes for each label. After a renaming, a statement is attempted twice at its gateway, until it is prepared again. In return, [statements with labels can be calls](../stored-jsonb.md#a-shop-through-pgx).
