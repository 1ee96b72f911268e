-- The nodes are killed just after this, so it is only in their commit logs.
SELECT count(tap(g, 7)) FROM generate_series(1, 40) g;
CALL top_up(2, 500);
DELETE FROM cards WHERE id = 299;
UPDATE cards SET holder = 'Renamed', zone = 99 WHERE id = 298;
CREATE TABLE late (id int PRIMARY KEY, note text UNIQUE);
INSERT INTO late VALUES (1, 'only in the log');
SET tidewater.next_name = 'late';
SELECT tap(3);
