# With two sites lost for good, only a backup was offered, although the third had every commit

- **Kind:** hang
- **State:** mended
- **Test:** `TestMostOfACouncilCanBeAbandoned` and `TestMajorityThatRunsCannotBeAbandoned` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Status said only that the site was cut off, `member abandon` that the cluster waited for no node, and the runbook to
restore a backup. That loses all since the backup.

**Cause.** More than half of a council may have gone on by themselves, and the rest cannot tell. So they can never be abandoned on a word
alone. But one site cannot commit anyway, and needs a second beside it.

**Fix.** The operator first starts the nodes of one lost site on empty disks. That proves that their old processes have ended, and those
that are still absent are then a minority, which can be abandoned as ever. The council and the seal could do that already, and no rule of
theirs has changed. Status and the command now say so, and [the runbook](../../docs/operate/recovery.md#two-lost-sites) has the steps.

**Cost.** Commits that had not reached the third site are lost, which the command warns of. The new machines need the old names and
addresses. An old disk of the emptied site [is refused](old-disk-of-an-emptied-site.md).
