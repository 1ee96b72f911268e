# Backups that leave the machine

## The problem

A backup was a plain file on the machine that ran the command. Only the user `tidewater` could take it, it had to end within an hour, and at its default rate 60 million rows took over five minutes.

## What was chosen

Only the chosen options were built.

| question | chosen | not chosen |
| --- | --- | --- |
| who talks to the storage | the command. Nodes need no key, no credentials and no route | the nodes, which would save one hop, and put secrets on nine machines |
| the S3 client | minio-go, with a server and keys that the operator names | a chain of providers, which asks a metadata service when a variable is misspelt |
| encryption | age. It authenticates each 64 KiB and the end, a public key is enough to write, and its own tool reads the files | the storage's own encryption, which does nothing for a disk or a pipe |
| a restore from a pipe or from S3 | it copies the file to a scratch folder first, still encrypted | loading while reading, which finds damage only after the cluster has been changed |
| the hour | a snapshot without a role, which only the node itself takes, stays pinned | a longer limit, which some database would meet too |

The package `place` knows nothing of what a file holds, so backups and archives share it, and the checksums inside a file are the same in every place.

## What we nearly got wrong

- The S3 client takes `io.ErrUnexpectedEOF` from its reader for the end of the content, and that is just what a broken connection to a node gives. So a writer's error never reaches it as it is.
- The client also completes an upload after 10,000 parts, whatever is left. We fail there, at 644 GiB.
- `--key-file "$KEY"`, with the variable unset, would have written a plain file.

## Measured

`bench/archive`, with all nine nodes and the command on 4 cores of a busy machine. The last column is only worked out from the rate.

| | rows | seconds | rows a second | 60 million |
| --- | --- | --- | --- | --- |
| backup, at the new default `--rate` of 400,000 | 3,012,322 | 8.2 and 8.0 | 372,000 | 161 s |
| the same, encrypted | 12,012,322 | 31.1 | 386,000 | 155 s |
| restore, rolled forward | 3,513,977 | 17.7 | 199,000 | 302 s |
| restore, encrypted and from a pipe | 12,012,322 | 85.5 | 140,000 | 427 s or more |

So here a restore misses five minutes, and slows as the stores grow. It had used up the 4 cores: in a profile no node had more than 0.62 of one, most of it for the stores and the cores' loops.
With a machine for each node the limit should be the 16 batches that are under way. That was not measured.

One table of 2 million rows came back in 44 s beside 1,000 fares a second, while its node restarted and a site was killed. A backup that was taken in the middle of that, rolled forward, had all of it.
