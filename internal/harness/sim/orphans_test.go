package sim

import (
	"testing"

	"tidewater/internal/base/pgerr"
)

func TestChildDoesNotOutliveItsParentUnderSnapshotIsolation(t *testing.T) {
	withSeats(t, func(_ *stage, east, _, west *terminal) {
		east.run("CREATE TABLE tickets (id int PRIMARY KEY, seat int REFERENCES seats)")
		west.run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO tickets VALUES (1, 2)")
		east.run("DELETE FROM seats WHERE id = 2")
		west.send("COMMIT").gets(pgerr.SerializationFailure)
	})
}
