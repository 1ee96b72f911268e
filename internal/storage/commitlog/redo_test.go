package commitlog

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

const testRedo = "data/log/" + redoFile

// folder has the contents of a node's files by their paths. One that is nil is missing.
type folder map[string][]byte

func (f folder) with(changes folder) folder {
	changed := maps.Clone(f)
	maps.Copy(changed, changes)
	return changed
}

func (f folder) lastSegment() string {
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(f)), func(path string) bool { return !strings.HasSuffix(path, ".log") })
	return paths[len(paths)-1]
}

func (f folder) disk(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	if fs.MkdirAll("data/log", 0o755) != nil || SyncDir(fs, "") != nil || SyncDir(fs, "data") != nil {
		t.Fatal("cannot make the folder")
	}
	for path, data := range f {
		if data != nil && replaceFile(fs, path, slices.Clone(data)) != nil {
			t.Fatal("cannot write", path)
		}
	}
	return fs
}

// moment is what a node of release 0.3.0 had on its disk, and how far it had voted. testdata/redo.go.txt has recorded them.
type moment struct {
	name  string
	files folder
	voted clock.Timestamp
}

func recordedMoments(t *testing.T, kind string) (moments []moment) {
	archive, err := zip.OpenReader("testdata/redo.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	names, _ := fs.Glob(archive, kind+"/*")
	for _, name := range names {
		m := moment{name: name, files: folder{}}
		for _, f := range archive.File {
			if path, ok := strings.CutPrefix(f.Name, name+"/"); ok {
				m.files[path], _ = fs.ReadFile(archive, f.Name)
			}
		}
		voted, err := strconv.Atoi(string(m.files["voted"]))
		if delete(m.files, "voted"); err != nil || m.files[testRedo] == nil {
			t.Fatalf("%s is incomplete: %v", name, err)
		}
		m.voted = clock.Timestamp(voted)
		moments = append(moments, m)
	}
	if len(moments) == 0 {
		t.Fatal("nothing is recorded under", kind)
	}
	return moments
}

func restart(t *testing.T, fs vfs.FS) process {
	t.Helper()
	return bootOn(t, Disk{FS: fs, Dir: "data/log", SegmentBytes: 40 << 10}, wire.Format11, 2, 3)
}

// expectWhole starts twice, since the first start must leave what the second needs. Each must be able to read every entry that has had a vote.
func expectWhole(t *testing.T, what string, fs vfs.FS, voted clock.Timestamp) {
	t.Helper()
	for range 2 {
		p := restart(t, fs)
		if m := p.sealed(); m.damaged() || m.End < voted {
			t.Fatalf("%s: after a vote for %d, the next process says %+v", what, voted, m)
		}
		for index := uint64(firstIndex); testEntry(index).Closed() <= voted; index++ {
			if got := p.ensure(0).head().read(index, index+1, 0); len(got) != 1 || !bytes.HasPrefix(got[0], testEntry(index)) {
				t.Fatalf("%s: entry %d cannot be read", what, index)
			}
		}
		if _, err := fs.Stat(testRedo); err == nil {
			t.Fatalf("%s: the redo file is left", what)
		}
	}
}

func TestRedoFileIsTakenIn(t *testing.T) {
	needed := 0
	for _, m := range recordedMoments(t, "voted") {
		expectWhole(t, m.name, m.files.disk(t), m.voted)
		expectWhole(t, m.name+", with no watermark", m.files.with(folder{testWatermark: nil}).disk(t), m.voted)
		if restart(t, m.files.with(folder{testRedo: nil}).disk(t)).sealed().End < m.voted {
			needed++
		}
	}
	if needed < 5 {
		t.Errorf("the segments trailed at only %d moments", needed)
	}
}

// The segment's mark is beyond entries that only the redo file has.
func TestRedoFileFillsWhatAPowerLossOrAFailedWriteLeftOut(t *testing.T) {
	for _, m := range recordedMoments(t, "faults") {
		t.Run(path.Base(m.name), func(t *testing.T) { expectWhole(t, m.name, m.files.disk(t), m.voted) })
	}
}

// The segment had synced the bytes of its last page, and the power failed as it added to them.
func TestRedoFileMendsATornPageOfItsSegment(t *testing.T) {
	mended := 0
	for _, m := range recordedMoments(t, "voted") {
		sectors, _ := parseSectors(testRedo, m.files[testRedo])
		segment, newest := m.files.lastSegment(), newestOf(sectors)
		data := slices.Clone(m.files[segment])
		page := int64(len(data)) / uncached.Page * uncached.Page
		inRedo := func(s *sector) bool {
			at := s.before.offset + int64(s.skip)
			return s.segment == newest.segment && at <= page && page < at+int64(len(s.data)) && newest.sequence-s.sequence < 3
		}
		if page > 0 && int64(len(data)) < newest.last.offset && slices.ContainsFunc(sectors, inRedo) {
			clear(data[page:])
			expectWhole(t, m.name, m.files.with(folder{segment: data}).disk(t), m.voted)
			mended++
		}
	}
	if mended == 0 {
		t.Error("no moment has such a page")
	}
}

// spoilings returns what faults may leave of a file.
func spoilings(data []byte, random *rand.Rand) (spoiled [][]byte) {
	for _, unit := range []int{1, sectorSize, uncached.Page} {
		at := random.IntN(len(data)/unit+1) * unit
		spoiled = append(spoiled, data[:at])
		for _, length := range []int{unit, 2 * unit, len(data)} {
			zeroed := slices.Clone(data)
			clear(zeroed[at:min(at+length, len(data))])
			spoiled = append(spoiled, zeroed)
		}
	}
	return append(spoiled, data[:0], make([]byte, len(data)))
}

// These are G1, G3 and G4 of journal/one-sync.md, for the redo file and for the segment that trails it.
func TestNoFaultOfEitherFileHidesAVote(t *testing.T) {
	t.Parallel()
	random, moments := rand.New(rand.NewPCG(2, 2)), recordedMoments(t, "voted")
	for i, m := range moments[1:] {
		check := func(what string, least clock.Timestamp, changes folder) {
			t.Helper()
			left := m.files.with(changes).disk(t)
			restart(t, left) // A start must not make the disk pass for whole.
			if got := restart(t, left).sealed(); got.claims() < least {
				t.Fatalf("at %s, with %s, a vote for %d has become %+v", m.name, what, least, got)
			}
		}
		segment := m.files.lastSegment()
		for _, path := range []string{testRedo, segment} {
			old := moments[random.IntN(i+1)]
			check(path+" removed", m.voted, folder{path: nil})
			check(path+" put back", m.voted, folder{path: old.files[path]})
			// A watermark that is as far as the segment's last write cannot be told from one that is up to date.
			shown := moments[i].voted
			if path == testRedo && old.voted >= parseMark(m.files[segment]).before.closed {
				shown = old.voted
			}
			for _, data := range spoilings(m.files[path], random) {
				check(path+" spoiled", m.voted, folder{path: data})
				check(path+" spoiled, and no watermark", m.voted, folder{path: data, testWatermark: nil})
				check(path+" spoiled, and an old watermark", shown, folder{path: data, testWatermark: old.files[testWatermark]})
			}
		}
	}
}

// The watermark says how much is missing, so that another site can give it back.
func TestCutRedoFileIsLikeAMissingOne(t *testing.T) {
	for _, m := range recordedMoments(t, "voted") {
		for _, size := range []int{0, uncached.Page} {
			if got := restart(t, m.files.with(folder{testRedo: m.files[testRedo][:size]}).disk(t)).sealed(); got.claims() != m.voted {
				t.Fatalf("at %s, with %d bytes left, a vote for %d has become %+v", m.name, size, m.voted, got)
			}
		}
	}
}

// This is G5. Each sector of a write is old or new, and the disk may have made garbage of one sector or one page.
func TestTornRedoWriteIsNoDamage(t *testing.T) {
	t.Parallel()
	random, synced := rand.New(rand.NewPCG(3, 3)), recordedMoments(t, "synced")
	for i, before := range recordedMoments(t, "voted")[:len(synced)-1] {
		after := synced[i+1].files[testRedo]
		for try := range 9 {
			torn, written := slices.Clone(after), []int(nil)
			for at := 0; at < len(torn); at += sectorSize {
				if old := before.files[testRedo][at : at+sectorSize]; !bytes.Equal(old, after[at:at+sectorSize]) {
					if written = append(written, at); random.IntN(2) < try/3 {
						copy(torn[at:], old)
					}
				}
			}
			if unit := []int{0, sectorSize, uncached.Page}[try%3]; unit > 0 && len(written) > 0 {
				clear(torn[written[random.IntN(len(written))]/unit*unit:][:unit])
			}
			expectWhole(t, before.name, before.files.with(folder{testRedo: torn}).disk(t), before.voted)
		}
	}
}

func TestPowerLossAtAnyStepOfAReplayIsNoDamage(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(4, 4))
	for _, m := range append(recordedMoments(t, "voted"), recordedMoments(t, "faults")...) {
		fs := m.files.disk(t)
		restart(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				expectWhole(t, m.name, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), m.voted)
			}
			return nil
		})))
	}
}

func TestTornMarkIsMadeAgainFromTheRedoFile(t *testing.T) {
	m := recordedMoments(t, "faults")[3]
	data := append(slices.Clone(m.files[m.files.lastSegment()]), 1, 2, 3)
	clear(data[20:markSize])
	expectWhole(t, m.name, m.files.with(folder{m.files.lastSegment(): data}).disk(t), m.voted)
}

func TestRedoFileOfAnotherHistoryIsNotReplayed(t *testing.T) {
	m, fs := recordedMoments(t, "faults")[3], vfs.NewMem()
	p := bootOn(t, Disk{FS: fs, Dir: "data/log", SegmentBytes: 40 << 10}, wire.Format11, 1, 3)
	p.epoch.Generation++
	p.ensure(0).add(testEntry(1))
	p.Flush()
	p.env.Settle()
	if err := replaceFile(fs, testRedo, m.files[testRedo]); err != nil {
		t.Fatal(err)
	}
	if got := restart(t, fs).sealed(); got.claims() != testEntry(1).Closed() {
		t.Errorf("the next process says %+v", got)
	}
}
