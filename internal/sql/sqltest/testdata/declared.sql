-- Users' own types, row security, and the indexes that are not ordered.
CREATE SCHEMA extras;
CREATE EXTENSION pg_trgm SCHEMA extras;
CREATE EXTENSION btree_gin;
CREATE TYPE side AS ENUM ('in', 'out');
CREATE FUNCTION is_known(text) RETURNS boolean IMMUTABLE LANGUAGE sql AS $$SELECT $1 <> 'XXX'$$;
CREATE DOMAIN currency AS char(3) COLLATE "C" DEFAULT 'EUR' NOT NULL CONSTRAINT known CHECK (is_known(VALUE));
CREATE DOMAIN amount AS numeric(8, 2) CHECK (VALUE < 1000);
CREATE DOMAIN credit AS amount;
ALTER DOMAIN amount ADD CONSTRAINT positive CHECK (VALUE > 0) NOT VALID;
COMMENT ON DOMAIN credit IS 'never a debt';
CREATE TYPE flow AS (side side, went numeric(6, 2), note text COLLATE "C");
COMMENT ON TYPE flow IS 'one way';
COMMENT ON COLUMN flow.went IS 'how much';

CREATE TABLE move (
    id int PRIMARY KEY, tenant name, unit currency, paid credit, after flow DEFAULT '(in,1.00,)', legs flow[], flags bit(4) DEFAULT B'0001', more varbit(9),
    meta jsonb, tx xid8
);
CREATE INDEX ON move USING gin (meta jsonb_path_ops);
CREATE INDEX ON move USING gin (id, (meta->>'name') extras.gin_trgm_ops);
CREATE INDEX ON move USING brin (id);
INSERT INTO move VALUES (1, 'a', DEFAULT, 2.5, ('out', 3, 'a "b"'), '{"(in,,)",NULL}', DEFAULT, '101', '{"name": "x"}', '7');

CREATE FUNCTION net(f flow, m move, c credit) RETURNS amount LANGUAGE sql AS 'SELECT f.went - m.paid + c';
CREATE FUNCTION flows() RETURNS SETOF flow LANGUAGE sql AS 'SELECT after FROM public.move';
CREATE FUNCTION ignored() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER copied AFTER INSERT ON move FOR EACH ROW EXECUTE FUNCTION ignored();
ALTER TABLE move ENABLE REPLICA TRIGGER copied;

ALTER TABLE move ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own ON move USING (tenant = CURRENT_USER);
CREATE POLICY small ON move AS RESTRICTIVE FOR UPDATE USING (is_known(tenant::text)) WITH CHECK (id < 100);
COMMENT ON POLICY own ON move IS 'each its own';

CREATE TABLE payee (name text COLLATE "de-x-icu" CHECK (name < 'zz'), city text);
CREATE INDEX ON payee (name, city COLLATE "sv-x-icu" DESC);
CREATE INDEX ON payee (lower(name) COLLATE "C", name COLLATE "default");
