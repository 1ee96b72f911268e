package node

import (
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
	"tidewater/internal/base/hugepage"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

// benchAdjudicator is an adjudicator, and the entries that it has made.
type benchAdjudicator struct {
	*bench
	*adjudicator.Adjudicator
	store   *benchStore
	entries []commitlog.Entry
	// replies are the store's, for the next step. busy is the time that its steps have taken, and cpu the process's in them.
	replies   []mail
	busy, cpu time.Duration
	began     time.Duration
	// saturated says that the next packets are there by the time that it asks for another Flush.
	saturated bool
}

func (r *traffic) newBenchAdjudicator(t testing.TB, reruns adjudicator.Reruns) *benchAdjudicator {
	d := &benchAdjudicator{bench: newBench(t, r.epoch.Logs[0].Adjudicator(), r.epoch), store: r.store}
	d.Adjudicator, d.began = adjudicator.New(d, d.board, reruns), d.Time
	d.Handle(d.board.Self, r.epoch)
	return d
}

// reruns are a node's, but never wait, so that requests are decided in the order of their coming.
func (r *traffic) reruns(t testing.TB, threads int) adjudicator.Reruns {
	reruns, stop := newReruns(r.sql, threads, slog.Default())
	t.Cleanup(stop)
	patient := func(run adjudicator.Runner) adjudicator.Runner {
		return func(source adjudicator.Source, program []byte, allowed adjudicator.Allowance) adjudicator.Result {
			allowed.Time = time.Hour
			result := run(source, program, allowed)
			for ; result.Ending == adjudicator.Unprepared; result = run(source, program, allowed) {
				result.Prepare()
			}
			return result
		}
	}
	reruns.Run = patient(reruns.Run)
	for i, run := range reruns.Threads.Helpers {
		reruns.Threads.Helpers[i] = patient(run)
	}
	return reruns
}

func (d *benchAdjudicator) Post(_ actor.Part, event any) {
	d.entries = append(d.entries, event.(*commitlog.Append).Entry)
}

// step lets the time of some packets pass, and has them decided.
func (d *benchAdjudicator) step(packets []mail) {
	d.Time += time.Duration(len(packets)) * tick
	d.board.Store.Store(&cluster.StoreStatus{Complete: keys.All, Frontier: min(dawn.Add(d.Time-d.began), d.store.Frontier())})
	start, used := time.Now(), cpuTime()
	for _, m := range slices.Concat(d.replies, packets) {
		if m.message != nil {
			d.Handle(m.from, m.message)
		}
	}
	for d.Flush() == 0 && !d.saturated {
	}
	d.busy, d.cpu = d.busy+time.Since(start), d.cpu+cpuTime()-used
	d.Settle() // Background work has threads of its own.
	d.replies = d.store.answer(d.board.Self, d.Take())
}

// play gives the adjudicator all the traffic, in steps of some length.
func (d *benchAdjudicator) play(t testing.TB, r *traffic, step time.Duration) {
	for packets := range slices.Chunk(r.packets, int(step/tick)) {
		d.step(packets)
	}
	for range 8 { // for the last reads and the last entry
		d.step(make([]mail, step/tick))
	}
	if commits := d.Counters.Commits.Load(); commits < uint64(r.requests)*99/100 {
		t.Fatalf("only %d of %d requests committed", commits, r.requests)
	}
}

func (d *benchAdjudicator) log(t testing.TB) (commits []commitlog.Commit) {
	for _, entry := range d.entries {
		commits = append(commits, commitsOf(t, entry)...)
	}
	return commits
}

func TestDeltasDoNotChangeWhatIsWritten(t *testing.T) {
	for name, m := range map[string]mix{"peak": peak(20_000), "numeric": numericPeak(20_000)} {
		t.Run(name, func(t *testing.T) {
			r := record(t, m, 200_000, 150*time.Millisecond)
			unable := r.reruns(t, 1)
			unable.ApplyDelta = func(_, _, _, _, _ []byte) ([]byte, keys.ColumnMask, bool) { return nil, keys.Whole, false }
			applying, rerunning := r.newBenchAdjudicator(t, r.reruns(t, 1)), r.newBenchAdjudicator(t, unable)
			applying.play(t, r, time.Millisecond)
			rerunning.play(t, r, time.Millisecond)
			if !slices.EqualFunc(applying.log(t), rerunning.log(t), func(a, b commitlog.Commit) bool { return reflect.DeepEqual(a.Writes, b.Writes) }) {
				t.Error("the logs differ")
			}
			if commuted := applying.Counters.Commuted.Load(); commuted < uint64(r.requests)/3 {
				t.Errorf("only %d of %d requests had deltas applied", commuted, r.requests)
			}
		})
	}
}

// These are the real threads, so this is also for the race detector.
func TestThreadsMakeTheLogOfOneThread(t *testing.T) {
	r := record(t, tiered(20_000), 200_000, 150*time.Millisecond)
	threads := r.reruns(t, 4)
	threads.Threads.LeastBytes /= 4
	one, four := r.newBenchAdjudicator(t, r.reruns(t, 1)), r.newBenchAdjudicator(t, threads)
	one.play(t, r, time.Millisecond)
	four.play(t, r, time.Millisecond)
	serial, parallel := one.log(t), four.log(t)
	for i := range min(len(serial), len(parallel)) {
		if !reflect.DeepEqual(serial[i], parallel[i]) {
			t.Fatalf("commit %d is %+v on one thread, and %+v on four", i, serial[i], parallel[i])
		}
	}
	if len(serial) != len(parallel) {
		t.Errorf("one thread made %d commits, and four %d", len(serial), len(parallel))
	}
	if used, lost := four.Counters.SpeculationsUsed.Load(), four.Counters.SpeculationsLost.Load(); used < uint64(r.requests)/2 || lost > used/100 {
		t.Errorf("of %d requests, %d were run again in parallel, and %d more in vain", r.requests, used, lost)
	}
	if four.Counters.HelpedBytes.Load() == 0 {
		t.Error("no request was decoded by another thread")
	}
}

// A rerun that scans may find in the range cache what one thread would have had to fetch, and so the order may differ.
func TestThreadsScanWhatOneThreadWould(t *testing.T) {
	r := record(t, tpccWrites(2), 3000, 600*time.Millisecond)
	d := r.newBenchAdjudicator(t, r.reruns(t, 4))
	d.DoubleCheck()
	d.play(t, r, 4*time.Millisecond)
	if err := d.CheckInvariants(); err != nil {
		t.Error(err)
	}
	if used := d.Counters.SpeculationsUsed.Load(); used < uint64(r.requests)/20 {
		t.Errorf("of %d requests, only %d were run again in parallel", r.requests, used)
	}
}

func TestThreadsSleepWhereTheyWouldNotHelp(t *testing.T) {
	for name, m := range map[string]mix{"peak": peak(200_000), "hot row": hotRow()} {
		r := record(t, m, 100_000, 150*time.Millisecond)
		d := r.newBenchAdjudicator(t, r.reruns(t, 4))
		if d.play(t, r, time.Millisecond); d.Counters.ParallelBatches.Load()+d.Counters.HelpedBytes.Load() > 0 {
			t.Errorf("%s woke threads for %d batches, and to decode %d bytes", name, d.Counters.ParallelBatches.Load(), d.Counters.HelpedBytes.Load())
		}
	}
}

// BenchmarkAdjudicatorsMachine times the two cores that every commit passes through. Its figures are
// for one request. core-ns is the time that the core is taken, and so its inverse the ceiling.
func BenchmarkAdjudicatorsMachine(b *testing.B) {
	const cards, length = 1_000_000, 1500 * time.Millisecond
	hugepage.ReserveHeap(hugeHeap) // as a node does
	for _, c := range []struct {
		name         string
		mix          mix
		rate         int
		length, step time.Duration
		threads      []int
	}{
		{"peak", peak(cards), 400_000, length, longStep, []int{1, 4}},
		{"numeric", numericPeak(cards), 400_000, length, longStep, []int{1, 4}},
		{"tiered", tiered(cards), 400_000, length, longStep, []int{1, 2, 4, 8}},
		{"hotrow", hotRow(), 100_000, length, time.Millisecond, []int{1, 4}},
		{"tpcc10", tpccWrites(10), 5000, 4 * time.Second, 4 * time.Millisecond, []int{1, 2, 4, 8}},
		{"tpcc50", tpccWrites(50), 10_000, 3 * time.Second, 4 * time.Millisecond, []int{1, 2, 4, 8}},
	} {
		b.Run(c.name, func(b *testing.B) {
			r := record(b, c.mix, c.rate, c.length)
			for _, threads := range c.threads {
				b.Run(fmt.Sprintf("decide/threads=%d", threads), func(b *testing.B) { r.timeDeciding(b, threads, c.step) })
			}
			for _, nodes := range []int{4, 8} {
				if c.name == "peak" {
					b.Run(fmt.Sprintf("log/nodes=%d", nodes), func(b *testing.B) { r.timeLogging(b, nodes) })
				}
			}
		})
	}
}

func (r *traffic) timeDeciding(b *testing.B, threads int, step time.Duration) {
	var d *benchAdjudicator
	var busy, cpu time.Duration
	for b.Loop() {
		d = r.newBenchAdjudicator(b, r.reruns(b, threads))
		d.saturated = true
		d.play(b, r, step)
		busy, cpu = busy+d.busy, cpu+d.cpu
	}
	in, out := 0, 0
	for _, m := range r.packets {
		if m.message != nil {
			in += len(wire.Append(nil, m.message.(wire.Value)))
		}
	}
	for _, entry := range d.entries {
		out += len(entry)
	}
	r.report(b, "core-ns", int(busy)/b.N)
	r.report(b, "cpu-ns", int(cpu)/b.N)
	r.report(b, "in-B", in)
	r.report(b, "logged-B", out)
	r.report(b, "reruns", int(d.Counters.Reruns.Load()))
	r.report(b, "commuted", int(d.Counters.Commuted.Load()))
	r.report(b, "fetches", int(d.Counters.Fetches.Load()))
	r.report(b, "parallel", int(d.Counters.SpeculationsUsed.Load()))
	r.report(b, "lost", int(d.Counters.SpeculationsLost.Load()))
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

func (v *voter) step() {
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
	d := r.newBenchAdjudicator(b, r.reruns(b, 1))
	d.play(b, r, time.Millisecond)
	var leader, follower time.Duration
	var voters []*voter
	for b.Loop() {
		voters = r.newVoters(b, nodes)
		for _, entry := range d.entries {
			voters[0].inbox = append(voters[0].inbox, mail{message: &commitlog.Append{Name: commitlog.Name{Epoch: 1}, Entry: entry}})
			for _, v := range voters {
				v.step()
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
