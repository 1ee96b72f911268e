package verify

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
)

// A node is asked maxAsks times, askEvery apart, before it counts as out of reach.
const askEvery, maxAsks = 2 * time.Second, 5

// call is a request that some nodes have yet to answer.
type call struct {
	id      uint64
	part    actor.Part
	request wire.Value
	awaited []cluster.NodeID
	answers []answer
	asks    int
	due     time.Duration
	done    func([]answer)
}

// answer has one of the two replies.
type answer struct {
	from   cluster.Process
	sums   *sumReply
	memory *MemoryChecked
}

func (v *Verifier) answered(id uint64, a answer) {
	for _, c := range v.calls {
		if i := slices.Index(c.awaited, a.from.Node); c.id == id && i >= 0 {
			c.awaited, c.answers = slices.Delete(c.awaited, i, i+1), append(c.answers, a)
		}
	}
}

// tendCalls sends the requests that are due, and ends the calls for which no more answers can be expected.
func (v *Verifier) tendCalls(view *cluster.View, now time.Duration) {
	for i := 0; i < len(v.calls); {
		c := v.calls[i]
		c.awaited = slices.DeleteFunc(c.awaited, func(node cluster.NodeID) bool { return !view.Peer(node).Alive })
		if len(c.awaited) == 0 || now >= c.due && c.asks == maxAsks {
			v.calls = slices.Delete(v.calls, i, i+1)
			c.done(c.answers)
			continue
		}
		if i++; now >= c.due {
			c.asks, c.due = c.asks+1, now+askEvery
			for _, node := range c.awaited {
				v.env.Send(node, c.part, c.request)
			}
		}
	}
}

// sum answers a request from this node's store. Any goroutine may call it.
func (v *Verifier) sum(m *sumRequest, unproven keys.Set) *sumReply {
	const digestedAtOnce = 2 << 10
	reply, digest := &sumReply{id: m.id, unproven: unproven}, xxhash.New()
	var copies recent.Arena
	var buf []byte
	add := func() {
		_, _ = digest.Write(buf) // It never fails.
		buf = buf[:0]
	}
	reply.end, reply.refusal = v.store.Visit(m.rows, m.at, min(max(m.budget, 1), Usual.PageBytes), func(key keys.Key, version clock.Timestamp, value []byte) {
		if key.Table() == keys.NameTable && version <= m.namesAfter {
			return
		}
		sum := SumOf(value)
		if reply.count++; m.list {
			reply.entries = append(reply.entries, Entry{copies.Copy(key), sum})
		}
		buf = append(binary.AppendUvarint(buf, uint64(len(key))), key...)
		if buf = binary.LittleEndian.AppendUint64(buf, uint64(sum)); len(buf) >= digestedAtOnce {
			add()
		}
	})
	add()
	reply.digest = digest.Sum64()
	return reply
}
