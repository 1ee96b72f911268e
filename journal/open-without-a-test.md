# Open bugs that have no test

Each says what was tried. It moves to [the bugs](bugs/README.md) once a quick, deterministic test shows it.

## Found by reviews of the fixes

Each was shown on real processes. No fix or test has been tried. All are regressions since 0.1.0.

| how it shows | cause, by reading |
| --- | --- |
| One subscriber stops within a row of 90 MB, and another gets 53000 | `encoder.change` holds its memory across the send |

## Disks that are too small for their logs

**What happens.** 0.1.0 could take more commits than its disks had room for. This release starts on such disks and elects an adjudicator, but serves no client until an operator frees room.

**Cause.** A store must write all that its logs have before it reaches a `DROP`, and that fills the disk again.

**What was tried.** Three disks of 400 MiB were filled by 150 clients of 0.1.0, with rows of a million bytes. Removing unflushed tables first let the nodes start, and the replay took that room within two seconds.
Left to try: serve from layers in memory, and leave a dropped table's rows out of those that are still to be written.
