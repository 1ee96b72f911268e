# After one failed write on ext4, a node started over for ever

- **Kind:** hang
- **State:** mended
- **Test:** `TestNodeStartsThoughTheLastPageOfAFailedWriteCannotBeRead` in `internal/storage/commitlog`
- **Found by:** a tester, with ext4 on a disk that failed one write

**How it showed.** Every start ended with `a file of the commit log cannot be used`, and an input/output error for the newest segment. The disk was well again.

**Cause.** When the write of a newly allocated block fails, ext4 can refuse to read that block until it is mounted again. A start took an unreadable last page for a disk
that fails all reads, since zeros there might have passed for a torn end.

**Fix.** If a mark is left, the last page is like any other that cannot be read: zeros, which the mark and the watermark judge. Whatever a start puts there is written as a whole page,
which needs no read.

**Cost.** None.
