package replication

import (
	"time"

	"tidewater/internal/base/governor"
	"tidewater/internal/sql/changefeed"
	"tidewater/internal/sql/fail"
)

const (
	// largeRowMemory bounds the large rows that a node's decoders have at once.
	largeRowMemory = 512 << 20
	// maxClaim lets a row through that would need more, since its slot could otherwise never pass it. Two such do not fit together.
	maxClaim = largeRowMemory * 3 / 4
	// rowCopies counts a row's values, its message, and the message as it is sent.
	rowCopies = 3
	// A decoder asks for room each roomPoll, and gives up after roomWait.
	roomPoll, roomWait = 20 * time.Millisecond, 8 * time.Second
)

var largeRows = governor.NewBudget(largeRowMemory, "large rows on their way to subscribers")

// decodedSize is about that of a change's values, which a few stored bytes can make very large.
func decodedSize(c *changefeed.Change) int {
	return len(c.Value) + c.Table.Codec.Padding(c.Value) + len(c.Old) + c.Table.Codec.Padding(c.Old)
}

// claimRoom comes before a large row of r is decoded. It waits, since every subscriber comes to the same row at the same
// moment. release drops the row, and only then sends its messages.
func (e *encoder) claimRoom(r *relation, size int) (release func()) {
	role, claim := e.run.User, min(rowCopies*size, maxClaim)
	for began := time.Now(); ; time.Sleep(roomPoll) {
		err := largeRows.Take(role, claim)
		if err == nil {
			break
		} else if time.Since(began) > roomWait {
			fail.Raise(err)
		}
		e.run.Task.Pause()
		if e.run.Interrupt(); e.progress != nil {
			e.progress()
		}
	}
	send := func() {}
	if e.hold != nil {
		send = e.hold()
	}
	return func() {
		clear(r.row)
		clear(r.oldRow)
		e.buf = nil
		largeRows.Return(role, claim)
		send()
	}
}
