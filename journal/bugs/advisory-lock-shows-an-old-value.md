# A second check under an advisory lock showed the old value

- **Kind:** wrong answer
- **State:** mended
- **Test:** `LockProtectsOrConflicts`, `LockWithoutARivalGivesNoConflict` and `OneMessageSeesTheLastHolder` of `TestContract` in `test/e2e`
- **Found by:** a comparison with PostgreSQL on what applications do

**How it showed.** A client saw that an invoice was open, took a lock, and looked again. The lock's last holder had paid the invoice meanwhile, but it still showed as open. If the client then only called a
payment provider, it got no error at all. The same held for locks of a session, tries, shared locks, `LOCK TABLE`, and locks in functions and cursors.

**Cause.** The snapshot is moved past a lock's grant. If something that had been read had changed, or a cursor was open, it silently stayed.

**Fix.** A run that has a lock, and a snapshot from before its grant, goes through the versions of the lock's row since then. If any has a holder that excludes this one, a serializable transaction gets 40001.
For `LOCK TABLE` a write of the table counts too, since writers take no lock. A one-message transaction that writes nothing has its reads checked instead, as a writer's always are.

**Tried.** At first a holder with the same ID was taken for the transaction itself. But a node gives IDs out again, so that missed every last holder at its own node.
To fail whenever the snapshot cannot move is simpler, but a loop that locks each row of a cursor could then never end, even alone. To keep the snapshot at `REPEATABLE READ` even where it can move would be
closer to PostgreSQL, but a trigger that counts seats under a lock would then silently sell one twice, where it does not today.

**Cost.** A transaction that only reads and locks can now get 40001. Its retry has its rows reserved, but no place in the lock's queue, so at a busy lock it can lose every time, as one that writes always could, here and
in PostgreSQL. To take the lock ahead for the retry would hold a lock that nobody has asked for, since a client need not try again. It wins if it takes the lock first.
A one-message reader whose lock's key is in a row that each holder changes can now get 53000, as its writers always could. Beside three such writers it took 5 s and showed an old value; it now takes 15 s, or is refused.
