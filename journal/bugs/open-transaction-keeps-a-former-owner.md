# An open transaction went on using the rights of a former owner

- **Kind:** security
- **State:** mended
- **Test:** `TestOpenTransactionRunsNothingAsAFormerOwner`, `TestSuperusersOpenTransactionMissesNoRevocationFromAnOwner`, `TestFormerOwnerChangesNothingInAnOpenTransaction`
  and `TestCascadeRunsNoTriggerAsTheChildsFormerOwner` in `internal/sql/sqltest`
- **Found by:** a tester

**How it showed.** A superuser's `SECURITY DEFINER` function got a weak owner, or was made `SECURITY INVOKER`. A transaction that was open still read a hidden table through it, and reset a sequence.

**Cause.** Grants were checked against the site's newest catalog, but owners were taken from the snapshot. So it was for a function, for the action of a foreign key, for a column that is computed as it is read, and for the right to alter or empty a table. The transactions of `tidewater` looked at no newer catalog at all, though they too run others' functions and views.

**Fix.** A function runs as whoever the newest catalog names, unless that role has all the rights of the former one. If its body has changed too, the statement gets 40001, or 42501 under `READ ONLY`: the old body was never meant for the new owner. So does a table's own code once its owner has changed. A function or a view that was dropped goes by its namesake (`TestRevocationsReachOpenTransactions`). Schema changes ask both catalogs, through `owns` and `allows`.

**Cost.** Each statement of an open transaction of `tidewater` now looks at the site's catalog, as those of other roles do. That crosses no link.
