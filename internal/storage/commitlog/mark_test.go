package commitlog

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// claimed returns the furthest that a restart has the log in any form, or says that it may have had it.
func claimed(t *testing.T, fs vfs.FS) (closed clock.Timestamp) {
	t.Helper()
	logs, err := load(actortest.NewEnv(t), Disk{FS: fs, Dir: "log"})
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range logs {
		closed = max(r.synced(), r.beyond())
		for _, e := range r.lostEnds {
			closed = max(closed, e.through)
		}
	}
	return closed
}

// Whatever stretch of a file is overwritten, the node never says that it had less than it synced.
func TestNoDamageHidesWhatWasSynced(t *testing.T) {
	_, whole := writeLog(t, vfs.NewMem(), 4)
	s := whole.segments[0]
	for from := range int(s.size) {
		for _, length := range []int{1, 8, 60, int(s.size)} {
			for _, fill := range []byte{0, 1, 0xff} {
				fs := vfs.NewMem()
				writeLog(t, fs, 4)
				rewrite(t, fs, s.path, func(data []byte) []byte { copy(data[from:], bytes.Repeat([]byte{fill}, length)); return data })
				if got := claimed(t, fs); got < whole.closed() {
					t.Fatalf("with %d bytes of %#x from %d on, the log seems to end at %d", length, fill, from, got)
				}
			}
		}
	}
}

// The power fails in the second write. Any part of it may be on disk, with the old mark. Or a part up to some byte is, with the new one.
func TestWriteThatWasNeverSyncedIsNoDamage(t *testing.T) {
	fs := vfs.NewMem()
	_, first := writeLog(t, fs, 2)
	path := first.segments[0].path
	synced, _ := readAt(fs, path, 0, -1)
	for at := len(synced); at < 2*len(synced); at++ {
		for name, tear := range map[string]func(data []byte) []byte{
			"a hole": func(data []byte) []byte {
				copy(data, synced)
				clear(data[len(synced):min(at+1, len(data))])
				return data
			},
			"a bad end": func(data []byte) []byte { copy(data, synced); clear(data[min(at, len(data)-1):]); return data },
			"no end":    func(data []byte) []byte { return data[:min(at, len(data)-1)] },
		} {
			fs := vfs.NewMem()
			env, f := writeLog(t, fs, 4)
			rewrite(t, fs, path, tear)
			logs, err := load(env, f.disk)
			if err != nil || len(logs[0].fragments)+len(logs[0].lostEnds) > 0 || logs[0].synced() < first.closed() {
				t.Fatalf("%s at byte %d was taken for damage, with %v", name, at, err)
			}
		}
	}
}

// A restart finds an entry that the mark does not cover, and may tell a seal that it has it.
func TestEntryThatARestartKeepsIsMarked(t *testing.T) {
	fs := vfs.NewCrashableMem()
	_, f := writeLog(t, fs, 2)
	if _, err := f.writer.file.WriteAt(appendRecord(nil, testEntry(f.next())), f.segments[0].size); err != nil {
		t.Fatal(err)
	}
	reported := claimed(t, fs)
	later := fs.CrashClone(vfs.CrashCloneCfg{})
	rewrite(t, later, f.segments[0].path, func(data []byte) []byte { data[len(data)-1] ^= 0xff; return data })
	if got := claimed(t, later); got != reported || got != testEntry(f.next()).Closed() {
		t.Errorf("the log went to %d, and with a bad byte seems to end at %d", reported, got)
	}
}

func TestSegmentsOfEarlierFormatsAreRead(t *testing.T) {
	for version := wire.Format4; version < markedSince; version++ {
		fs := vfs.NewMem()
		_, f := writeLog(t, fs, 2)
		rewrite(t, fs, f.segments[0].path, func([]byte) []byte {
			header := f.segments[0].segmentHeader
			header.version = version
			data := appendRecord(nil, wire.Append(nil, &header))
			for index := range uint64(4) {
				data = appendRecord(data, testEntry(firstIndex+index))
			}
			return data[:len(data)-1]
		})
		if _, next := reload(t, fs); next != firstIndex+3 || claimed(t, fs) != testEntry(3).Closed() {
			t.Errorf("a torn file of format %d has the entries before %d, and claims %d", version, next, claimed(t, fs))
		}
	}
}

// A node's second process is the voter. Only the disk that it ran on speaks for it.
func TestDiskSpeaksOnlyForItsOwnProcesses(t *testing.T) {
	start := func(fs vfs.FS, boot cluster.Boot) (blank bool) {
		l, err := Open(actortest.NewEnv(t), cluster.NewBoard(cluster.Process{Node: "a", Boot: boot}, nil), Disk{FS: fs, Dir: "log"}, Retention{})
		if err != nil || l.Begin() != nil || SyncDir(fs, "") != nil {
			t.Fatal(err)
		}
		l.epoch = &cluster.Epoch{Logs: []cluster.Log{{Voters: []cluster.Process{{Node: "a", Boot: 2}}}}}
		return l.blank(0)
	}
	own, emptied, earlierFormat := vfs.NewCrashableMem(), vfs.NewMem(), vfs.NewMem()
	start(own, 1)
	old := own.CrashClone(vfs.CrashCloneCfg{})
	start(own, 2)
	own = own.CrashClone(vfs.CrashCloneCfg{})
	writeLog(t, earlierFormat, 2)
	for boot := cluster.Boot(3); boot < 5; boot++ {
		if start(own, boot) || start(earlierFormat, boot) || !start(old, boot) || !start(emptied, boot) {
			t.Errorf("process %d is wrong about some disk", boot)
		}
		writeLog(t, emptied, 2) // To have fetched some history since makes no difference.
	}
}

// A sealed node gets its damaged last entry back. The one that gave it may be gone before the cut is made.
func TestSealIsToldOfALostEndUntilItIsBack(t *testing.T) {
	fs := vfs.NewMem()
	env, f := writeLog(t, fs, 4)
	rewrite(t, fs, f.segments[0].path, func(data []byte) []byte { data[len(data)-1] ^= 0xff; return data })
	self, log := cluster.Process{Node: "a", Boot: 2}, cluster.Log{Voters: []cluster.Process{{Node: "a", Boot: 1}}}
	board, epoch := cluster.NewBoard(self, nil), &cluster.Epoch{Number: f.name.Epoch, Revision: 1, Start: f.after, Logs: []cluster.Log{log, log}}
	board.View.Store(&cluster.View{Epoch: epoch, Peers: []cluster.Peer{{Process: self, Status: new(cluster.Status)}}})
	l, err := Open(env, board, f.disk, Retention{time.Hour, 1 << 30})
	if err != nil {
		t.Fatal(err)
	}
	report := func() *Sealed {
		l.Flush()
		env.Settle()
		l.Flush()
		sent := env.Take()
		return sent[len(sent)-1].(*Sealed)
	}
	l.Handle(self, epoch)
	l.Handle(self, &Seal{Name: f.name, Revision: epoch.Revision})
	if m := report(); m.End != testEntry(3).Closed() || m.Lost != f.closed() || !board.LogDamaged.Load() {
		t.Errorf("without the entry it says %+v", m)
	}
	l.replica(f.name).add(testEntry(4))
	if m := report(); m.End != f.closed() || m.Lost != 0 || board.LogDamaged.Load() {
		t.Errorf("with the entry it says %+v", m)
	}
}

// A file has its name only once its first write is synced.
func TestFileThatIsCutInItsFirstWriteIsDamaged(t *testing.T) {
	_, whole := writeLog(t, vfs.NewMem(), 2)
	for size := range whole.segments[0].size {
		fs := vfs.NewMem()
		writeLog(t, fs, 2)
		rewrite(t, fs, whole.segments[0].path, func(data []byte) []byte { return data[:size] })
		if got := claimed(t, fs); got < whole.closed() {
			t.Fatalf("with %d bytes left, the log seems to end at %d", size, got)
		}
	}
}
