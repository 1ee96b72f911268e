package sim

import (
	"testing"

	"tidewater/internal/base/pgerr"
)

func TestCursorKeepsItsSnapshotOrItsLockFails(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		const declare = "BEGIN; DECLARE c CURSOR FOR SELECT n FROM seats WHERE id = 2"
		east.does(declare)
		west.run("UPDATE seats SET n = 1 WHERE id > 1")
		east.does(lockSeat, 1, "UPDATE")
		s.expect(east.does("FETCH c") == "0", "the cursor has its row as declared")
		east.does("ROLLBACK")

		east.does(declare)
		west.run("BEGIN; "+lockSeat, 1, "UPDATE")
		west.run("UPDATE seats SET n = 2 WHERE id > 1; COMMIT")
		s.expect(east.tries(lockSeat, 1, "UPDATE") == pgerr.SerializationFailure, "the snapshot cannot follow the row's last holder")
		east.does("ROLLBACK")

		for closes, want := range []pgerr.Code{pgerr.SerializationFailure, ""} {
			reader := s.connect(s.east)
			if reader.does(declare); closes == 1 {
				reader.does("CLOSE c")
			}
			west.run("UPDATE seats SET n = n + 1")
			s.expect(reader.tries(lockSeat, 1, "UPDATE") == want, "the lock of a changed row gets %q", want)
			reader.does("ROLLBACK")
		}
	})
}
