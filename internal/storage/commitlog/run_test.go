package commitlog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
)

func testEntry(index uint64) Entry {
	entry := append(NewEntry(0), fmt.Sprint("the commits of entry ", index)...)
	entry.Close(clock.Timestamp(10 * index))
	return entry
}

// writeLog writes so many entries, two at a time, and four to a segment.
func writeLog(t testing.TB, fs vfs.FS, entries uint64) (*actortest.Env, *run) {
	env, disk := actortest.NewEnv(t), Disk{FS: fs, Dir: "log", SegmentBytes: markSize + 150}
	if _, err := load(env, disk); err != nil || SyncDir(fs, "") != nil {
		t.Fatal(err)
	}
	f := &run{env: env, disk: disk, name: Name{Epoch: 3, Log: 1}, first: firstIndex, after: 5}
	for f.next() < firstIndex+entries {
		f.append([]Entry{testEntry(f.next()), testEntry(f.next() + 1)}, 0, func() {})
		env.Settle()
	}
	return env, f
}

// reload returns the first range of entries that a restart finds, having checked each of them.
func reload(t *testing.T, fs vfs.FS) (first, next uint64) {
	t.Helper()
	logs, err := load(actortest.NewEnv(t), Disk{FS: fs, Dir: "log"})
	if err != nil || len(logs) > 1 {
		t.Fatalf("found %d logs, with %v", len(logs), err)
	} else if len(logs) == 0 {
		return 0, 0
	}
	f := logs[0].runs[0]
	for index := f.first; index < f.next(); index++ {
		if got := f.read(index, f.next(), 0); len(got) != 1 || !bytes.Equal(got[0], testEntry(index)) || f.closedBefore(index+1) != got[0].Closed() {
			t.Fatalf("entry %d is %q", index, got)
		}
	}
	return f.first, f.next()
}

// rewrite changes a file. A segment loses its images too, which would undo the change.
func rewrite(t *testing.T, fs vfs.FS, path string, change func([]byte) []byte) {
	_ = fs.Remove(path + imagesSuffix)
	data, err := readAt(fs, path, 0, -1)
	if err != nil {
		t.Fatal(err)
	}
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := f.Write(change(data)); err != nil || f.Close() != nil {
		t.Fatal(err)
	}
}

func TestAppendedEntriesSurvivePowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	writeLog(t, fs, 14)
	if first, next := reload(t, fs.CrashClone(vfs.CrashCloneCfg{})); first != firstIndex || next != firstIndex+14 {
		t.Errorf("found entries %d to %d", first, next-1)
	}
}

// Whichever byte of the middle segment is torn off or inverted, the first run ends just before that entry.
func TestDamageEndsARun(t *testing.T) {
	_, whole := writeLog(t, vfs.NewMem(), 12)
	middle := whole.segments[1]
	for at := range int(middle.size) {
		want := middle.first
		for _, p := range whole.places[middle.first-firstIndex : whole.segments[2].first-firstIndex] {
			if int(p.offset+recordHeader+p.size) <= at {
				want++
			}
		}
		for name, change := range map[string]func([]byte) []byte{
			"torn":     func(data []byte) []byte { return data[:at] },
			"zeroed":   func(data []byte) []byte { clear(data[at:]); return data },
			"inverted": func(data []byte) []byte { data[at] ^= 0xff; return data },
		} {
			fs := vfs.NewMem()
			writeLog(t, fs, 12)
			rewrite(t, fs, middle.path, change)
			want := want
			if at < markSize && name == "inverted" {
				want = whole.next() // No entry depends on the mark.
			}
			if first, next := reload(t, fs); first != firstIndex || next != want {
				t.Fatalf("%s at byte %d: found entries %d to %d, want up to %d", name, at, first, next-1, want-1)
			}
		}
	}
}

// A killed process leaves entries in the page cache. Whoever reports them must have synced them.
func TestRestartSyncsWhatItFinds(t *testing.T) {
	for _, marked := range []bool{false, true} {
		fs := vfs.NewCrashableMem()
		env, f := writeLog(t, fs, 2)
		entry := testEntry(f.next())
		_, err := f.writer.file.WriteAt(appendRecord(nil, entry), f.segments[0].size)
		if before := (point{f.segments[0].size, f.closed()}); err == nil && marked {
			_, err = f.writer.file.WriteAt(markRecord(before, point{before.offset + recordHeader + int64(len(entry)), entry.Closed()}), 0)
		}
		if err != nil {
			t.Fatal(err)
		}
		env.Settle()
		_, reported := reload(t, fs)
		if _, next := reload(t, fs.CrashClone(vfs.CrashCloneCfg{})); reported != firstIndex+3 || next != reported {
			t.Errorf("a restart found entries before %d, and a power loss left those before %d", reported, next)
		}
	}
}

// A power loss may undo the removal of the oldest file, and not that of the next.
func TestFileThatComesBackHidesNoLaterOne(t *testing.T) {
	fs := vfs.NewMem()
	env, f := writeLog(t, fs, 16)
	if err := fs.Remove(f.segments[1].path); err != nil {
		t.Fatal(err)
	}
	logs, err := load(env, f.disk)
	if err != nil || len(logs) != 1 || logs[0].synced() != f.closed() || logs[0].head().first != f.segments[2].first {
		t.Fatalf("found %d logs, with %v", len(logs), err)
	}
	if r := logs[0]; r.runAfter(f.segments[1].after) != nil || r.runAfter(f.after) != r.runs[0] {
		t.Error("the gap is not where the file was")
	}
}

func TestAnotherFormatIsRefused(t *testing.T) {
	header := segmentHeader{version: wire.Spoken.Newest + 1, first: firstIndex}
	if _, _, err := parseSegment("a.log", appendRecord(nil, wire.Append(nil, &header))); err == nil || err == errNoHeader {
		t.Errorf("got %v, want an error that keeps the file from being removed", err)
	}
}

// FuzzSegment reads a file as it is, and also with its checksums made right, which no fuzzer could.
func FuzzSegment(f *testing.F) {
	fs := vfs.NewMem()
	_, log := writeLog(f, fs, 4)
	data, _ := readAt(fs, log.segments[0].path, 0, -1)
	commit := wire.Append(testEntry(2)[:8], &Commit{Timestamp: 15, Answer: []byte("yes")})
	f.Add(data, []byte(testEntry(6)), uint64(0))
	f.Add(wire.Append(nil, &log.segments[0].segmentHeader), commit, uint64(1))
	f.Fuzz(func(t *testing.T, head, entry []byte, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		framed := appendRecord(nil, head)
		for rest := entry; len(rest) > 0; {
			n := len(rest) - random.IntN(2)*random.IntN(len(rest))
			framed, rest = appendRecord(framed, rest[:n]), rest[n:]
		}
		for _, data := range [][]byte{slices.Concat(head, entry), framed} {
			s, places, err := parseSegment("a.log", data)
			for _, g := range findFragments(s, places, data) {
				if _, _, ok := nextRecord(data[g.places[0].offset:]); !ok {
					t.Fatalf("a fragment has the place %+v", g.places[0])
				}
			}
			for i := 0; err == nil && i < len(places); i++ {
				body, _, ok := nextRecord(data[places[i].offset:])
				if !ok || len(body) != int(places[i].size) || places[i].closed < max(s.after, places[max(i, 1)-1].closed) {
					t.Fatalf("entry %d has the place %+v", i, places[i])
				}
				commits, err := DecodeCommits(nil, Entry(body).Commits())
				for j := 0; err == nil && j < len(commits); j++ {
					if err = wire.Decode(wire.Append(nil, &commits[j]), new(Commit)); err != nil {
						t.Fatalf("the commit %+v cannot be fed", commits[j])
					}
				}
			}
		}
	})
}
