-- The tables of objects.go. The judge takes their commits for those of another load.

DROP TABLE IF EXISTS checked_children, checked_parents, checked_turn;

CREATE TABLE checked_parents (k int PRIMARY KEY, n int NOT NULL DEFAULT 0);

CREATE TABLE checked_children (
    id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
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
