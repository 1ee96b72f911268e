# Some built-in functions took far longer than they were charged

- **Kind:** promise
- **State:** mended
- **Test:** `TestWorkEstimates` in `internal/sql/builtin`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** On awkward values `timezone` took 100 to 200 times its estimate. When the test came to try operators, aggregates and sets
too, `round` with a large scale and `generate_series` of long numerics took 2,000 times theirs. `&&` of two arrays was charged their size
and took its square, which for large ones is hours that cannot be cancelled.

**Cause.** Each estimate is written by hand, and most went by a value's size. But long numerics take more than linear time, a `jsonb` is
encoded to be compared, and an aggregate's state can be far larger than its next row.

**Fix.** Estimates go by a weight that counts those. Arrays are charged for each pair of elements, and an aggregate for its costliest row so
far. The test tries every overload, with several types for the polymorphic ones.

**Cost.** Statements on large `jsonb` values count as long ones sooner. `&&` of two arrays of over about 25,000 elements each gets 54000, as
`@>` did.
