package sim

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
	"tidewater/internal/txn"
)

// overhear passes the messages of some runs to a function, for a fuzzer to start from.
func overhear(listen func(*transport.Envelope)) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(drawShape(random), random)
		w.length = min(w.length, 5*time.Second)
		w.hinder(hindrance{from: w.machines, to: w.machines, only: func(e *transport.Envelope) bool { listen(e); return false }})
		w.play(w.randomStory)
	}
}

// FuzzMessage: any bytes from a peer are refused, or are a message that encodes as it was read.
func FuzzMessage(f *testing.F) {
	seen := map[string]int{}
	overhear(func(e *transport.Envelope) {
		if seen[nameOf(e.Message)]++; seen[nameOf(e.Message)]%500 == 1 {
			f.Add(wire.Append(nil, e))
		}
	})
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second transport.Envelope
		if wire.Decode(data, &first) != nil {
			return
		}
		encoded := wire.Append(nil, &first)
		if err := wire.Decode(encoded, &second); err != nil || !bytes.Equal(encoded, wire.Append(nil, &second)) {
			t.Fatalf("%s does not survive being relayed: %v", show(first.Message), err)
		}
		var inner []byte
		switch m := first.Message.(type) {
		case *commitlog.Feed:
			inner = m.Commits
		case *commitlog.History:
			inner = m.Commits
		}
		commits, err := commitlog.DecodeCommits(nil, inner)
		for i := 0; err == nil && i < len(commits); i++ {
			for _, w := range commits[i].Writes {
				if len(w.Key) < keys.HeaderLen || w.Op.String() == "" {
					t.Fatalf("a commit has the write %+v", w)
				}
			}
		}
	})
}

// FuzzStream: whatever a gateway and another adjudicator write to their streams, an adjudicator
// neither panics nor hangs, and logs only well-formed entries.
func FuzzStream(f *testing.F) {
	var requests []byte
	count := 0
	overhear(func(e *transport.Envelope) {
		if p, ok := e.Message.(*transport.Packet); !ok || len(p.Data) == 0 || e.Part != actor.Adjudicator {
		} else if p.From == actor.Gateway {
			requests = p.Data
		} else if count++; count%40 == 0 {
			f.Add(requests, p.Data)
		}
	})
	self, peer := cluster.Process{Node: "a", Boot: 1}, cluster.Process{Node: "b", Boot: 2}
	half := keys.Set{keys.All[0], keys.All[1]}
	epoch := &cluster.Epoch{Number: 1, Logs: []cluster.Log{
		{Buckets: half, Voters: []cluster.Process{self, peer}},
		{Buckets: keys.All.Without(half), Voters: []cluster.Process{peer, self}},
	}}
	f.Fuzz(func(t *testing.T, fromGateway, fromPeer []byte) {
		env, board := actortest.NewEnv(t), cluster.NewBoard(self, clock.System())
		board.View.Store(&cluster.View{Epoch: epoch, Peers: []cluster.Peer{{Process: self, Status: &cluster.Status{}}}})
		run := txn.NewRunner(func(tx txn.Tx, program, _ []byte) ([]byte, bool, error) {
			key := rowKey(cardTable, uint8(len(program)))
			value, _ := tx.Get(key, txn.Plain)
			_ = tx.Scan(keys.Span{Table: entryTable, Start: value}, txn.ScanOptions{}, func(keys.Key, []byte) (bool, error) { return true, nil })
			return nil, true, tx.Write(keys.Update, key, program)
		})
		core := adjudicator.New(env, board, adjudicator.Reruns{Run: run, ApplyDelta: applyDelta, Compile: compileCounted})
		core.Handle(self, epoch)
		for seq := range uint64(2) {
			core.Handle(peer, &transport.Packet{Epoch: 1, From: actor.Gateway, To: self.Boot, Seq: seq, Data: fromGateway})
			core.Handle(peer, &transport.Packet{Epoch: 1, From: actor.Adjudicator, To: self.Boot, Seq: seq, Data: fromPeer})
			core.Flush()
			env.Time += 10 * time.Second
		}
		for _, out := range env.Take() {
			if entry, ok := out.(*commitlog.Append); ok {
				if _, err := commitlog.DecodeCommits(nil, entry.Entry.Commits()); err != nil {
					t.Fatalf("the adjudicator logged %x: %v", entry.Entry, err)
				}
			}
		}
	})
}
