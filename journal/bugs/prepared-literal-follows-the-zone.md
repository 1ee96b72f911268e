# A prepared statement's literals followed a later time zone

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMendedCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** A statement with `timestamptz '1970-01-01'` was prepared, and the time zone was then set. It gave, or stored, midnight
in the new zone. PostgreSQL keeps the zone of the `Parse`.

**Cause.** Sessions share plans, so such a literal is read at each run, and that was done in the zone of the run.

**Fix.** A prepared statement remembers its zone, and its literals are read in that. Parameters, casts and output go by the present one.
PostgreSQL reads the literals again whenever it analyses the statement anew, as after a change to its tables. Here they keep their zone.

**Cost.** While the zone is not the one in which it was prepared, a statement with a quoted literal runs only at its gateway, and not beside an adjudicator.
