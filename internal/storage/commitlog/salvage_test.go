package commitlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/actor/actortest"
)

// A bad byte costs one entry at most. Given that one, a node has them all again, also after another restart.
func TestEntriesAfterABadByteAreKept(t *testing.T) {
	const entries = 12
	_, whole := writeLog(t, vfs.NewMem(), entries)
	for _, s := range whole.segments {
		for at := range int(s.size) {
			fs := vfs.NewMem()
			env, _ := writeLog(t, fs, entries)
			rewrite(t, fs, s.path, func(data []byte) []byte { data[at] ^= 0xff; return data })
			logs, err := load(env, Disk{FS: fs, Dir: "log", SegmentBytes: markSize + 150})
			if err != nil {
				t.Fatal(err)
			}
			r := logs[0]
			r.current = true
			r.detachAfterDamage(whole.after)
			attachAll := func() {
				for range 3 {
					for _, g := range r.fragments {
						r.attach(g)
						r.write()
						env.Settle()
					}
				}
			}
			attachAll()
			if r.next() < firstIndex+entries {
				r.insert(&stretch{first: r.next(), after: r.synced(), entries: []Entry{testEntry(r.next())}})
				r.write()
				env.Settle()
				attachAll()
			}
			if logs, err = load(env, r.disk); err != nil {
				t.Fatal(err)
			}
			for index := uint64(firstIndex); index < firstIndex+entries; index++ {
				if got := logs[0].head().read(index, index+1, 0); len(got) != 1 || !bytes.Equal(got[0], testEntry(index)) {
					t.Fatalf("with byte %d of %s bad, entry %d is %q", at, s.path, index, got)
				}
			}
		}
	}
}

// A client chooses the bytes of its rows. Those of a torn or damaged entry must not pass for entries.
func TestRowThatLooksLikeARecordIsNoEntry(t *testing.T) {
	fs := vfs.NewMem()
	env, f := writeLog(t, fs, 2)
	forged := append(testEntry(3), bytes.Repeat(appendRecord(nil, testEntry(4)), 5)...)
	f.append([]Entry{forged}, 0, func() {})
	env.Settle()
	data, err := readAt(fs, f.segments[0].path, 0, -1)
	if err != nil {
		t.Fatal(err)
	}
	for at := int(f.places[2].offset) + recordHeader + emptyEntry; at < len(data); at++ {
		inverted := bytes.Clone(data)
		inverted[at] ^= 0xff
		for _, bad := range [][]byte{data[:at], inverted} {
			if s, places, _ := parseSegment("a.log", bad); len(places) != 2 || findFragments(s, places, bad) != nil {
				t.Fatalf("with damage at byte %d, a row was taken for an entry", at)
			}
		}
	}
}

func TestSegmentThatCannotBeSyncedOrOpenedIsNotSkipped(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileSyncData, errorfs.OpOpen} {
		fs := vfs.NewMem()
		env, f := writeLog(t, fs, 8)
		failing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && op.Path == f.segments[1].path {
				return syscall.EIO
			}
			return nil
		}))
		if _, err := load(env, Disk{FS: failing, Dir: "log"}); !errors.Is(err, ErrDisk) {
			t.Errorf("the log was loaded with %v", err)
		}
	}
}

// badSectorFS fails every read of the second page of a file.
type badSectorFS struct{ vfs.FS }

type badSectorFile struct{ vfs.File }

func (fs badSectorFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	return badSectorFile{f}, err
}

func (f badSectorFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < 8<<10 && offset+int64(len(p)) > 4<<10 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func TestUnreadableSectorCostsOnlyItsEntries(t *testing.T) {
	fs := vfs.NewMem()
	env, f := writeLog(t, fs, 2)
	for f.disk.SegmentBytes = 1 << 20; f.next() < 400; env.Settle() {
		f.append([]Entry{testEntry(f.next())}, 0, func() {})
	}
	logs, err := load(env, Disk{FS: badSectorFS{fs}, Dir: "log"})
	if err != nil || len(logs) != 1 || logs[0].next() < 100 || logs[0].beyond() != f.closed() {
		t.Fatalf("found %d logs, with %v", len(logs), err)
	}
}

func TestFilesThatAreNoSegmentsAreLeftAlone(t *testing.T) {
	fs := vfs.NewMem()
	_, f := writeLog(t, fs, 4)
	for _, path := range []string{"log/notes.txt", "log/a.log", f.segments[0].path + ".gz"} {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil || file.Close() != nil {
			t.Fatal(err)
		}
		if _, err := load(actortest.NewEnv(t), f.disk); err != nil {
			t.Fatal(err)
		}
		if _, err := fs.Stat(path); err != nil {
			t.Error(err)
		}
	}
}

// A length that is too great makes its record look torn, and the next record cannot show where it ends.
func TestBadLengthBeforeABadRecordHidesNoEntry(t *testing.T) {
	fs := vfs.NewMem()
	env, f := writeLog(t, fs, 2)
	for f.disk.SegmentBytes = 1 << 20; f.next() < 10; env.Settle() {
		f.append([]Entry{testEntry(f.next())}, 0, func() {})
	}
	data, err := readAt(fs, f.segments[0].path, 0, -1)
	if err != nil {
		t.Fatal(err)
	}
	data[f.places[2].offset+2] ^= 1
	for at := int(f.places[3].offset); at < f.places[3].end(); at++ {
		bad := bytes.Clone(data)
		bad[at] ^= 0xff
		s, places, _ := parseSegment("a.log", bad)
		if found := findFragments(s, places, bad); len(found) != 1 || !slices.Equal(found[0].places, f.places[4:]) {
			t.Fatalf("with byte %d bad too, the entries after it were not found", at)
		}
	}
}

// A disk may fail all reads for a while.
func TestSegmentThatCannotBeReadIsNotRemoved(t *testing.T) {
	fs := vfs.NewMem()
	env, f := writeLog(t, fs, 8)
	failing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}))
	if _, err := load(env, Disk{FS: failing, Dir: "log"}); !errors.Is(err, ErrDisk) {
		t.Errorf("the log was loaded with %v", err)
	}
	if logs, err := load(env, f.disk); err != nil || len(logs) != 1 || logs[0].next() != f.next() {
		t.Errorf("once the disk is well, %d logs are found, with %v", len(logs), err)
	}
}

// Mending writes entries again that a later file has too. After a restart that file is a run of its own.
func TestSecondCopyOfLaterEntriesHidesNoEarlierOnes(t *testing.T) {
	env, f := writeLog(t, vfs.NewMem(), 12)
	last := f.segments[len(f.segments)-1]
	mended := &run{env: env, disk: f.disk, name: f.name, first: last.first - 1, after: f.closedBefore(last.first - 1)}
	mended.append(append(f.read(mended.first, last.first, 0), f.read(last.first, f.next(), fetchBytes)...), 0, func() {})
	env.Settle()
	logs, err := load(env, f.disk)
	if err != nil {
		t.Fatal(err)
	}
	answer := (&Logs{replicas: logs}).servePast(&askPast{hole: hole{name: f.name}, first: 2})
	if answer.first != 2 || len(answer.entries) == 0 {
		t.Errorf("a node that lacks entry 2 gets %d entries from %d on", len(answer.entries), answer.first)
	}
}

// One in a thousand random sectors has a length that an entry could have, and a timestamp of the next ten years.
func TestGarbageDoesNotPassForATornEntry(t *testing.T) {
	fs := vfs.NewMem()
	_, f := writeLog(t, fs, 4)
	data, err := readAt(fs, f.segments[0].path, 0, -1)
	if err != nil {
		t.Fatal(err)
	}
	garbage := data[f.places[1].offset:]
	binary.LittleEndian.PutUint64(garbage, 0x1234_5678_0abc_def0)
	Entry(garbage[recordHeader:]).Close(f.places[0].closed.Add(1000 * time.Hour))
	if s, places, _ := parseSegment("a.log", data); len(findFragments(s, places, data)) != 1 {
		t.Error("the entries after it were not found")
	}
}

// Only the first fragment overlaps the run. The second must get its place from that.
func TestFragmentsOfAFileWithoutAHeaderPlaceEachOther(t *testing.T) {
	fs := vfs.NewMem()
	env, f := writeLog(t, fs, 2)
	for f.disk.SegmentBytes = 1 << 20; f.next() < 10; env.Settle() {
		f.append([]Entry{testEntry(f.next())}, 0, func() {})
	}
	entries := f.read(firstIndex, 7, fetchBytes)
	rewrite(t, fs, f.segments[0].path, func(data []byte) []byte {
		clear(data[:f.places[1].offset])
		clear(data[f.places[5].offset:f.places[5].end()])
		return data
	})
	logs, err := load(env, f.disk)
	if err != nil {
		t.Fatal(err)
	}
	r := logs[0]
	r.insert(&stretch{first: firstIndex, after: f.after, entries: entries})
	env.Settle()
	for _, g := range r.fragments {
		r.placeOthersBy(g)
		r.attach(g)
		env.Settle()
	}
	if r.next() != f.next() {
		t.Errorf("the log ends before entry %d, and not %d", r.next(), f.next())
	}
}
