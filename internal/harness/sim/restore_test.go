package sim

import (
	"fmt"
	"testing"
	"time"
)

// The views share only the table that they read. Work takes no time here, so the queries are made slow by a site that lacks the rows.
func TestEightViewsAreRefreshedAtOnce(t *testing.T) {
	t.Parallel()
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
			worker.gets("")
		}
		s.startAll()
	}, withSQL, twoNodes, secondCopiesAtHome, coarse)
}
