package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/knownbug"
)

// harm changes the content of the store's table files under it.
func (r *rig) harm(change func(data []byte) []byte) {
	names, err := r.fs.List("store")
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			f, openErr := r.fs.OpenReadWrite("store/"+name, vfs.WriteCategoryUnspecified)
			if openErr != nil {
				r.t.Fatal(openErr)
			}
			data, readErr := io.ReadAll(f)
			_, writeErr := f.WriteAt(change(data), 0)
			err = errors.Join(err, readErr, writeErr, f.Close())
		}
	}
	if err != nil {
		r.t.Fatal(err)
	}
}

// quietRig does not complain of damage.
func quietRig(t *testing.T) *rig {
	r := newRig(t)
	r.damaged = true
	return r
}

func filledRig(t *testing.T) *rig {
	r := quietRig(t)
	var writes []keys.Write
	for n := range 40 {
		writes = append(writes, keys.Write{Key: testKey(n), Value: bytes.Repeat([]byte{byte(n)}, 3000)})
	}
	r.commit(time.Second, &cluster.View{}, writes...)
	r.flush()
	return r
}

func (r *rig) flush() {
	r.FlushSoon()
	r.env.Settle()
	r.Tend(&cluster.View{})
	r.env.Settle()
}

// repair plays the rest of a cluster for a damaged store, until done. Commits go on, and a sound store has all rows.
func (r *rig) repair(done func() bool) {
	r.t.Helper()
	r.repairOn(cluster.NewBoard(cluster.Process{Node: "self"}, nil), done)
}

func (r *rig) repairOn(board *cluster.Board, done func() bool) {
	r.t.Helper()
	self := board.Self
	copier, server := NewCopier(r.env, board, r.Store), NewServer(r.env, r.Store)
	for round := 0; !done(); round++ {
		if round == 1000 {
			r.t.Fatalf("the repair does not end: %+v", r.Status())
		}
		at := r.commitAny()
		board.View.Store(&cluster.View{Epoch: &cluster.Epoch{}, Peers: []cluster.Peer{
			{Process: self, Alive: true, Status: &cluster.Status{Store: r.Status()}},
			{Process: cluster.Process{Node: "other"}, Alive: true, Status: &cluster.Status{Store: cluster.StoreStatus{Complete: keys.All, Frontier: at}}},
		}})
		r.Mend()
		copier.Flush()
		for messages := r.env.Take(); len(messages) > 0; messages = r.env.Take() {
			for _, m := range messages {
				if request, ok := m.(*copyRequest); !ok {
					copier.Handle(m)
				} else if asked := copier.active[slices.IndexFunc(copier.active, func(b *bucketCopy) bool { return b.request.id == request.id })].tried; asked[len(asked)-1] == self.Node {
					server.Handle(self, m)
				} else {
					copier.Handle(r.chunk(request))
				}
			}
			r.env.Settle()
			copier.Flush()
		}
		r.env.Settle()
		if status := r.Status(); r.failed() && !status.Complete.Union(status.Durable).Empty() {
			r.t.Fatalf("a damaged store reports %+v", status)
		}
		r.expectNoWrongAnswer(at)
	}
}

// chunk answers a request from the record.
func (r *rig) chunk(m *copyRequest) *copyReply {
	reply := &copyReply{id: m.id, at: r.Frontier()}
	for _, key := range slices.Sorted(maps.Keys(r.states[reply.at])) {
		if row := r.states[reply.at][key]; row.Key.Bucket() == m.bucket && key >= string(m.from) {
			reply.rows = append(reply.rows, row)
		}
	}
	return reply
}

func (r *rig) expectNoWrongAnswer(at clock.Timestamp) {
	r.t.Helper()
	key := testKey(r.random.IntN(40))
	if row, refusal := r.Get(key, at); refusal == Answered && !bytes.Equal(row.Value, r.states[at][string(key)].Value) {
		r.t.Fatalf("%x reads wrongly", key)
	}
}

func (r *rig) expectAllRows() {
	r.t.Helper()
	at := r.Frontier()
	for n := range 40 {
		if row := r.expect(testKey(n), at, Answered); !bytes.Equal(row.Value, r.states[at][string(testKey(n))].Value) {
			r.t.Fatalf("row %d reads wrongly", n)
		}
	}
}

// expectReplaced follows a store from the damage until it is sound.
func (r *rig) expectReplaced() {
	r.t.Helper()
	before := r.Frontier()
	r.commitAny()
	r.FlushSoon() // This layer is still on its way when the damage is found.
	if !r.Mend() || r.Status().Salvage != keys.All {
		r.t.Fatalf("the store has not found its damage, or has given up rows: %+v", r.Status())
	}
	r.repair(func() bool { return !r.Status().Damaged })
	if _, err := r.fs.Stat("store.damaged"); err != nil {
		r.t.Fatalf("the damaged store has not been set aside: %v", err)
	}
	r.expectAllRows()
	r.boot(r.fs.CrashClone(vfs.CrashCloneCfg{}))
	if r.Status().Durable != keys.All || r.Frontier() <= before {
		r.t.Fatalf("after a power loss the new store reports %+v", r.Status())
	}
	r.expectAllRows()
}

// Wherever a file is damaged under a running store, each read is right or refused.
func TestDamageIsNeverServed(t *testing.T) {
	const places = 40
	met := 0
	for place := range places {
		r := filledRig(t)
		r.harm(func(data []byte) []byte {
			// Half the places are in the file's tail, with its index, its filter and its footer.
			at := len(data) * place / (places / 2)
			if place >= places/2 {
				at = len(data) - 1 - (place-places/2)*70
			}
			data[at] ^= 0x10
			return data
		})
		at := r.Frontier()
		var page Page
		if place%2 == 0 {
			page, _ = r.Scan(&Scan{Span: keys.Span{Table: testTable}, Buckets: keys.All, Limit: 100}, at)
			if len(page.Rows) != 40 && !r.failed() {
				t.Fatalf("a scan found %d rows of 40", len(page.Rows))
			}
		}
		for n := range 40 {
			if row, refusal := r.Get(testKey(n), at); refusal == Answered {
				page.Rows = append(page.Rows, row)
			}
		}
		for _, row := range page.Rows {
			if !bytes.Equal(row.Value, r.states[at][string(row.Key)].Value) {
				t.Fatalf("with damage at place %d, %x reads wrongly", place, row.Key)
			}
		}
		if r.failed() {
			met++
			r.expectReplaced()
		}
	}
	if met < places/2 {
		t.Errorf("reads met only %d of %d damaged places", met, places)
	}
}

func TestDamageThatOnlyACompactionMeets(t *testing.T) {
	r := filledRig(t)
	r.harm(func(data []byte) []byte {
		data[len(data)/2] ^= 1
		return data
	})
	engine := r.writer.engine
	for round, began := 0, time.Now(); engine.Damage() == nil; round++ {
		if round < 20 {
			batch := engine.NewBatch()
			batch.Set(checkpointKey, r.written.encode())
			batch.Set(partitionKey(0, testTable+1, fmt.Append(nil, round)), make([]byte, 100_000)) // Old rows are merged once seven times as many are new.
			if err := errors.Join(batch.Commit(), engine.Flush()); err != nil {
				t.Fatal(err)
			}
		} else if time.Sleep(time.Millisecond); time.Since(began) > time.Minute {
			t.Fatal("no compaction has met the damage")
		}
	}
	r.expectReplaced()
}

func TestDamageToALargeBlockIsFoundAtOnce(t *testing.T) {
	r, wide := quietRig(t), bytes.Repeat([]byte("wide"), 1<<20)
	for n := range 2 {
		r.commit(time.Second, &cluster.View{}, keys.Write{Key: testKey(n), Value: wide})
	}
	r.flush()
	if row := r.expect(testKey(0), r.Frontier(), Answered); !bytes.Equal(row.Value, wide) {
		t.Fatal("a large block that is sound reads wrongly")
	}
	r.harm(func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("wide"), []byte("WIDE")) })
	r.expect(testKey(1), r.Frontier(), NotHere)
	if err := *r.writer.damage.Load(); !strings.Contains(err.Error(), "fail their checksum") || r.writer.engine.Damage() == nil {
		t.Errorf("the read failed with %v, and the engine reports %v", err, r.writer.engine.Damage())
	}
	r.expectReplaced()
}

// The power fails before each change of a name that the repair makes. Some store always has all buckets.
func TestPowerLossDuringARepairCostsNoBucket(t *testing.T) {
	r := filledRig(t)
	r.harm(func(data []byte) []byte {
		data[len(data)/2] ^= 1
		return data
	})
	disk := r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: r.random})
	var mu sync.Mutex
	var crashes []*vfs.MemFS
	r.bootOn(disk, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemoveAll || op.Kind == errorfs.OpOpenDir {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})))
	r.Scan(&Scan{Span: keys.Span{Table: testTable}, Buckets: keys.All, Limit: 100}, r.Frontier())
	r.expectReplaced()
	mu.Lock()
	defer mu.Unlock()
	for i, crash := range crashes {
		if r.boot(crash); r.Status().Durable != keys.All || r.Frontier() == 0 {
			t.Fatalf("after power loss %d the store reports %+v", i, r.Status())
		}
	}
}

// A bad block beside the checkpoint, or in a filter, must not keep the store from being opened.
func TestStoreOpensWithoutItsFirstBlock(t *testing.T) {
	r := filledRig(t)
	r.harm(func(data []byte) []byte {
		data[20] ^= 1
		return data
	})
	engine, err := OpenEngine(r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: r.random}), "store", 1<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	s, err := Open(actortest.NewEnv(t), engine, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if s.Frontier() != r.Frontier() || engine.Damage() == nil {
		t.Errorf("the store is at %d, and its damage is %v", s.Frontier(), engine.Damage())
	}
}

// The rows are in the cache, so no read would meet the damage.
func TestScrubberFindsWhatNobodyReads(t *testing.T) {
	r := filledRig(t)
	r.expectAllRows()
	engine := r.writer.engine.(*diskEngine)
	if err := engine.db.Scrub(func(time.Duration) bool { return true }); err != nil {
		t.Fatalf("a sound table: %v", err)
	}
	r.harm(func(data []byte) []byte {
		data[len(data)/2] ^= 1
		return data
	})
	engine.scrub(t.Context(), time.Millisecond)
	r.expectReplaced()
}

func TestVisitReadsTheFilesAndCachesNothing(t *testing.T) {
	visit := func(r *rig) Refusal {
		_, refusal := r.Visit(RangeOfBuckets(0, keys.Buckets-1), r.Frontier(), 1<<30, func(keys.Key, clock.Timestamp, []byte) {})
		return refusal
	}
	spoilRow := func(data []byte) []byte {
		return bytes.Replace(data, bytes.Repeat([]byte{7}, 3000), make([]byte, 3000), 1)
	}

	r := filledRig(t)
	r.expectAllRows()
	if r.harm(spoilRow); visit(r) == Answered {
		t.Error("a visit missed the damage to a row that the cache has")
	}

	r = filledRig(t)
	if refusal := visit(r); refusal != Answered {
		t.Fatalf("a visit to a sound store: %v", refusal)
	}
	r.harm(spoilRow)
	if _, refusal := r.Get(testKey(7), r.Frontier()); refusal == Answered {
		t.Error("a visit left a row in the cache")
	}
}

// rewrite changes those of the store's files that begin with the prefix.
func rewrite(t *testing.T, fs vfs.FS, prefix string, change func([]byte)) {
	names, err := fs.List("store")
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			f, openErr := fs.OpenReadWrite("store/"+name, vfs.WriteCategoryUnspecified)
			if openErr != nil {
				t.Fatal(openErr)
			}
			data, readErr := io.ReadAll(f)
			change(data)
			_, writeErr := f.WriteAt(data, 0)
			err = errors.Join(err, readErr, writeErr, f.Close())
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestBadByteInAManifestCostsNoRow(t *testing.T) {
	for _, prefix := range []string{"MANIFEST", "SPARE"} {
		for place := range 20 {
			fs := diskWithStore(t, vfs.NewMem(), true)
			rewrite(t, fs, prefix, func(data []byte) { data[(len(data)-1)*place/19] ^= 0xff })
			expectRow(t, fs, "store")
		}
	}
}

func TestStoreWhoseManifestIsLostKeepsItsTables(t *testing.T) {
	remove := func(fs vfs.FS, prefix string) {
		names, _ := fs.List("store")
		for _, name := range names {
			if strings.HasPrefix(name, prefix) && fs.Remove("store/"+name) != nil {
				t.Fatal(name)
			}
		}
	}
	for name, harm := range map[string]func(vfs.FS){
		"a bad byte":  func(fs vfs.FS) { rewrite(t, fs, "MANIFEST", func(data []byte) { data[len(data)/2] ^= 0xff }) },
		"no manifest": func(fs vfs.FS) { remove(fs, "MANIFEST") },
	} {
		fs := vfs.NewMem()
		engine := openTestEngine(t, fs, 1<<20)
		for range 3 {
			if putRow(t, engine); engine.Flush() != nil {
				t.Fatal("the flush failed")
			}
		}
		engine.Close()
		remove(fs, "SPARE")
		harm(fs)
		engine, err := OpenEngine(fs, "store", 1<<20, slog.New(slog.DiscardHandler))
		if err == nil {
			engine.Close()
		}
		if names, _ := fs.List("store"); !errors.Is(err, ErrDamaged) || !slices.ContainsFunc(names, isTable) {
			t.Errorf("with %s, opening gave %v and left %q", name, err, names)
		}
	}
}

// isReplacedWithin reports whether a damaged store of 120 KB is replaced on a disk with so much room.
func isReplacedWithin(t *testing.T, room int64) bool {
	r, board := quietRig(t), cluster.NewBoard(cluster.Process{Node: "self"}, nil)
	for n := range 40 {
		r.commit(time.Second, &cluster.View{}, keys.Write{Key: testKey(100 + n), Value: make([]byte, 3000)})
	}
	r.flush()
	r.fail(errors.New("a block is bad"))
	r.Mend()
	rounds := 0
	r.repairOn(board, func() bool {
		left := room
		if r.replacement != nil {
			for _, size := range r.replacement.engine.(*diskEngine).db.Sizes() {
				left -= size
			}
		}
		board.Space.Store(&cluster.Space{Level: cluster.SpaceCritical, Left: max(left, 0)})
		rounds++
		return r.condition == sound || rounds == 200
	})
	return r.condition == sound
}

func TestStoreThatTakesMostOfItsDiskIsReplaced(t *testing.T) {
	if !isReplacedWithin(t, 1<<20) {
		t.Fatal("it is not replaced although there is room")
	}
	var evidence error
	if !isReplacedWithin(t, 80_000) {
		evidence = errors.New("it waits for room for a whole second copy")
	}
	knownbug.Always(t, "rebuild-needs-room-for-a-second-copy", evidence)
}
