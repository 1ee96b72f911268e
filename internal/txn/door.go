package txn

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/cluster"
	"tidewater/internal/pgerr"
)

// These bound what waits for adjudicators and logs, whatever the shares say.
const (
	maxInFlight      = 50_000
	maxInFlightBytes = 512 << 20
)

// door is admission control: it turns work away before anything has been spent on it.
//
// Each node's valve (see package node) says what share of requests the node has the time for.
// A gateway admits the least share among the nodes that its requests need: those of its own site, and
// the adjudicators. So an overloaded adjudicator thins every site's traffic alike, and an overloaded
// site only its own.
type door struct {
	// own is this node's share of the moment, and others what the others' shares allow.
	own, others atomic.Uint32
	// credit grows by share with each request, and one is admitted each time it passes a thousand.
	credit                  atomic.Uint64
	inFlight, inFlightBytes atomic.Int64
	// floor is what the links make a request wait. The others are those of Traffic.
	floor, offered, refusals, repeats, begun, answered, waiting, excess, queueElsewhere atomic.Int64

	// refused has the digests of some of the last requests refused, and is made for the first.
	refused atomic.Pointer[[rememberedRefusals]atomic.Uint32]
	// held belongs to the core.
	held []*refusalCall
}

// Refusing takes time too, so a refusal is held back if it is likely to be followed by many more.
const (
	// A request that has been refused before waits longestPause. Clients that tried again at once would
	// use up the time that is needed to work off their backlog.
	longestPause       = 500 * time.Millisecond
	rememberedRefusals = 1 << 20
	// Others wait the longer the further the share is below flood, as when clients send on without a pause.
	flood = cluster.AdmitAll / 4
)

type refusalCall struct {
	parker Parker
	until  time.Duration
}

// Traffic is what a gateway's door has seen in some time.
type Traffic struct {
	// Offered counts all who came. Of those let in, Begun began an interactive transaction.
	Offered, Begun int64
	// Refused counts those turned away, and Repeated those of them that had been before.
	Refused, Repeated int64
	// Answered counts the one-message transactions that ended. Excess is how much longer they waited
	// than the links explain, in all.
	Answered int64
	Excess   time.Duration
	// Waiting is how many have yet to end.
	Waiting int64
	// QueueElsewhere is the longest standing queue at a node that the gateway needs.
	QueueElsewhere time.Duration
}

// maxExcess caps a request's part in the mean, so that a few that are slow by nature do not sway it.
const maxExcess = 300 * time.Millisecond

func (d *door) noteWait(wait time.Duration) {
	d.excess.Add(int64(min(wait-time.Duration(d.floor.Load()), maxExcess)))
	d.answered.Add(1)
	d.waiting.Add(-1)
}

// TakeTraffic returns the traffic since the last call.
func (g *Gateway) TakeTraffic() Traffic {
	d := &g.door
	return Traffic{
		Offered: d.offered.Swap(0), Begun: d.begun.Swap(0), Answered: d.answered.Swap(0), Waiting: d.waiting.Load(),
		Refused: d.refusals.Swap(0), Repeated: d.repeats.Swap(0),
		Excess: time.Duration(d.excess.Swap(0)), QueueElsewhere: time.Duration(d.queueElsewhere.Load()),
	}
}

// Admit sets the share of requests, in thousandths, that this node has the time for at the moment.
func (g *Gateway) Admit(share uint32) { g.door.own.Store(share) }

func (d *door) review(view *cluster.View) {
	site, needed, least := view.Self().Site, uint32(cluster.AdmitAll), uint32(cluster.AdmitAll)
	var floor, queue time.Duration
	for i := range view.Peers {
		peer := &view.Peers[i]
		if !peer.Alive {
			continue
		}
		least = min(least, uint32(peer.Status.Admit))
		if peer.Site == site {
			needed, queue = min(needed, uint32(peer.Status.Admit)), max(queue, peer.Status.Queue)
		} else if floor == 0 {
			floor = peer.RTT // The nearest come first.
		}
	}
	for i := range view.Epoch.Logs {
		if peer := view.Peer(view.Epoch.Logs[i].Adjudicator().Node); peer.Alive {
			needed, floor, queue = min(needed, uint32(peer.Status.Admit)), max(floor, peer.RTT), max(queue, peer.Status.Queue)
		}
	}
	// Every site stores what any site commits, so those that are short of time refuse alike. The
	// square lets a site be drawn into another's shortage only as far as it has one of its own.
	d.others.Store(max(least, needed*needed/cluster.AdmitAll))
	d.floor.Store(int64(floor))
	d.queueElsewhere.Store(int64(queue))
}

func (g *Gateway) admit() error {
	d := &g.door
	full := d.inFlight.Load() >= maxInFlight || d.inFlightBytes.Load() >= maxInFlightBytes
	share := uint64(d.share())
	d.offered.Add(1)
	if !full && (share >= cluster.AdmitAll || d.credit.Add(share)%cluster.AdmitAll < share) {
		return nil
	}
	if g.trouble(true) != "" {
		return g.unavailable("serve")
	}
	g.Counters.Refused.Add(1)
	return ErrRefused
}

// pause notes a refusal, and returns for how long to hold it back.
func (d *door) pause(digest uint64) time.Duration {
	d.refusals.Add(1)
	if d.refused.Load() == nil {
		d.refused.CompareAndSwap(nil, new([rememberedRefusals]atomic.Uint32))
	}
	if tag := uint32(digest >> 32); tag != 0 && d.refused.Load()[digest%rememberedRefusals].Swap(tag) == tag {
		d.repeats.Add(1)
		return longestPause
	}
	return longestPause * time.Duration(flood-min(d.share(), flood)) / flood
}

// release ends the refusals that have been held long enough.
func (d *door) release(now time.Duration) {
	d.held = slices.DeleteFunc(d.held, func(call *refusalCall) bool {
		due := call.until <= now
		if due {
			call.parker.Unpark()
		}
		return due
	})
}

func (d *door) share() uint32 { return min(d.own.Load(), d.others.Load()) }

// ErrRefused is the door's answer to a request of which nothing has been kept or sent. It is made once,
// since refusing must cost next to nothing.
var ErrRefused = &pgerr.Error{
	Code:    pgerr.Overloaded,
	Message: "the cluster is overloaded, and has refused this request without starting it",
	Hint:    "Try again after a pause. The metric tidewater_admitted_share says how much each node admits.",
}
