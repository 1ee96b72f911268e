package replication

import (
	"fmt"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// SnapshotName returns the name by which transactions can ask for the snapshot at which the slot began, or "".
func (s *Slot) SnapshotName() string {
	if !s.Exported {
		return ""
	}
	return fmt.Sprintf("%08X-%08X-1", uint32(s.Origin>>32), uint32(s.Origin))
}

// SnapshotNamed returns the timestamp of a snapshot that a slot of the database has exported. The stores keep it only while some transaction has it.
func SnapshotNamed(tx txn.Tx, database uint32, name string) (at clock.Timestamp, err error) {
	defer fail.Catch(&err)
	for _, s := range Slots(tx) {
		if s.Exported && s.Database == database && s.SnapshotName() == name {
			return s.Origin.passed(), nil
		}
	}
	return 0, pgerr.New(invalidArgument, "invalid snapshot identifier: %q", name)
}
