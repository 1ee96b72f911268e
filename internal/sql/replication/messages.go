package replication

import (
	"iter"
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/plan"
)

// keptMessageBytes bounds what Decode keeps. Each message counts for messageOverhead more than its data.
const keptMessageBytes, messageOverhead = 16 << 20, 48

// Decode is for the functions that read a slot. It takes the commits before end, until they have made so many messages, and moves
// Position at once. A commit may have more messages than fit in memory, so if those are many they are made again as they are wanted.
func (d *Decoder) Decode(f *exec.Frame, s *plan.Schema, end LSN, most int64) iter.Seq[Message] {
	var kept []Message
	from, size := d.Position, 0
	d.encoder.emit = func(m Message) {
		if most, size = most-1, size+messageOverhead+len(m.Data); size <= keptMessageBytes {
			f.Retain(messageOverhead + len(m.Data))
			kept = append(kept, m.clone())
		}
	}
	for d.Step(f.Run, s, func(commit LSN) bool { return commit < end && most > 0 }) {
	}
	if size <= keptMessageBytes {
		return slices.Values(kept)
	}
	return func(yield func(Message) bool) {
		out := yielder{frame: f, yield: yield}
		again := NewDecoder(d.slot, d.encoder.Options, d.encoder.zone, out.emit)
		again.Position, again.encoder.hold = from, out.hold
		for again.Step(f.Run, s, func(commit LSN) bool { return commit < d.Position && !out.hasEnough }) {
		}
	}
}

func (m Message) clone() Message { return Message{m.LSN, m.XID, slices.Clone(m.Data)} }

// yielder passes messages to a query, whose client may be slow. So like a Stream it holds back those of a large row.
type yielder struct {
	frame                *exec.Frame
	yield                func(Message) bool
	held                 []Message
	isHolding, hasEnough bool
}

// emit also passes on what was held. There is always another message after a row's, that of its commit.
func (y *yielder) emit(m Message) {
	if y.isHolding {
		y.frame.Retain(len(m.Data))
		y.held = append(y.held, m.clone())
		return
	}
	for _, earlier := range y.held {
		y.frame.Retain(-len(earlier.Data))
		y.pass(earlier)
	}
	y.held = nil
	y.pass(m)
}

func (y *yielder) pass(m Message) { y.hasEnough = y.hasEnough || !y.yield(m) }

func (y *yielder) hold() (release func()) {
	y.isHolding = true
	return func() { y.isHolding = false }
}
