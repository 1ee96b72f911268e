package txn

import (
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn/spill"
)

// A load within the limits must not fail for its journal, nor a deletion on a full disk.
func TestJournalOfALargeCommitCountsTowardsNoLimit(t *testing.T) {
	s := newTestGateway(t).newSession()
	s.attempt.reset(s)
	s.beginOverflow()
	s.log = spill.New(spill.InMemory, 256<<10)
	s.writeBytes, s.spilled = MaxWriteBytes, MaxWrites
	pack := make([]byte, 64<<10)
	const packs = 512
	for n := range packs {
		for part := range keys.OldParts(keys.JournalID(1).Row(n), pack, keys.JournalPartBytes) {
			if err := s.Write(keys.Delete, part, nil); err != nil {
				t.Fatal(err)
			}
		}
	}
	if size := packs * len(pack); s.log.Memory() > size/16 || s.tombstones() != 0 || s.journalBytes < int64(size) {
		t.Errorf("a journal of %d bytes takes %d of memory, %d of tombstones and %d of pieces", size, s.log.Memory(), s.tombstones(), s.journalBytes)
	}
}
