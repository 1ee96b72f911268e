# The functions that read a slot could never pass a large commit

- **Kind:** hang
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a review of the code

**How it showed.** `pg_logical_slot_get_binary_changes` got 54000 at each call, once a commit's messages took over 512 MiB.

**Cause.** It gathered all its rows before it returned any, and it can stop only between commits.

**Fix.** It keeps up to 16 MiB. If there are more, it goes on only to find where the slot is to stand, and then makes the messages again as the query takes them. So the slot moves as in PostgreSQL, even if the query wants only some rows.

**Cost.** A result of over 16 MiB is decoded twice.
