# If over half of the voting nodes are lost for good, only a backup brings the cluster back

- **Kind:** hang
- **State:** open
- **Test:** `TestMostOfACouncilCanBeAbandoned` in `internal/sim`

**How it showed.** With two sites gone, `member abandon` has no way on, although the third may have every commit. A restore loses all since the backup.

**Cause.** [Half of a council can be abandoned](abandon-ends-in-dead-council.md), because every majority has a member of the other half. More than half may have
gone on by themselves, and the rest cannot tell.

**Fix.** None was tried. What is left is a command that founds a new cluster from one site's disks, on the operator's word that the others are gone.

**Cost.** None.
