-- These are only in the logs and the archive. The first is committed in pieces.
UPDATE ledger.rides SET note = repeat('y', 4000);
DELETE FROM ledger.rides WHERE id = 2;
REFRESH MATERIALIZED VIEW CONCURRENTLY ledger.days;
ALTER TABLE ledger.rides DISABLE TRIGGER ALL;
