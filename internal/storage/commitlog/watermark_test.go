package commitlog

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

const testWatermark = "data/" + watermarkName

// process is one run of a node, whose first was the only voter of a log.
type process struct {
	*Logs
	env *actortest.Env
}

func boot(t *testing.T, fs vfs.FS, number cluster.Boot, epochNumber cluster.EpochNumber) process {
	t.Helper()
	return bootOn(t, Disk{FS: fs, Dir: "data/log", SegmentBytes: 250}, wire.Format10, number, epochNumber)
}

func bootOn(t *testing.T, disk Disk, format wire.Format, number cluster.Boot, epochNumber cluster.EpochNumber) process {
	t.Helper()
	env, self := actortest.NewEnv(t), cluster.Process{Node: "a", Boot: number}
	epoch := &cluster.Epoch{Number: epochNumber, Revision: 1, Format: format, Start: 5, Members: []cluster.Member{{ID: "a", Site: "east"}}}
	epoch.Logs = []cluster.Log{{Voters: []cluster.Process{{Node: "a", Boot: 1}}}}
	board := cluster.NewBoard(self, nil)
	board.View.Store(&cluster.View{Epoch: epoch, Peers: []cluster.Peer{{Process: self, Status: new(cluster.Status)}}})
	l, err := Open(env, board, disk, Retention{time.Hour, 1 << 30})
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(l.Begin(), SyncDir(disk.FS, "")); err != nil {
		t.Fatal(err)
	}
	l.enter(epoch)
	return process{l, env}
}

// sync writes two entries, and leaves the watermark where it is.
func (p process) sync() *replica {
	r := p.ensure(0)
	r.add(testEntry(r.next()))
	r.add(testEntry(r.next()))
	r.write()
	p.env.Settle()
	return r
}

func (p process) vote(writes int) (r *replica) {
	for range writes {
		r = p.sync()
		p.Flush()
		p.env.Settle()
		p.Flush()
	}
	return r
}

// sealed returns what a seal is told.
func (p process) sealed() *Sealed {
	p.env.Take()
	p.Handle(p.board.Self, &Seal{Name: Name{Epoch: p.epoch.Number}, Revision: p.epoch.Revision})
	p.Flush()
	sent := p.env.Take()
	return sent[len(sent)-1].(*Sealed)
}

func (m *Sealed) damaged() bool           { return m.Lost != 0 || m.Beyond != 0 }
func (m *Sealed) claims() clock.Timestamp { return max(m.End, m.Lost, m.Beyond) }

func TestNoCutOrRemovalHidesAVote(t *testing.T) {
	whole := boot(t, vfs.NewMem(), 1, 3).vote(5)
	last := whole.head().segments[len(whole.head().segments)-1]
	if whole.voter.voted != testEntry(10).Closed() || last.first > 7 {
		t.Fatalf("it has voted through %d, and its last file begins at %d", whole.voter.voted, last.first)
	}
	check := func(spoil func(vfs.FS)) {
		t.Helper()
		fs := vfs.NewMem()
		boot(t, fs, 1, 3).vote(5)
		spoil(fs)
		for number := cluster.Boot(2); number < 4; number++ {
			if m := boot(t, fs, number, 3).sealed(); m.claims() < whole.voter.voted {
				t.Fatalf("process %d says %+v", number, m)
			}
		}
	}
	for size := range last.size {
		cut := func(fs vfs.FS) { rewrite(t, fs, last.path, func(data []byte) []byte { return data[:size] }) }
		check(cut)
		check(func(fs vfs.FS) { cut(fs); _ = fs.Remove(testWatermark) })
		check(func(fs vfs.FS) { cut(fs); rewrite(t, fs, testWatermark, func(data []byte) []byte { return data[:9] }) })
	}
	check(func(fs vfs.FS) { _ = fs.Remove(last.path) })
	check(func(fs vfs.FS) { _ = fs.RemoveAll("data/log") })
}

// The power fails before each step of some writes, and any part of what was not synced is left.
func TestWatermarkLiesBetweenTheVotesAndTheLog(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), actortest.NewEnv(t).Rand()
	var r *replica
	p := boot(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		for percent := 0; r != nil && percent <= 100; percent += 25 {
			left := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			if m := boot(t, left, 2, 3).sealed(); m.damaged() || m.End < r.voter.voted {
				t.Fatalf("after a vote for %d, the next process says %+v", r.voter.voted, m)
			}
			if err := left.RemoveAll("data/log"); err != nil || boot(t, left, 3, 3).sealed().claims() < r.voter.voted {
				t.Fatalf("the watermark does not cover a vote for %d, with %v", r.voter.voted, err)
			}
		}
		return nil
	})), 1, 3)
	r = p.ensure(0)
	p.vote(6)
}

// A write's mark and length reach the disk, and any stretch of its entries does not. That is damage only if it has had a vote.
func TestWriteAboveTheWatermarkIsNoDamage(t *testing.T) {
	synced := int(boot(t, vfs.NewMem(), 1, 3).vote(1).head().segments[0].size)
	whole := boot(t, vfs.NewMem(), 1, 3).vote(2).head()
	s := whole.segments[0]
	for from := synced; from < int(s.size); from++ {
		for _, length := range []int{20, int(s.size)} {
			for _, voted := range []bool{false, true} {
				fs := vfs.NewMem()
				p := boot(t, fs, 1, 3)
				if p.vote(1); voted {
					p.vote(1)
				} else {
					p.sync()
				}
				rewrite(t, fs, s.path, func(data []byte) []byte { clear(data[from:min(from+length, len(data))]); return data })
				for number := cluster.Boot(2); number < 4; number++ {
					if m := boot(t, fs, number, 3).sealed(); m.damaged() != voted || m.End < testEntry(2).Closed() {
						t.Fatalf("with a hole of %d bytes at %d, process %d says %+v", length, from, number, m)
					}
				}
			}
		}
	}
}

// A cut may have counted this copy, although the node has not voted for it.
func TestEntriesAboveTheWatermarkAreKeptAfterDamage(t *testing.T) {
	fs := vfs.NewMem()
	p := boot(t, fs, 1, 3)
	p.vote(1)
	f := p.sync().head()
	rewrite(t, fs, f.segments[0].path, func(data []byte) []byte { data[f.places[2].end()-1] ^= 0xff; return data })
	if kept := boot(t, fs, 2, 3).ensure(0).fragments; len(kept) != 1 || kept[0].closed() != f.closed() {
		t.Errorf("%d fragments are kept", len(kept))
	}
}

// It excuses no damage before the last write.
func TestOldWatermarkHidesNoEarlierWrite(t *testing.T) {
	fs := vfs.NewMem()
	p := boot(t, fs, 1, 3)
	old, _ := readAt(fs, testWatermark, 0, -1)
	f := p.vote(2).head()
	rewrite(t, fs, f.segments[0].path, func(data []byte) []byte { clear(data[f.places[1].offset:]); return data })
	rewrite(t, fs, testWatermark, func([]byte) []byte { return old })
	if m := boot(t, fs, 2, 3).sealed(); m.claims() != f.closed() {
		t.Errorf("the next process says %+v", m)
	}
}

func TestLostWatermarkIsMadeAgainFromTheSegments(t *testing.T) {
	fs := vfs.NewMem()
	voted := boot(t, fs, 1, 3).vote(5).voter.voted
	rewrite(t, fs, testWatermark, func(data []byte) []byte { clear(data[:(slots-1)*slotSize]); return data })
	if m := boot(t, fs, 2, 3).sealed(); m.damaged() || m.End != voted {
		t.Errorf("with a whole log it says %+v", m)
	}
	if err := fs.RemoveAll("data/log"); err != nil || boot(t, fs, 3, 3).sealed().Lost != voted {
		t.Errorf("the watermark was not made again, with %v", err)
	}
}

// An epoch's cut may lie below the end of its log, so the next may begin at lower timestamps.
func TestWatermarkFollowsTheEpoch(t *testing.T) {
	fs := vfs.NewMem()
	boot(t, fs, 1, 3).vote(5)
	if m := boot(t, fs, 2, 4).sealed(); m.damaged() {
		t.Errorf("the new log lacks the entries of the old one: %+v", m)
	}
	voted := boot(t, fs, 1, 4).vote(1).voter.voted
	if err := fs.RemoveAll("data/log"); err != nil || boot(t, fs, 2, 4).sealed().Lost != voted {
		t.Errorf("the watermark is not that of the new log, with %v", err)
	}
}

// The last write of format 6 was torn. That format has no watermark, and its votes are covered from the first start on.
func TestUpgradeMakesAWatermark(t *testing.T) {
	fs := vfs.NewMem()
	s := boot(t, fs, 1, 3).vote(2).head().segments[0]
	rewrite(t, fs, s.path, func(data []byte) []byte {
		m := parseMark(data)
		m.version = watermarkedSince - 1
		copy(data, appendRecord(nil, wire.Append(nil, m)))
		return data[:len(data)-1]
	})
	if err := fs.Remove(testWatermark); err != nil {
		t.Fatal(err)
	}
	if m := boot(t, fs, 2, 3).sealed(); m.damaged() || m.End != testEntry(3).Closed() {
		t.Errorf("after the upgrade it says %+v", m)
	}
	if err := fs.RemoveAll("data/log"); err != nil || boot(t, fs, 3, 3).sealed().Lost != testEntry(3).Closed() {
		t.Errorf("no watermark was made, with %v", err)
	}
}

// The watermark has every log that there can be, and so spans sectors. A write is torn anywhere, from either end.
func TestTornWatermarkKeepsTheOneBefore(t *testing.T) {
	t.Parallel()
	disk, last := Disk{FS: vfs.NewMem(), Dir: "data/log"}, Name{Epoch: 3, Log: ^cluster.LogID(0)}
	var file watermarkFile
	if err := errors.Join(disk.FS.MkdirAll(disk.Dir, 0o755), file.begin(disk, new(watermark).raised(last, 1))); err != nil {
		t.Fatal(err)
	}
	for voted := clock.Timestamp(1); voted < 4; voted++ {
		next := &watermark{epoch: 3, closed: slices.Repeat([]clock.Timestamp{voted + 1}, int(last.Log)+1), cluster: 1 << 63, generation: 1 << 63}
		before, _ := readWatermark(disk)
		if err := file.raise(next).Do(); err != nil {
			t.Fatal(err)
		}
		after, _ := readWatermark(disk)
		for at := 0; at < len(after); at += 1 + at%7 {
			for _, torn := range [][]byte{slices.Concat(after[:at], before[at:]), slices.Concat(before[:at], after[at:])} {
				// A slot that is written whole tells of entries that are synced.
				least := voted
				if bytes.Equal(torn, after) {
					least++
				}
				// Under the race detector, the file system in memory spoils each buffer that it has written.
				left := Disk{FS: vfs.NewMem(), Dir: "log"}
				if err := replaceFile(left.FS, left.watermarkPath(), torn); err != nil {
					t.Fatal(err)
				}
				if w, err := loadWatermark(left); err != nil || w.bound() == nil || w.synced.of(last) < least || w.synced.of(last) > voted+1 {
					t.Fatalf("after a vote for %d and a tear at byte %d, the file has %+v, with %v", voted, at, w.synced, err)
				}
			}
		}
	}
}

// Slots that go bad after their vote look torn. No stretch of them may excuse a cut in the last write, and one that is left
// still tells of the votes before.
func TestBadSlotHidesNoVote(t *testing.T) {
	for _, bad := range [][]int{{0}, {1}, {2}, {3}, {0, 1}, {1, 2}, {2, 3}, {0, 3}, {0, 1, 2}, {1, 2, 3}, {0, 1, 3}, {0, 2, 3}} {
		for writes := 2; writes <= 3; writes++ {
			spoiled := func() (vfs.FS, *replica) {
				fs := vfs.NewMem()
				r := boot(t, fs, 1, 3).vote(writes)
				rewrite(t, fs, testWatermark, func(data []byte) []byte {
					for _, slot := range bad {
						data[slot*slotSize+20] ^= 0xff
					}
					return data
				})
				return fs, r
			}
			fs, r := spoiled()
			rewrite(t, fs, r.head().appending.path, func(data []byte) []byte { return data[:len(data)-1] })
			for number := cluster.Boot(2); number < 4; number++ {
				if m := boot(t, fs, number, 3).sealed(); m.claims() < r.voter.voted {
					t.Errorf("with the slots %v bad after %d writes, process %d says %+v", bad, writes, number, m)
				}
			}
			fs, r = spoiled()
			if err := fs.RemoveAll("data/log"); err != nil || boot(t, fs, 2, 3).sealed().Lost < testEntry(r.next()-3).Closed() {
				t.Errorf("with the slots %v bad after %d writes, the other tells of nothing, with %v", bad, writes, err)
			}
		}
	}
}

// The bodies are as formats 7 and 8 wrote them: epoch 3, with one log voted through 100.
func TestWatermarkOfOneRecordIsMigrated(t *testing.T) {
	const votes = "\x03\x01\x64\x00\x00\x00\x00\x00\x00\x00"
	for body, want := range map[string]cluster.Voted{
		votes: {Epoch: 3},
		votes + "\x09\x00\x00\x00\x00\x00\x00\x00\x02": {Epoch: 3, Cluster: 9, Generation: 2},
	} {
		fs := vfs.NewMem()
		old := append(appendRecord(nil, []byte(body)), make([]byte, 512-recordHeader-len(body))...)
		err := errors.Join(fs.MkdirAll("data", 0o755), replaceFile(fs, testWatermark, old), MigrateWatermark(fs, "data"), MigrateWatermark(fs, "data"))
		if w, _ := loadWatermark(Disk{FS: fs, Dir: "data/log"}); err != nil || w.bound() == nil {
			t.Fatalf("the file is not whole, with %v", err)
		}
		if p := boot(t, fs, 2, 3); p.Voted() != want || p.sealed().Lost != 100 {
			t.Errorf("it tells of %+v, and the seal is told %+v", p.Voted(), p.sealed())
		}
	}
}
