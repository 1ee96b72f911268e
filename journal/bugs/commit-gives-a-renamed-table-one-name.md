# Writes after a renaming reach a subscriber under the table's old name

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestWriteAfterARenamingIsSentUnderTheNewName` in `test/e2e`
- **Found by:** a review of the change before its release

**How it showed.** One transaction wrote a table, swapped its name with another's, and wrote it again. The later writes, and a `TRUNCATE`, reached the subscriber's other table, with no error. 0.1.0 got the earlier writes wrong instead.

**Cause.** `Table.SentAs` gives one name for the whole commit.

**Fix.** None yet. The commit would have to say which writes came before the renaming.

**Cost.** None.
