-- The tables of objects.go. The judge takes their commits for those of another load.

DROP TABLE IF EXISTS checked_children, checked_parents, checked_turn, checked_wallets, checked_entries;

CREATE TABLE checked_parents (k int PRIMARY KEY, n int NOT NULL DEFAULT 0);

CREATE TABLE checked_children (
    id       bigint GENERATED ALWAYS AS IDENTITY (CACHE 1024) PRIMARY KEY,
    keeps    int REFERENCES checked_parents,
    follows  int REFERENCES checked_parents ON DELETE CASCADE,
    defers   int REFERENCES checked_parents DEFERRABLE INITIALLY DEFERRED
);
CREATE INDEX ON checked_children (follows);

-- holder is the client that last got the lock, and n counts the commits that are made under it.
CREATE TABLE checked_turn (k int PRIMARY KEY, holder bigint NOT NULL, n bigint NOT NULL);
INSERT INTO checked_turn VALUES (1, 0, 0);

CREATE OR REPLACE FUNCTION checked_tell() RETURNS trigger AS $$
BEGIN
    PERFORM pg_notify('checked_turn', NEW.n::text);
    RETURN NULL;
END
$$ LANGUAGE plpgsql;

CREATE TRIGGER tell AFTER UPDATE OF n ON checked_turn FOR EACH ROW EXECUTE FUNCTION checked_tell();

-- These are of order.go. n counts a wallet's entries, by way of the one with the highest id.
CREATE TABLE checked_wallets (k int PRIMARY KEY);
INSERT INTO checked_wallets VALUES (0), (1);
CREATE TABLE checked_entries (id bigserial PRIMARY KEY, wallet int, n bigint, at timestamptz);
CREATE INDEX ON checked_entries (wallet, id) WHERE wallet IS NOT NULL;

CREATE OR REPLACE FUNCTION checked_post(w int, OUT id bigint, OUT n bigint, OUT later bool) AS $$
DECLARE
    last record;
BEGIN
    PERFORM FROM checked_wallets WHERE k = w FOR UPDATE;
    SELECT e.n, e.at INTO last FROM checked_entries e WHERE e.wallet = w ORDER BY e.id DESC LIMIT 1;
    INSERT INTO checked_entries AS e (wallet, n, at) VALUES (w, coalesce(last.n, 0) + 1, clock_timestamp())
        RETURNING e.id, e.n, coalesce(e.at > last.at, true) INTO id, n, later;
END
$$ LANGUAGE plpgsql;
