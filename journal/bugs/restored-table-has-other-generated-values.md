# `restore --table` brought back generated values that no query had shown

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOneTableDoesNotComeBackWithValuesThatNoQueryShowed` in `internal/server/backup`
- **Found by:** tests of dumps, restores and upgrades on real processes, after 8a43593f

**How it showed.** After an upgrade from format 8, or in the copy of a template, a column that was computed as it was read came back with the value that lay in the row.

**Cause.** The table comes back without its expressions, so the stored value became an ordinary one.

**Fix.** Such a table is refused before anything is changed. Keeping the expression lost: it needs the backup's own functions, which the cluster may have replaced or dropped since.

**Cost.** Such a table needs a whole restore, until [its column has been repaired](../../docs/operate/upgrading.md#renew-what-an-upgrade-has-set-aside) and backed up again.
