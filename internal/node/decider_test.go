package node

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/actor"
	"tidewater/internal/adjudicator"
	"tidewater/internal/cluster"
	"tidewater/internal/commitlog"
	"tidewater/internal/keys"
	"tidewater/internal/wire"
	"tidewater/internal/workload"
)

// decider is an adjudicator that has a node's threads, and the entries that it has made.
type decider struct {
	*bench
	*adjudicator.Adjudicator
	threads *loop
	entries []commitlog.Entry
}

func (r *traffic) newDecider(t testing.TB, runners int) *decider {
	d := &decider{bench: newBench(t, r.epoch.Logs[0].Adjudicator(), r.epoch)}
	m := newMachinery(d.board, d, d.Logger(), d.Crash)
	t.Cleanup(m.stop)
	again := reruns(r.sql, runners)
	if r.amend != nil {
		again.Amend = r.amend
	}
	d.threads, d.Adjudicator = m.loops[actor.Adjudicator], adjudicator.New(d, d.board, again)
	d.Handle(d.board.Self, r.epoch)
	return d
}

func (d *decider) Parallel(n int, work func(int)) { d.threads.Parallel(n, work) }

func (d *decider) Post(_ actor.Part, event any) {
	d.entries = append(d.entries, event.(*commitlog.Append).Entry)
}

// turn lets the time of some packets pass, and has them decided.
func (d *decider) turn(packets []mail) {
	d.Time += time.Duration(len(packets)) * tick
	for _, m := range packets {
		d.Handle(m.from, m.message)
	}
	d.Flush()
	d.Take()
}

// play gives the decider all the traffic, in turns that each have a period's worth.
func (d *decider) play(t testing.TB, r *traffic, period time.Duration) {
	for packets := range slices.Chunk(r.packets, int(period/tick)) {
		d.turn(packets)
	}
	if commits := d.Counters.Commits.Load(); commits < uint64(r.requests)*999/1000 {
		t.Fatalf("only %d of %d requests committed", commits, r.requests)
	}
}

func TestThreadsDoNotChangeWhatIsDecided(t *testing.T) {
	r := record(t, guardedSchema, 20_000, 200_000, 150*time.Millisecond)
	alone, helped := r.newDecider(t, 1), r.newDecider(t, 4)
	alone.play(t, r, 2*time.Millisecond)
	helped.play(t, r, 2*time.Millisecond)
	if !slices.EqualFunc(alone.entries, helped.entries, func(a, b commitlog.Entry) bool { return bytes.Equal(a, b) }) {
		t.Error("the logs differ")
	}
	if reruns, rehearsed := helped.Counters.Reruns.Load(), helped.Counters.Rehearsed.Load(); rehearsed < reruns/2 || rehearsed == reruns {
		t.Errorf("%d of %d reruns came from a rehearsal, where most should and some cannot", rehearsed, reruns)
	}
}

func TestAmendingDoesNotChangeWhatIsWritten(t *testing.T) {
	r := record(t, workload.Schema, 20_000, 200_000, 150*time.Millisecond)
	amending := r.newDecider(t, 1)
	r.amend = func(_, _, _, _, _ []byte) ([]byte, bool) { return nil, false }
	rerunning := r.newDecider(t, 1)
	var logs [2][]commitlog.Commit
	for i, d := range []*decider{amending, rerunning} {
		d.play(t, r, time.Millisecond)
		for _, entry := range d.entries {
			logs[i] = append(logs[i], commitsOf(t, entry)...)
		}
	}
	if !slices.EqualFunc(logs[0], logs[1], func(a, b commitlog.Commit) bool { return reflect.DeepEqual(a.Writes, b.Writes) }) {
		t.Error("the logs differ")
	}
	if amended := amending.Counters.Amended.Load(); amended < uint64(r.requests)/3 {
		t.Errorf("only %d of %d requests were amended", amended, r.requests)
	}
}

// BenchmarkAdjudicatorsMachine times the two cores that every commit passes through. Its figures are
// for one request. core-ns is the time that the core is taken, and so its inverse the ceiling.
func BenchmarkAdjudicatorsMachine(b *testing.B) {
	b.Run("peak", func(b *testing.B) {
		r := record(b, workload.Schema, 1_000_000, 400_000, 1500*time.Millisecond)
		r.timeTurns(b, 4)
		for _, nodes := range []int{4, 8} {
			b.Run(fmt.Sprintf("log/nodes=%d", nodes), func(b *testing.B) { r.timeLogging(b, nodes) })
		}
	})
	b.Run("guarded", func(b *testing.B) {
		r := record(b, guardedSchema, 1_000_000, 400_000, 1500*time.Millisecond)
		r.timeTurns(b, 1)
		r.timeTurns(b, 4)
	})
}

func (r *traffic) timeTurns(b *testing.B, runners int) {
	for _, period := range []time.Duration{250 * time.Microsecond, time.Millisecond, 4 * time.Millisecond} {
		b.Run(fmt.Sprintf("threads=%d/turn=%v", runners, period), func(b *testing.B) { r.timeDeciding(b, runners, period) })
	}
}

func (r *traffic) timeDeciding(b *testing.B, runners int, period time.Duration) {
	var d *decider
	start := cpuTime()
	for b.Loop() {
		d = r.newDecider(b, runners)
		d.play(b, r, period)
	}
	in, out := 0, 0
	for _, m := range r.packets {
		in += len(wire.Append(nil, m.message.(wire.Value)))
	}
	for _, entry := range d.entries {
		out += len(entry)
	}
	r.report(b, "core-ns", int(b.Elapsed())/b.N)
	r.report(b, "cpu-ns", int(cpuTime()-start)/b.N)
	r.report(b, "in-B", in)
	r.report(b, "logged-B", out)
	r.report(b, "reruns", int(d.Counters.Reruns.Load()))
	r.report(b, "amended", int(d.Counters.Amended.Load()))
	r.report(b, "rehearsed", int(d.Counters.Rehearsed.Load()))
}

// voter is a commit log's core, with what it has cost.
type voter struct {
	*bench
	*commitlog.Logs
	peers        map[cluster.NodeID]*voter
	inbox        []mail
	busy         time.Duration
	fed, shipped int
}

func (v *voter) Send(to cluster.NodeID, part actor.Part, message wire.Value) {
	switch size := len(wire.Append(nil, message)); {
	case part == actor.CommitLog:
		v.shipped += size
		v.peers[to].inbox = append(v.peers[to].inbox, mail{v.board.Self, message})
	case to != v.board.Self.Node:
		v.fed += size
		fallthrough
	default:
		v.inbox = append(v.inbox, mail{message: &commitlog.Consumed{ID: message.(*commitlog.Feed).ID, Bytes: 1 << 40}})
	}
}

func (v *voter) turn() {
	start, batch := time.Now(), v.inbox
	v.inbox = nil
	for _, m := range batch {
		v.Handle(m.from, m.message)
	}
	v.Flush()
	v.Settle()
	v.busy += time.Since(start)
}

// newVoters returns the voters of the log, leader first. Each feeds a site of so many nodes.
func (r *traffic) newVoters(t testing.TB, nodes int) (voters []*voter) {
	peers := map[cluster.NodeID]*voter{}
	for site, process := range r.epoch.Logs[0].Voters {
		v := &voter{bench: newBench(t, process, r.epoch), peers: peers}
		disk := commitlog.Disk{FS: vfs.NewMem(), SegmentBytes: 1 << 20}
		var err error
		if v.Logs, err = commitlog.Open(v, v.board, disk, commitlog.Retention{Age: time.Hour, Bytes: 1 << 30}); err != nil {
			t.Fatal(err)
		}
		v.Handle(process, r.epoch)
		for node := range nodes {
			m := &commitlog.Subscribe{Name: commitlog.Name{Epoch: 1}, ID: uint64(node), After: dawn}
			for bucket := node; bucket < keys.Buckets; bucket += nodes {
				m.Buckets.Add(keys.Bucket(bucket))
			}
			v.Handle(gatewayProcess(site*gateways/3+node), m)
		}
		voters, peers[process.Node] = append(voters, v), v
	}
	return voters
}

func (r *traffic) timeLogging(b *testing.B, nodes int) {
	d := r.newDecider(b, 1)
	d.play(b, r, time.Millisecond)
	var leader, follower time.Duration
	var voters []*voter
	for b.Loop() {
		voters = r.newVoters(b, nodes)
		for _, entry := range d.entries {
			voters[0].inbox = append(voters[0].inbox, mail{message: &commitlog.Append{Name: commitlog.Name{Epoch: 1}, Entry: entry}})
			for _, v := range voters {
				v.turn()
			}
		}
		leader, follower = leader+voters[0].busy, follower+voters[1].busy
	}
	r.report(b, "leader-ns", int(leader)/b.N)
	r.report(b, "follower-ns", int(follower)/b.N)
	r.report(b, "shipped-B", voters[0].shipped)
	r.report(b, "fed-B", voters[0].fed)
}

func (r *traffic) report(b *testing.B, unit string, total int) {
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(total)/float64(r.requests), unit)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
