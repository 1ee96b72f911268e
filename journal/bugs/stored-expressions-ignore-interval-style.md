# Defaults, checks and USING ignored IntervalStyle

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `statementsettings.txt`
- **Found by:** an outside review of 8a43593f

**How it showed.** Under `iso_8601`, `ALTER … TYPE text USING v::text` and a default stored `01:30:00`, where PostgreSQL stores `PT1H30M`.

**Cause.** The style was left out of every stored expression, for the sake of indexes.

**Fix.** It is left out only of indexes, generated columns and row filters, in which PostgreSQL refuses such a cast.

**Cost.** None.
