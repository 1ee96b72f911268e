# Time zones, and what else an answer could take from its machine

## The problem

Any node may compute an index entry, so all must compute the same one. [They did not](bugs/zones-go-by-the-machine.md) while their operating systems had different zone files.

## Options

| option | what came of it |
| --- | --- |
| Go's copy, `time/tzdata` | It is only a fallback, after `ZONEINFO` and the machine's files, and the linker forbids calling it directly. It also changes with a patch release of the toolchain |
| The files in the repository | 400 KB of another project's data to keep up by hand |
| `4d63.com/tz` | Its last release has the rules of 2020 |
| **`github.com/KarpelesLab/gotz`** | Chosen. It has IANA's 2026a, built as Go builds its own, and depends on nothing. 595 of its 598 files equal those of Go 1.26.8, which has 2025c. It is young and small, so only `types/zones.go` knows of it |

`go.sum` pins the rules, and a test pins what they give. To change them, begin a format, and keep the old ones for the formats before it.

## When the rules change

A node of 0.3.0 reads its machine's files, so this release does too until the upgrade is finalized. The rules then change with the transaction's catalog, like any other meaning, so [the audit](audits.md) covers them.
That holds for `AT TIME ZONE`, `date_trunc`, casts of texts, a function's `SET timezone`, and the zone of a connection that is already open. Parameters and `COPY` go by the cluster's format, since no index depends on how they are read.

We first meant to switch the whole process at the new epoch. But the audit runs after that, beside transactions that still trust the old entries.

## The rest

| what | finding |
| --- | --- |
| `TZ`, `/etc/localtime` | never read for a result. The zone `Local` is refused |
| the locale | never read. Texts are compared by their bytes |
| Unicode's tables, for `lower`, `upper` and patterns | in the program, but from the toolchain. The same test pins their version |
| fused multiplication and addition | Go fuses them on arm64. The compiled types and built-in functions had that in four places. In two the product is exact. The others, an interval's fraction and the estimate of a logarithm's scale, now round it |
| `sin`, `exp`, `ln`, `power` and their kin, of floats | **still the C library's**, for the sake of PostgreSQL's last digit. The package links one copy into the program. But a build of one's own uses the machine's, and the library picks its code by the processor, so a last bit may differ. We have not seen that happen |
