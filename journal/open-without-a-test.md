# Open bugs that have no test

Each says what was tried. It moves to [the bugs](bugs/README.md) once a quick, deterministic test shows it.

## Found by reviews of the fixes

Each was shown on real processes. No fix or test has been tried. All are regressions since 0.1.0.

| how it shows | cause, by reading |
| --- | --- |
| One subscriber stops within a row of 90 MB, and another gets 53000 | `encoder.change` holds its memory across the send |
