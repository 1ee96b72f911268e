package sqltest

import "testing"

func TestHeldValueFollowsItsLabel(t *testing.T) {
	c := tidewater(t)
	c.must(`CREATE TYPE state AS ENUM ('open', 'shut'); CREATE TABLE cards (id int, s state, past state[]);
		INSERT INTO cards VALUES (1, 'open', '{shut,NULL}'), (2, 'shut', NULL); CREATE TABLE copies (s state, past state[], whole text)`)
	c.must(`DO $$DECLARE r record; BEGIN
		FOR r IN EXECUTE 'SELECT * FROM cards ORDER BY id' LOOP
			IF r.id = 1 THEN ALTER TYPE state RENAME VALUE 'shut' TO 'closed'; END IF;
			INSERT INTO copies VALUES (r.s, r.past, r::text);
		END LOOP; END$$`)
	c.gives("SELECT s, whole FROM copies WHERE past IS NULL", "| closed | (2,closed,) |")
	c.gives("SELECT count(*) FROM copies WHERE s = 'closed' OR past[1] = 'closed'", "| 2 |")

	c.must(`TRUNCATE copies; DO $$DECLARE r record; BEGIN
		SELECT * INTO r FROM cards WHERE id = 1;
		BEGIN
			ALTER TYPE state RENAME VALUE 'open' TO 'undone'; SELECT * INTO r FROM cards WHERE id = 1; RAISE 'no';
		EXCEPTION WHEN raise_exception THEN
			EXECUTE 'INSERT INTO copies VALUES ($1)' USING r.s;
		END; END$$`)
	c.gives("SELECT s FROM copies", "| open |")
}

func TestLabelThatWasUndoneIsNotStored(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TYPE state AS ENUM ('open'); CREATE TABLE cards (s state)")
	c.gives(`DO $$DECLARE r record; BEGIN
		BEGIN
			ALTER TYPE state ADD VALUE 'lost'; EXECUTE 'SELECT ''lost''::state AS s' INTO r; RAISE 'no';
		EXCEPTION WHEN raise_exception THEN
			INSERT INTO cards VALUES (r.s);
		END; END$$`, "ERROR 22P02")
}
