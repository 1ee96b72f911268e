package reservation

import (
	"encoding/binary"
	"testing"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
)

// Connections take all that they are let have, in requests that are ever smaller.
func TestThoseWhoFillTheQueueAreRefusedFirst(t *testing.T) {
	var q Queue
	rows, tickets := uint64(0), uint64(0)
	take := func(by Client, count int) {
		r := &Request{Client: by, Locks: make([]lock.Lock, count)}
		for i := range r.Locks {
			rows++
			r.Locks[i].Key = keys.Append(nil, keys.FirstUserTable, binary.BigEndian.AppendUint64(nil, rows))
		}
		q.Seize(r, 0)
	}
	for range 20 {
		tickets++
		greedy, has := Client{Ticket: tickets}, 0
		for count := 10_000; count > 0; count /= 10 {
			for ; has+count <= 100_000 && q.HasRoom(greedy, count); has += count {
				take(greedy, count)
			}
		}
	}
	if q.Locks() > shares[1].queueOver {
		t.Errorf("twenty connections have %d locks", q.Locks())
	}
	if modest := (Client{Ticket: tickets + 1}); !q.HasRoom(modest, 5000) || q.HasRoom(modest, 50_000) {
		t.Error("another must be let lock 5,000 rows, and not 50,000")
	}
}
