package reservation

import (
	"encoding/binary"
	"testing"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
)

// filler has connections of one role take all that they are let have, in requests that are ever smaller.
type filler struct {
	Queue
	rows, tickets uint64
}

func (f *filler) request(role uint64, by Client, count int) *Request {
	return &Request{Client: by, Role: role, Locks: make([]lock.Lock, count)}
}

func (f *filler) fill(role uint64, connections int) {
	for range connections {
		f.tickets++
		greedy, has := Client{Ticket: f.tickets}, 0
		for count := 10_000; count > 0; count /= 10 {
			for r := f.request(role, greedy, count); has+count <= 100_000 && f.HasRoom(r); r = f.request(role, greedy, count) {
				for i := range r.Locks {
					f.rows++
					r.Locks[i].Key = keys.Append(nil, keys.FirstUserTable, binary.BigEndian.AppendUint64(nil, f.rows))
				}
				f.Seize(r, 0)
				has += count
			}
		}
	}
}

func (f *filler) admits(role uint64, count int) bool {
	return f.HasRoom(f.request(role, Client{}, count))
}

func TestThoseWhoFillTheQueueAreRefusedFirst(t *testing.T) {
	const greedy, other = 1, 2
	var f filler
	if f.fill(greedy, 20); f.Locks() > shares[1].queueOver {
		t.Errorf("twenty connections have %d locks", f.Locks())
	}
	if !f.admits(greedy, 5000) || f.admits(greedy, 50_000) {
		t.Error("another must be let lock 5,000 rows, and not 50,000")
	}
	if f.fill(greedy, 500); f.admits(greedy, 100) || !f.admits(greedy, 10) {
		t.Error("after hundreds of connections, their role must be let lock 10 rows, and not 100")
	}
	if !f.admits(other, 10_000) {
		t.Error("another role must be let lock 10,000")
	}
}
