package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// pair is a store that has every bucket, and one whose buckets come and go and are copied from it. Both
// are on the real Engine, with its cache, filters and merges, which the simulator replaces.
type pair struct {
	source, subject *rig
	copier          *Copier
	board           *cluster.Board
	// log has the commits, for the subject to replay after a power loss.
	log []modelCommit
	// table is the live one. Those before it have been dropped.
	table keys.Table
}

type modelCommit struct {
	at     clock.Timestamp
	writes []keys.Write
}

const modelKeys = 200

func modelKey(table keys.Table, n int) keys.Key {
	return append(keys.Append(nil, table, []byte{byte(n % 25)}), byte(n))
}

func newPair(t *testing.T, seed uint64) *pair {
	p := &pair{source: newRig(t), subject: newRig(t), table: testTable, board: cluster.NewBoard(cluster.Process{Node: "subject"}, nil)}
	p.subject.random, p.subject.states = rand.New(rand.NewPCG(seed, 0)), p.source.states
	p.copier = NewCopier(p.subject.env, p.board, p.subject.Store)
	return p
}

func (p *pair) commit(after time.Duration, writes ...keys.Write) {
	c := modelCommit{p.source.commit(after, &cluster.View{}, writes...), writes}
	for _, w := range writes {
		if table, ok := w.Key.DroppedTable(); ok {
			maps.DeleteFunc(p.source.states[c.at], func(_ string, row recent.Row) bool { return row.Key.Table() == table })
		}
	}
	p.log = append(p.log, c)
	p.subject.env.Time += after
}

// follow has the subject apply all commits but the last few.
func (p *pair) follow(lag int) {
	for _, c := range p.log[:max(len(p.log)-lag, 0)] {
		if c.at > p.subject.Frontier() {
			p.subject.Advance(c.at, func(apply func(clock.Timestamp, []keys.Write)) { apply(c.at, c.writes) })
		}
	}
	p.subject.Tend(&cluster.View{})
}

// exchange carries one round of requests for chunks, and the replies.
func (p *pair) exchange() {
	p.board.View.Store(&cluster.View{Epoch: new(cluster.Epoch), Peers: []cluster.Peer{
		{Process: cluster.Process{Node: "source"}, Alive: true, Status: &cluster.Status{Store: p.source.Status()}},
	}})
	p.copier.Flush()
	for _, m := range p.subject.env.Take() {
		p.source.serveCopy("subject", m.(*copyRequest))
	}
	p.source.env.Settle()
	for _, m := range p.source.env.Take() {
		p.copier.Handle(m)
	}
}

func (p *pair) step() {
	s, random := p.subject, p.subject.random
	var writes []keys.Write
	for range 1 + random.IntN(20) {
		value := [][]byte{nil, {}, fmt.Append(nil, len(p.log)), bytes.Repeat([]byte{byte(len(p.log))}, random.IntN(4<<10))}[random.IntN(4)]
		w := keys.Write{Key: modelKey(p.table, random.IntN(modelKeys)), Value: value}
		if !slices.ContainsFunc(writes, func(other keys.Write) bool { return bytes.Equal(other.Key, w.Key) }) {
			writes = append(writes, w)
		}
	}
	switch n := random.IntN(100); {
	case n < 2:
		writes = []keys.Write{{Key: keys.Dropped(p.table), Value: []byte{}}}
		p.table++
	case n < 8:
		held := keys.All
		for range random.IntN(6) {
			held.Remove(modelKey(p.table, random.IntN(modelKeys)).Bucket())
		}
		s.Hold(held)
	case n < 20:
		s.FlushSoon()
	case n < 22:
		s.env.Settle()
		s.boot(s.fs.CrashClone(vfs.CrashCloneCfg{}))
		p.copier = NewCopier(s.env, p.board, s.Store)
	}
	p.commit(300*time.Millisecond, writes...)
	p.follow(random.IntN(4))
	if p.exchange(); random.IntN(3) > 0 {
		s.env.Settle()
	}
}

// read compares the subject's answers at a recent timestamp with the record, and counts them. It reads
// keys of a dropped table too, as a gateway may, where anything is allowed that spoils no other read.
func (p *pair) read(t *testing.T, random *rand.Rand, log []modelCommit, state map[string]recent.Row) (answers int) {
	at, table := log[len(log)-1].at, testTable
	for _, c := range log {
		if dropped, ok := c.writes[0].Key.DroppedTable(); ok {
			table = dropped + 1
		}
	}
	same := func(a, b recent.Row) bool {
		return a.Version == b.Version && bytes.Equal(a.Value, b.Value) && (a.Value == nil) == (b.Value == nil)
	}
	for range 60 {
		n := random.IntN(modelKeys)
		p.subject.Get(modelKey(table-1, n), at)
		key := modelKey(table, n)
		if row, refusal := p.subject.Get(key, at); refusal != Answered {
			continue
		} else if answers++; !same(row, state[string(key)]) {
			t.Errorf("%x at %d has version %d, want %d", key, at, row.Version, state[string(key)].Version)
		}
	}
	q := Scan{Span: keys.Span{Table: table}, Reverse: random.IntN(2) == 0, Limit: modelKeys}
	for range 3 {
		q.Buckets.Add(modelKey(table, random.IntN(modelKeys)).Bucket())
	}
	want := q.Sort(slices.DeleteFunc(slices.Collect(maps.Values(state)), func(row recent.Row) bool {
		return row.Key.Table() != table || !q.Buckets.Has(row.Key.Bucket()) || row.Value == nil
	}))
	if page, refusal := p.subject.Scan(&q, at); refusal == Answered && (page.More || !slices.EqualFunc(page.Rows, want, same)) {
		t.Errorf("a scan at %d gives %d rows that are not the %d wanted", at, len(page.Rows), len(want))
	}
	return answers
}

func TestReadsAreExactWhileBucketsMoveAndTablesGo(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p, answers := newPair(t, seed), make([]int, 3)
			const steps = 300
			for i := 0; i < steps && !t.Failed(); i++ {
				p.step()
				// Readers race each other, and the writing of layers.
				var readers sync.WaitGroup
				for r := range answers {
					random := rand.New(rand.NewPCG(seed, uint64(i*len(answers)+r)))
					log := p.log[:max(len(p.log)-2-random.IntN(8), 1)]
					state := p.source.states[log[len(log)-1].at]
					readers.Go(func() { answers[r] += p.read(t, random, log, state) })
				}
				if i%2 == 0 {
					p.subject.env.Settle()
				}
				readers.Wait()
			}
			if answers[0] < steps*60/2 {
				t.Errorf("only %d reads of %d were answered", answers[0], steps*60)
			}
		})
	}
}

func TestNamesAreKeptForADayAlsoInACopy(t *testing.T) {
	const day = 24 * time.Hour
	p, name := newPair(t, 0), keys.Append(nil, keys.NameTable, []byte("n"))
	pass := func(d time.Duration) {
		for range 4 {
			p.commit(d / 4)
			p.follow(0)
			p.exchange()
			for _, r := range []*rig{p.source, p.subject} {
				r.KeepNames(config.Defaults().NameAge)
				r.FlushSoon()
				r.env.Settle()
			}
		}
	}
	pass(time.Second)
	var only keys.Set
	only.Add(name.Bucket())
	p.subject.Hold(keys.Set{})
	p.commit(time.Second, keys.Write{Key: name, Value: []byte{1}})
	pass(day / 2)
	p.subject.Hold(only)
	pass(day/2 - time.Second)
	expect := func(atSource, inCopy bool) {
		t.Helper()
		for r, kept := range map[*rig]bool{p.source: atSource, p.subject: inCopy} {
			if row := r.expect(name, r.Frontier(), Answered); (row.Value != nil) != kept {
				t.Errorf("after %v the name is %v", r.Frontier().Sub(p.log[4].at), row)
			}
		}
	}
	expect(true, true)
	pass(day / 2)
	expect(false, true)
	pass(day)
	expect(false, false)
}

// A chunk is on its way while one of its rows is deleted, and the time leaps past the life of the tombstone.
func TestOldChunkBringsNoRowBack(t *testing.T) {
	p, key := newPair(t, 0), modelKey(testTable, 1)
	pass := func(d time.Duration, writes ...keys.Write) {
		p.commit(d, writes...)
		p.follow(0)
		p.subject.FlushSoon()
		p.subject.env.Settle()
	}
	var bucket keys.Set
	bucket.Add(key.Bucket())
	p.subject.Hold(keys.Set{})
	pass(time.Second, keys.Write{Key: key, Value: []byte{1}})
	p.subject.Hold(bucket)
	p.board.View.Store(&cluster.View{Epoch: new(cluster.Epoch), Peers: []cluster.Peer{
		{Process: cluster.Process{Node: "source"}, Alive: true, Status: &cluster.Status{Store: p.source.Status()}},
	}})
	p.copier.Flush()
	p.source.serveCopy("subject", p.subject.env.Take()[0].(*copyRequest))
	p.source.env.Settle()
	chunk := p.source.env.Take()[0]

	pass(time.Second, keys.Write{Key: key})
	pass(time.Hour)
	p.copier.Handle(chunk)
	for range 4 {
		pass(time.Second)
		p.exchange()
	}
	if row := p.subject.expect(key, p.subject.Frontier(), Answered); row.Value != nil {
		t.Errorf("the deleted row is back: %v", row)
	}
}
