package store

import (
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

func TestPinsOfALostNodeEnd(t *testing.T) {
	r, last := newRig(t), &cluster.Status{}
	view := &cluster.View{Peers: []cluster.Peer{{Alive: true, Status: &cluster.Status{}}, {Alive: true, Status: last}}}
	write := keys.Write{Key: testKey(1), Value: []byte("v")}
	snapshot := r.commit(2*time.Second, view, write)
	last.Pins = cluster.Pins{{Second: cluster.PinOf(snapshot)}}
	for range 4 {
		r.commit(20*time.Second, view, write)
		r.env.Settle()
	}
	r.expect(testKey(1), snapshot, Answered)

	view.Peers[1].Alive, view.Peers[1].Since = false, r.env.Time
	for range 24 {
		r.commit(time.Hour, view, write)
		r.env.Settle()
	}
	if _, refusal := r.Get(testKey(1), snapshot); refusal != TooOld {
		t.Fatal("a day after its node was lost, the store still keeps its snapshot")
	}
}

type reclaimingEngine struct{ Engine }

func (reclaimingEngine) Reclaiming() bool { return true }

// The first room that comes back ends the shortage, and the rest of the merge waits for these snapshots again and again.
func TestIdleStoreSoonLetsGoOfWhatIsReclaimed(t *testing.T) {
	r, ample := newRig(t), &cluster.View{}
	r.commit(2*time.Second, ample, keys.Write{Key: testKey(1)})
	r.env.Settle()
	r.writer.engine = reclaimingEngine{r.writer.engine}
	old, began := r.open().base, r.env.Time
	for old.refs.Load() > 0 {
		r.commit(100*time.Millisecond, ample)
		r.env.Settle()
	}
	if took := r.env.Time - began; took < minKept || took > 5*time.Second {
		t.Errorf("it has held the replaced rows for %v", took)
	}
}
