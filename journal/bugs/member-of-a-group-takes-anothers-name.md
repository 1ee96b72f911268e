# A fellow member of a group took another's name

- **Kind:** security
- **State:** mended
- **Test:** `TestMemberOfAGroupTakesOnlyNamesThatItCouldHaveSent` in `internal/sql/sqltest`
- **Found by:** a review, and then a tester of 0.3.0

**How it showed.** Two tenants in no space shared a group that only read. One granted it `INSERT` on a table of its own, and committed the other's next name. The owner's request got 23505.

**Cause.** Members of a group that may write share their names, whoever granted that. The catalog is the same for an application whose login owns its tables.

**Fix.** Such a fate is a stranger's if its own roles own everything through which the group writes, **and** may write none of the tables that this transaction has written, also not through a view or a function. [An earlier try](name-commits-twice-by-what-it-uses.md) dropped groups from the first copy's fate by what that used. This one records them all, and only the second copy judges, by what the first could have done. If in doubt, as when the other role has been dropped, it refuses.

**Cost.** None unless both have used one text. A member that may write one of the request's tables can still take its name, with an error that says so. So can any member before format 12, or [after a right has been taken away](member-that-lost-its-right-passes-for-a-stranger.md).
