package sim

import (
	"fmt"
	"testing"

	"tidewater/internal/base/pgerr"
)

func TestInsertedRowHasOneHolderAtAnySize(t *testing.T) {
	for _, wholeWrites := range []int{0, 1000} {
		t.Run(fmt.Sprint(wholeWrites), func(t *testing.T) {
			withSeats(t, func(s *stage, east, _, west *terminal) {
				s.east.process.cores.Gateway.Sizes.WholeWrites = wholeWrites
				east.run("BEGIN; INSERT INTO seats VALUES (7, 0), (8, 0), (9, 0)")
				east.run(lockSeat, 9, "UPDATE")
				west.run("SET lock_timeout = '1s'")
				west.run("BEGIN; INSERT INTO seats VALUES (9, 0)")
				west.send(fmt.Sprintf(lockSeat, 9, "UPDATE")).gets(pgerr.LockNotAvailable)
				west.run("ROLLBACK")
				east.run("COMMIT")
			})
		})
	}
}
