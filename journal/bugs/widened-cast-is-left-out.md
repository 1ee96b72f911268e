# A cast to a smaller integer was left out if its result was widened

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFusedCallFailsAtACastWhoseResultIsWidened` in `internal/sql/session`
- **Found by:** a developer, with random statements beside PostgreSQL

**How it showed.** Before any release had it. `UPDATE t SET wide = usual::smallint WHERE id = 1` stored 40,000 in a `bigint`, where PostgreSQL gives 22003. `evaluations.txt` has that and its like.

**Cause.** A cast that changes no value only gives its operand another type. Typed programs read that type as the result of the cast beneath, and so took a narrowing for a widening, which they left out.
Fused programs tested the range of the wider type.

**Fix.** Both go by the type that the cast itself makes.

**Cost.** None.
