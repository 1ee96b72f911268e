# What every node pays for a commit after the log

## The problem

At 150,000 a second, applying feeds took 4 µs a commit over all nodes, writing and merging six copies 8, and comparing them 1.3 to 1.7.

## What changed

| change | why |
| --- | --- |
| **A feed is decoded once**, into memory that is used again | it was decoded once to check it and learn its tables, and once more to apply it |
| **A layer keeps values in the Engine's form**, and structs are filled field by field | a struct that is put together and then copied is read back before the processor can forward it |
| **A key's first column is sought only beyond what it shares with the key before**, by a hash that needs no call | that took five to nine calls for each key |
| **A busy store's layers are three times as long**: 3 s or 48 MiB | that spares half a tier of merges. They stay short where scans go through them, old snapshots are pinned, large commits or drops wait for their end, or the disk is short |
| **Copies are compared by a walk**, which reads ahead | a scan copied each row, and made three lists of them |
