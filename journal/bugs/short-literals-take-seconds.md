# A query of 24 KB took seconds of a processor, outside any slot

- **Kind:** security
- **State:** mended
- **Test:** `TestShortLiteralCannotTakeSecondsToRead` in `internal/sql/engine`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Each `1e99999` takes a millisecond to write out. A `jsonb` or an array with thousands of them was read in one piece, as a
constant or a parameter, which needed no slot and could not be cancelled. So did the search of 50,000 conditions among 1,600 keys of a
`GROUP BY`.

**Cause.** Reading a value was bounded by its size in memory, and was charged nothing.

**Fix.** Such numbers may add 2 MiB to one value. Constants count by their size as they are compiled, and parameters and the values of
`COPY` as work. The search among keys is paced like the rest of compiling.

**Cost.** A new limit, with 54000. Stored values have no exponents, and are read as before.
