package sim

import (
	"fmt"
	"testing"
)

// Work takes no time here, so commits that arrive together are stamped as closely as they may be.
func TestChangesOfCloseLargeCommitsHavePositionsOfTheirOwn(t *testing.T) {
	t.Parallel()
	const writers, rows = 6, 300
	for _, way := range []struct {
		placement   func(*shape)
		wholeWrites int
	}{{coarse, 1 << 20}, {coarse, 0}, {spread, 1 << 20}} {
		script(t, func(s *stage) {
			reader := s.connect(s.east)
			reader.run("CREATE TABLE loads (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE loads")
			reader.run("SELECT slot_name FROM pg_create_logical_replication_slot('s', 'pgoutput')")
			var all [writers]*terminal
			for i := range all {
				all[i] = s.connect(s.east)
			}
			s.east.process.cores.Gateway.Sizes.WholeWrites = way.wholeWrites
			for i, w := range all {
				w.run("BEGIN; INSERT INTO loads SELECT %d + g FROM generate_series(1, %d) g", i*rows, rows)
			}
			for _, w := range all {
				w.send("COMMIT")
			}
			for _, w := range all {
				w.gets("")
			}
			got := reader.aside(`SELECT count(DISTINCT lsn) FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
				WHERE get_byte(data, 0) IN (ascii('I'), ascii('C'))`).value()
			s.expect(got == fmt.Sprint(writers*(rows+1)), "each change and each commit has a position, but there are %s", got)
			s.expect(s.piecesAccepted() > 0 == (way.wholeWrites == 0), "the commits are in pieces only if they are meant to be")
		}, withSQL, way.placement)
	}
}
