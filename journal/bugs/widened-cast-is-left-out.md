# A cast to a smaller integer was left out if its result was widened

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `evaluations.txt`
- **Found by:** a review, with random statements beside PostgreSQL

**How it showed.** `UPDATE t SET wide = usual::smallint WHERE id = 1` stored 40,000 in a `bigint`, where PostgreSQL gives 22003. Release 0.3.0 does so.

**Cause.** A cast that changes no value only gives its operand another type. Typed programs read that type as the result of the cast beneath, and so took a narrowing for a widening, which they left out.

**Fix.** They go by the type that the cast itself makes.

**Cost.** None.
