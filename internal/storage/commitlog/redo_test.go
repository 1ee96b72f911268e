package commitlog

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

const testRedo = "data/log/" + redoFile

// redoDisk has a redo file of eight pages, which takes writes of up to two.
func redoDisk(fs vfs.FS) Disk { return Disk{FS: fs, Dir: "data/log", SegmentBytes: 40 << 10} }

func bootRedoing(t *testing.T, fs vfs.FS, format wire.Format) process {
	p := bootOn(t, redoDisk(fs), format, 1, 3)
	p.Flush()
	p.env.Settle()
	return p
}

func restarted(t *testing.T, fs vfs.FS) *Sealed {
	t.Helper()
	return bootOn(t, redoDisk(fs), redoneSince, 2, 3).sealed()
}

// syncOne makes an entry durable, and leaves the watermark where it is.
func (p process) syncOne(size int) {
	r := p.ensure(0)
	r.add(append(testEntry(r.next()), bytes.Repeat([]byte{byte(r.next())}, size)...))
	r.write()
	p.env.Settle()
}

// voteForOne returns the closed timestamp of the vote.
func (p process) voteForOne(size int) clock.Timestamp {
	p.syncOne(size)
	p.Flush()
	p.env.Settle()
	p.Flush()
	return p.ensure(0).voter.voted
}

// drawSize is mostly that of one page or two, and now and then too large for the redo file.
func drawSize(random *rand.Rand) int {
	return []int{0, 100, 900, 900, 5000, 5000, 5000, 9000}[random.IntN(8)]
}

func filesOf(fs vfs.FS) map[string][]byte {
	files := map[string][]byte{}
	names, _ := fs.List("data/log")
	for _, name := range append(names, "") {
		path := "data/log/" + name
		if name == "" {
			path = testWatermark
		}
		files[path], _ = readAt(fs, path, 0, -1)
	}
	return files
}

// diskWith leaves out a file that is nil.
func diskWith(t *testing.T, files map[string][]byte) vfs.FS {
	fs := vfs.NewMem()
	_ = fs.MkdirAll("data/log", 0o755)
	for path, data := range files {
		if data != nil && replaceFile(fs, path, slices.Clone(data)) != nil {
			t.Fatal("cannot write", path)
		}
	}
	return fs
}

func segmentsOf(fs vfs.FS) map[string][]byte {
	files := filesOf(fs)
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return !strings.HasSuffix(path, ".log") })
	return files
}

func TestReplayLeavesTheSegmentsOfANodeWithoutARedoFile(t *testing.T) {
	random, plainFS, fs := rand.New(rand.NewPCG(1, 1)), vfs.NewMem(), vfs.NewMem()
	plain, p := bootRedoing(t, plainFS, redoneSince-1), bootRedoing(t, fs, redoneSince)
	if filesOf(plainFS)[testRedo] != nil {
		t.Fatal("an earlier format has a redo file")
	}
	trailed := 0
	for write := range 100 {
		size := drawSize(random)
		plain.voteForOne(size)
		p.voteForOne(size)
		if !maps.EqualFunc(segmentsOf(fs), segmentsOf(plainFS), bytes.Equal) {
			trailed++
		}
		left := diskWith(t, filesOf(fs))
		if err := redoDisk(left).ReplayRedo(); err != nil || !maps.EqualFunc(segmentsOf(left), segmentsOf(plainFS), bytes.Equal) {
			t.Fatalf("after write %d the segments differ, with %v", write, err)
		}
	}
	if trailed < 10 {
		t.Errorf("the segments trailed after only %d writes", trailed)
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

// These are G1 to G4 of journal/one-sync.md, for the redo file and for the segment that trails it.
func TestNoFaultOfEitherFileHidesAVote(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(2, 2)), vfs.NewMem()
	p := bootRedoing(t, fs, redoneSince)
	past, votes := []map[string][]byte{filesOf(fs)}, []clock.Timestamp{0}
	for write := range 24 {
		voted, files := p.voteForOne(drawSize(random)), filesOf(fs)
		check := func(what string, least clock.Timestamp, changes map[string][]byte) *Sealed {
			t.Helper()
			spoiled := maps.Clone(files)
			maps.Copy(spoiled, changes)
			left := diskWith(t, spoiled)
			restarted(t, left) // A start must not make the disk pass for whole.
			m := restarted(t, left)
			if m.claims() < least {
				t.Fatalf("after write %d, with %s, a vote for %d has become %+v", write, what, least, m)
			}
			return m
		}
		if check("no watermark", voted, map[string][]byte{testWatermark: nil}).damaged() {
			t.Fatalf("after write %d, the lack of a watermark passes for damage", write)
		}
		for _, path := range []string{testRedo, p.ensure(0).head().appending.path} {
			old := past[random.IntN(len(past))]
			check(path+" removed", voted, map[string][]byte{path: nil})
			check(path+" put back", voted, map[string][]byte{path: old[path]})
			for _, data := range spoilings(files[path], random) {
				check(path+" spoiled", voted, map[string][]byte{path: data})
				check(path+" spoiled, and no watermark", voted, map[string][]byte{path: data, testWatermark: nil})
				check(path+" spoiled, and an old watermark", votes[len(votes)-1], map[string][]byte{path: data, testWatermark: old[testWatermark]})
			}
		}
		past, votes = append(past, files), append(votes, voted)
	}
}

// This is G5. Each sector of a write is old or new, and the disk may have made garbage of one sector or one page.
func TestTornRedoWriteIsNoDamage(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(3, 3)), vfs.NewMem()
	p := bootRedoing(t, fs, redoneSince)
	for range 30 {
		voted := p.voteForOne(drawSize(random))
		p.env.Settle()
		before := filesOf(fs)
		p.syncOne(drawSize(random))
		after := filesOf(fs)[testRedo]
		for try := range 9 {
			torn, written := slices.Clone(after), []int(nil)
			for at := 0; at < len(torn); at += sectorSize {
				if old := before[testRedo][at : at+sectorSize]; !bytes.Equal(old, after[at:at+sectorSize]) {
					if written = append(written, at); random.IntN(2) < try/3 {
						copy(torn[at:], old)
					}
				}
			}
			if unit := []int{0, sectorSize, uncached.Page}[try%3]; unit > 0 && len(written) > 0 {
				clear(torn[written[random.IntN(len(written))]/unit*unit:][:unit])
			}
			files := maps.Clone(before)
			files[testRedo] = torn
			if m := restarted(t, diskWith(t, files)); m.damaged() || m.End < voted {
				t.Fatalf("after a vote for %d and a torn write, the next process says %+v", voted, m)
			}
		}
	}
}

// The power fails before each step of the writes, of the segment's catching up, and of the replay that follows.
func TestPowerLossAtAnyStepOfTheRedoFileIsNoDamage(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(4, 4)), vfs.NewCrashableMem()
	var r *replica
	crash := func(fs *vfs.MemFS) *vfs.MemFS {
		return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
	}
	beforeEachStep := func(fs vfs.FS, do func()) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if r != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				do()
			}
			return nil
		}))
	}
	check := func(left vfs.FS) {
		if m := restarted(t, left); m.damaged() || m.End < r.voter.voted {
			t.Fatalf("after a vote for %d, the next process says %+v", r.voter.voted, m)
		}
	}
	p := bootRedoing(t, beforeEachStep(fs, func() {
		left := crash(fs)
		if err := redoDisk(beforeEachStep(left, func() { check(crash(left)) })).ReplayRedo(); err != nil {
			t.Fatal(err)
		}
		check(left)
	}), redoneSince)
	r = p.ensure(0)
	for range 20 {
		p.voteForOne(drawSize(random))
	}
}

func TestTornMarkIsMadeAgainFromTheRedoFile(t *testing.T) {
	fs := vfs.NewMem()
	p := bootRedoing(t, fs, redoneSince)
	p.voteForOne(0)
	voted := p.voteForOne(0)
	rewrite(t, fs, p.ensure(0).head().appending.path, func(data []byte) []byte { clear(data[20:markSize]); return append(data, 1, 2, 3) })
	if m := restarted(t, fs); m.damaged() || m.End != voted {
		t.Errorf("the next process says %+v", m)
	}
}

func TestRedoFileOfAnotherHistoryIsNotReplayed(t *testing.T) {
	ours, theirs := vfs.NewMem(), vfs.NewMem()
	bootRedoing(t, ours, redoneSince).voteForOne(0)
	other := bootRedoing(t, theirs, redoneSince)
	other.epoch.Generation++
	other.voteForOne(0)
	other.voteForOne(0)
	files := filesOf(ours)
	files[testRedo] = filesOf(theirs)[testRedo]
	if m := restarted(t, diskWith(t, files)); m.claims() != testEntry(1).Closed() {
		t.Errorf("the next process says %+v", m)
	}
}

// A log's end is read at once when its epoch ends, and the segment may take long to get it.
func TestEntriesCanBeReadUntilTheirSegmentHasThem(t *testing.T) {
	p := bootRedoing(t, vfs.NewMem(), redoneSince)
	for range 4 {
		p.syncOne(0)
	}
	r := p.ensure(0)
	r.end()
	for range 2 {
		if got := r.read(2, 5, math.MaxInt); len(got) != 3 || got[2].Closed() != testEntry(4).Closed() {
			t.Errorf("%d entries can be read", len(got))
		}
		p.env.Settle()
	}
	if len(r.head().cache) > 0 {
		t.Errorf("%d entries stay in memory", len(r.head().cache))
	}
}

// Nothing asks for the segment to be written here, so the file fills.
func TestFullRedoFileOverwritesNothing(t *testing.T) {
	fs := vfs.NewMem()
	p := bootRedoing(t, fs, redoneSince)
	for range 3 * leastRedoPages {
		p.syncOne(0)
		if m := restarted(t, diskWith(t, filesOf(fs))); m.damaged() || m.End != p.ensure(0).synced() {
			t.Fatalf("with %d synced, the next process says %+v", p.ensure(0).synced(), m)
		}
	}
}

func TestVoterDoesWithoutARedoFileUntilThereIsRoom(t *testing.T) {
	fs, full := vfs.NewMem(), true
	p := bootRedoing(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full && op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, testRedo) {
			return errorfs.ErrInjected
		}
		return nil
	})), redoneSince)
	p.voteForOne(0)
	if voted := p.voteForOne(0); voted != testEntry(2).Closed() || filesOf(fs)[testRedo+draftSuffix] != nil {
		t.Fatalf("it has voted for %d, or has left a draft", voted)
	}
	full, p.env.Time = false, p.env.Time+remakeAfter
	if p.voteForOne(0); p.redo.file == nil {
		t.Error("the file was not made later")
	}
}

func TestSectorHasRoomForItsLargestFields(t *testing.T) {
	s := sector{
		mark{redoneSince, point{math.MaxUint32, cluster.Never}, point{math.MaxUint32, cluster.Never}}, 1 << 40, mostRedoPages, mostRedoPages,
		segmentID{math.MaxUint32, math.MaxUint32}, math.MaxUint32, mostRedoPages / redoParts * uncached.Page, make([]byte, sectorData),
	}
	if size := recordHeader + len(wire.Append(nil, &s)); size > sectorSize {
		t.Errorf("it takes %d bytes", size)
	}
}

// A write to the redo file is slow, and the segment's turn comes meanwhile. The power then fails with only the segment's mark written.
func TestSegmentsMarkNeverOutrunsTheRedoFile(t *testing.T) {
	for name, askForSegment := range map[string]func(process){
		"in time":          func(p process) { p.tendRedo(p.env.Time + settleAfter) },
		"at its log's end": func(p process) { p.ensure(0).end() },
	} {
		fs := vfs.NewMem()
		p := bootRedoing(t, fs, redoneSince)
		p.voteForOne(0)
		voted, r := p.voteForOne(0), p.ensure(0)
		files, path := filesOf(fs), r.head().appending.path
		r.add(testEntry(r.next()))
		r.write()
		slow := p.env.TakeJobs()
		askForSegment(p)
		p.env.Settle()
		copy(files[path], filesOf(fs)[path][:markSize])
		if m := restarted(t, diskWith(t, files)); m.damaged() || m.End != voted {
			t.Errorf("%s: after a vote for %d, the next process says %+v", name, voted, m)
		}

		for _, job := range slow {
			job()
		}
		askForSegment(p)
		p.env.Settle()
		files = filesOf(fs)
		files[testRedo] = nil
		if m := restarted(t, diskWith(t, files)); m.damaged() || m.End != testEntry(3).Closed() {
			t.Errorf("%s: the segment has not caught up, and the next process says %+v", name, m)
		}
	}
}
