package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/harness/workload"
	"tidewater/internal/storage/commitlog"
)

// decider is an adjudicator, and the entries that it has made.
type decider struct {
	*bench
	*adjudicator.Adjudicator
	entries []commitlog.Entry
	// ticking, if set, is since when real time has been passing for it.
	ticking time.Time
}

func (d *decider) Now() time.Duration {
	if d.ticking.IsZero() {
		return d.Time
	}
	return d.Time + time.Since(d.ticking)
}

func (r *traffic) newDecider(t testing.TB, reruns adjudicator.Reruns) *decider {
	d := &decider{bench: newBench(t, r.epoch.Logs[0].Adjudicator(), r.epoch)}
	d.Adjudicator = adjudicator.New(d, d.board, reruns)
	d.Handle(d.board.Self, r.epoch)
	return d
}

// reruns are a node's, but never wait, so that requests are decided in the order of their coming.
func (r *traffic) reruns(t testing.TB) adjudicator.Reruns {
	d := &deciding{sql: r.sql, logger: slog.Default()}
	t.Cleanup(d.stop)
	reruns := d.reruns()
	reruns.Run = neverWaiting(reruns.Run)
	return reruns
}

func neverWaiting(run adjudicator.Runner) adjudicator.Runner {
	return func(source adjudicator.Source, program []byte, allowed adjudicator.Allowance) adjudicator.Result {
		allowed.Time = time.Hour
		result := run(source, program, allowed)
		for ; result.Ending == adjudicator.Unprepared; result = run(source, program, allowed) {
			result.Prepare()
		}
		return result
	}
}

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

// play gives the decider all the traffic, in turns of a millisecond.
func (d *decider) play(t testing.TB, r *traffic) {
	for packets := range slices.Chunk(r.packets, int(time.Millisecond/tick)) {
		d.turn(packets)
	}
	if commits := d.Counters.Commits.Load(); commits < uint64(r.requests)*999/1000 {
		t.Fatalf("only %d of %d requests committed", commits, r.requests)
	}
}

func TestDeltasDoNotChangeWhatIsWritten(t *testing.T) {
	r := record(t, workload.Schema, 20_000, 200_000, 150*time.Millisecond)
	unable := r.reruns(t)
	unable.ApplyDelta = func(_, _, _, _, _ []byte) ([]byte, keys.ColumnMask, bool) { return nil, keys.Whole, false }
	applying, rerunning := r.newDecider(t, r.reruns(t)), r.newDecider(t, unable)
	var logs [2][]commitlog.Commit
	for i, d := range []*decider{applying, rerunning} {
		d.play(t, r)
		for _, entry := range d.entries {
			logs[i] = append(logs[i], commitsOf(t, entry)...)
		}
	}
	if !slices.EqualFunc(logs[0], logs[1], func(a, b commitlog.Commit) bool { return reflect.DeepEqual(a.Writes, b.Writes) }) {
		t.Error("the logs differ")
	}
	if applied := applying.Counters.Commuted.Load(); applied < uint64(r.requests)/3 {
		t.Errorf("only %d of %d requests had their deltas applied", applied, r.requests)
	}
}

// BenchmarkAdjudicatorsMachine times the two cores that every commit passes through. Its figures are
// for one request. core-ns is the time that the core is taken, and so its inverse the ceiling.
func BenchmarkAdjudicatorsMachine(b *testing.B) {
	b.Run("peak", func(b *testing.B) {
		r := record(b, workload.Schema, 1_000_000, 400_000, 1500*time.Millisecond)
		b.Run("decide", r.timeDeciding)
		for _, nodes := range []int{4, 8} {
			b.Run(fmt.Sprintf("log/nodes=%d", nodes), func(b *testing.B) { r.timeLogging(b, nodes) })
		}
	})
	b.Run("guarded", func(b *testing.B) {
		r := record(b, guardedSchema, 1_000_000, 400_000, 1500*time.Millisecond)
		b.Run("decide", r.timeDeciding)
	})
}

func (r *traffic) timeDeciding(b *testing.B) {
	var d *decider
	start := cpuTime()
	for b.Loop() {
		d = r.newDecider(b, r.reruns(b))
		d.play(b, r)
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
	r.report(b, "commuted", int(d.Counters.Commuted.Load()))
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
	v.busy += time.Since(start)
	v.Settle() // The disk has a thread of its own.
}

// newVoters returns the voters of the log, leader first. Each feeds a site of so many nodes.
func (r *traffic) newVoters(t testing.TB, nodes int) (voters []*voter) {
	peers, epoch := map[cluster.NodeID]*voter{}, *r.epoch
	var all []cluster.Peer
	for _, process := range epoch.Logs[0].Voters {
		site := cluster.Site(process.Node)
		epoch.Members = append(epoch.Members, cluster.Member{ID: process.Node, Site: site})
		all = append(all, cluster.Peer{Process: process, Site: site, Alive: true, Status: new(cluster.Status)})
	}
	slices.SortFunc(epoch.Members, func(a, b cluster.Member) int { return cmp.Compare(a.ID, b.ID) })
	for site, process := range epoch.Logs[0].Voters {
		v := &voter{bench: newBench(t, process, &epoch), peers: peers}
		v.board.View.Store(&cluster.View{Epoch: &epoch, Peers: slices.Concat(all[site:], all[:site])})
		disk := commitlog.Disk{FS: vfs.NewMem(), SegmentBytes: 1 << 20}
		var err error
		if v.Logs, err = commitlog.Open(v, v.board, disk, commitlog.Retention{Age: time.Hour, Bytes: 1 << 30}); err != nil {
			t.Fatal(err)
		}
		if err := v.Begin(); err != nil {
			t.Fatal(err)
		}
		v.Handle(process, &epoch)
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
	d := r.newDecider(b, r.reruns(b))
	d.play(b, r)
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
	if logged := len(d.entries[len(d.entries)/2]); voters[0].fed < logged*len(d.entries)/4 {
		b.Fatalf("the leader has fed only %d bytes, so the entries have not become durable", voters[0].fed)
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
