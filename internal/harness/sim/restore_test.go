package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/pgerr"
)

// Two workers of pg_restore do this. The parent has no data, so its key waits for none.
// The partition has a key already only because the model cannot repeat a hidden one.
func TestPartitionIsLoadedWhileItsParentGetsAKey(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		loader, idle := s.connect(s.east), s.connect(s.east)
		loader.run("CREATE TABLE days (id int NOT NULL) PARTITION BY RANGE (id); CREATE TABLE early PARTITION OF days (PRIMARY KEY (id)) FOR VALUES FROM (0) TO (9)")
		loader.run("BEGIN; INSERT INTO early VALUES (1)")
		idle.send("ALTER TABLE ONLY days ADD PRIMARY KEY (id)")
		s.runFor(time.Second)
		if err := loader.send("COMMIT").await().last.err; err != nil {
			evidence = fmt.Errorf("the partition's rows were refused: %v", err)
		}
		idle.gets("")
	}, withSQL)
	knownbug.Always(t, "parallel-restore-leaves-partitions-empty", evidence)
}

// The views share only the table that they read. Work takes no time here, so the queries are made slow by a site that lacks the rows.
func TestEightViewsAreRefreshedAtOnce(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		s.connect(s.central).run("CREATE TABLE t (a int, b int, PRIMARY KEY (a, b))")
		s.connect(s.central).run("CREATE FUNCTION scans() RETURNS int LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..25 LOOP PERFORM FROM t WHERE a = i; END LOOP; RETURN 1; END $$")
		var workers [8]*terminal
		for i := range workers {
			workers[i] = s.connect(s.west)
			workers[i].run("CREATE MATERIALIZED VIEW slow%d AS SELECT scans() WITH NO DATA", i)
		}
		s.site(2)[1].kill()
		s.runFor(2 * time.Second)
		for i, worker := range workers {
			worker.send(fmt.Sprint("REFRESH MATERIALIZED VIEW slow", i))
		}
		for _, worker := range workers {
			if err := worker.await().last.err; err != nil {
				worker.gets(pgerr.Overloaded)
				evidence = fmt.Errorf("a refresh was refused: %v", err)
			}
		}
		for i, worker := range workers {
			worker.run("REFRESH MATERIALIZED VIEW slow%d", i) // One at a time, each succeeds.
		}
		s.startAll()
	}, withSQL, twoNodes, secondCopiesAtHome, coarse)
	knownbug.Always(t, "parallel-restore-leaves-materialized-views-unpopulated", evidence)
}
