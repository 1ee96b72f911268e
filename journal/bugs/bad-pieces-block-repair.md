# Different bad pieces in each site kept every store from being repaired

- **Kind:** hang
- **State:** mended
- **Test:** `TestBadPiecesInEverySiteLoseNoRow` and `TestSeeds` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** In seed 803 a site still lacked rows 30 s after the faults had ended, although every row and every piece was sound in two sites.
The simulator had then been changed to spoil pieces in one site only, which hid that. It spoils them in all again.

**Cause.** To read a row, a store needs a piece of each large commit to that table which it has yet to move, and a damaged store moves none. A copy also
touched the first piece of each such commit before it passed over them, and stopped at pieces in quarantine that it would not have sent.

**Fix.** A store fetches the pieces that it cannot read from the others, and keeps these *patches* in memory until it has been replaced. A bucket's pieces
are now deleted together, so that a store which has one can vouch for the gaps between them. Copies go around linked pieces.

**Cost.** A restart moves the last bucket's pieces again. A store neither gives nor takes patches for a bucket that it was still copying when the commit
was linked. It withholds a piece that writes an outvoted row, but not the fragments of that row's value.
