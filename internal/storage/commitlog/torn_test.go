package commitlog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

// bothLayouts has a format of each.
var bothLayouts = []wire.Format{wire.Format11, wire.Format12}

func bootIn(t *testing.T, fs vfs.FS, format wire.Format) process {
	return bootOn(t, Disk{FS: fs, Dir: "data/log", SegmentBytes: 20 << 10}, format, 1, 3)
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

// sizes are those of some entries. They stay within a page, cross its end, skip some, and begin a new segment.
var sizes = []int{0, 900, 3000, 100, 3900, 9000, 0, 5000, 0, 5000, 100}

func filesOf(fs vfs.FS) folder {
	files := folder{}
	names, _ := fs.List("data/log")
	for _, name := range names {
		files["data/log/"+name], _ = readAt(fs, "data/log/"+name, 0, -1)
	}
	files[testWatermark], _ = readAt(fs, testWatermark, 0, -1)
	return files
}

// tearingFS shows, before each sync of a file that has its name, what a power loss in that could leave.
type tearingFS struct {
	vfs.FS
	random *rand.Rand
	show   func(folder)
}

type tearingFile struct {
	vfs.File
	fs   *tearingFS
	path string
	// synced is what the file had before the writes to pages.
	synced []byte
	pages  []int
}

func (fs *tearingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return &tearingFile{File: f, fs: fs, path: strings.TrimSuffix(name, draftSuffix)}, err
}

func (fs *tearingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, opts...)
	return &tearingFile{File: f, fs: fs, path: name}, err
}

func (f *tearingFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.pages == nil {
		f.synced, _ = readAt(f.fs.FS, f.path, 0, -1)
	}
	for page := int(offset) / uncached.Page; page*uncached.Page < int(offset)+len(p); page++ {
		f.pages = append(f.pages, page)
	}
	return f.File.WriteAt(p, offset)
}

// SyncData makes garbage of each page in turn, of none, or of all. Of the others none have landed, or all, or any.
func (f *tearingFile) SyncData() error {
	files, pages, random := filesOf(f.fs.FS), f.pages, f.fs.random
	f.pages = nil
	written := files[f.path]
	for try := 0; written != nil && pages != nil && f.fs.show != nil && try < 3*(len(pages)+2); try++ {
		data := overwrite(slices.Clone(f.synced), int64(len(written)), nil)
		for i, page := range pages {
			left := data[page*uncached.Page : min((page+1)*uncached.Page, len(data))]
			if i == try/3 || try/3 > len(pages) {
				for at := range left {
					left[at] = byte(random.Uint32())
				}
			} else if try%3 == 1 || try%3 == 2 && random.IntN(2) == 0 {
				copy(left, written[page*uncached.Page:])
			}
		}
		if try%3 != 1 && random.IntN(2) == 0 {
			data = data[:len(f.synced)]
		}
		f.fs.show(files.with(folder{f.path: data}))
	}
	return f.File.SyncData()
}

// This is G5 of journal/one-sync.md. What is synced must stay even if it has had no vote, since a cut may count it as a copy.
func TestNoTornWriteHarmsAnEarlierEntry(t *testing.T) {
	for _, format := range bothLayouts {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(5, 5))
			fs := &tearingFS{FS: vfs.NewMem(), random: random}
			p, shown := bootIn(t, fs, format), 0
			fs.show = func(left folder) {
				synced := p.ensure(0).synced()
				// The power may fail again as the start mends the file.
				again := &tearingFS{FS: left.disk(t), random: random}
				if shown++; shown%4 == 0 {
					again.show = func(left folder) { expectWhole(t, "in a start", left.disk(t), synced) }
				}
				expectWhole(t, "in a write", again, synced)
			}
			for _, size := range sizes {
				p.voteForOne(size)
			}
			if shown < 200 {
				t.Errorf("only %d ways were tried", shown)
			}
		})
	}
}

func TestTornWriteOfAReplayHarmsNoEntry(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(6, 6))
	for _, m := range append(recordedMoments(t, "voted"), recordedMoments(t, "faults")...) {
		restart(t, &tearingFS{FS: m.files.disk(t), random: random, show: func(left folder) { expectWhole(t, m.name, left.disk(t), m.voted) }})
	}
}

// The watermark and the next entries are written side by side, and both are torn. Those entries have had no vote.
func TestTornWatermarkBesideATornWriteIsNoDamage(t *testing.T) {
	t.Parallel()
	for _, format := range bothLayouts {
		fs := &tearingFS{FS: vfs.NewMem(), random: rand.New(rand.NewPCG(7, 7))}
		p := bootIn(t, fs, format)
		for range 2 { // The watermark's writes take turns.
			p.syncOne(100)
			synced, watermarks := p.ensure(0).synced(), [][]byte(nil)
			fs.show = func(left folder) { watermarks = append(watermarks, left[testWatermark]) }
			p.Flush()
			p.env.Settle()
			fs.show = func(left folder) {
				for _, torn := range watermarks {
					expectWhole(t, fmt.Sprint("format ", format), left.with(folder{testWatermark: torn}).disk(t), synced)
				}
			}
			p.syncOne(5000)
			fs.show = nil
		}
	}
}

// The node votes on in the same log, and starts again. The end that the first start took for torn must not be damage then.
func TestTornWriteIsNotHeldAgainstLaterVotes(t *testing.T) {
	for _, format := range bothLayouts {
		fs := &tearingFS{FS: vfs.NewMem(), random: rand.New(rand.NewPCG(8, 8))}
		p := bootIn(t, fs, format)
		p.voteForOne(100)
		fs.show = func(left folder) {
			disk := left.disk(t)
			expectWhole(t, fmt.Sprint("format ", format), disk, bootIn(t, disk, format).voteForOne(5000))
		}
		r := p.ensure(0)
		for range 3 {
			r.add(append(testEntry(r.next()), make([]byte, 5000)...))
		}
		r.write()
		p.env.Settle()
	}
}

// These are G1 to G4 of journal/one-sync.md, for a segment and its images.
func TestNoFaultOfASegmentOrItsImagesHidesAVote(t *testing.T) {
	t.Parallel()
	for _, format := range bothLayouts {
		random, fs := rand.New(rand.NewPCG(9, 9)), vfs.NewMem()
		p := bootIn(t, fs, format)
		past, before := []folder{filesOf(fs)}, clock.Timestamp(0)
		for write, size := range sizes {
			voted, files := p.voteForOne(size), filesOf(fs)
			check := func(what string, least clock.Timestamp, changes folder) {
				t.Helper()
				left := files.with(changes).disk(t)
				restart(t, left) // A start must not make the disk pass for whole.
				if m := restart(t, left).sealed(); m.claims() < least {
					t.Fatalf("in format %d after write %d, with %s, a vote for %d has become %+v", format, write, what, least, m)
				}
			}
			expectWhole(t, "no watermark", files.with(folder{testWatermark: nil}).disk(t), voted)
			segment := files.lastSegment()
			for _, path := range []string{segment, segment + imagesSuffix} {
				old := past[random.IntN(len(past))]
				check(path+" removed", voted, folder{path: nil})
				check(path+" put back", voted, folder{path: old[path]})
				for _, data := range slices.Concat(spoilings(files[path], random), spoilings(files[path], random)) {
					check(path+" spoiled", voted, folder{path: data})
					check(path+" spoiled, and no watermark", voted, folder{path: data, testWatermark: nil})
					check(path+" spoiled, and an old watermark", before, folder{path: data, testWatermark: old[testWatermark]})
				}
			}
			past, before = append(past, files), voted
		}
	}
}

// A slot and the last write go bad together, and the watermark is lost. The one that the start makes must not excuse that.
func TestLostSlotAndLastWriteHideNoVote(t *testing.T) {
	fs := vfs.NewMem()
	p := bootIn(t, fs, wire.Format12)
	p.voteForOne(100)
	voted, files := p.voteForOne(100), filesOf(fs)
	data := files[files.lastSegment()]
	data[20] ^= 0xff
	data[len(data)-1] ^= 0xff
	left := files.with(folder{testWatermark: nil}).disk(t)
	for range 3 {
		if m := restart(t, left).sealed(); m.End == voted || m.claims() < voted {
			t.Fatalf("a vote for %d has become %+v", voted, m)
		}
	}
}

func TestOneBadSlotIsNoDamage(t *testing.T) {
	fs := vfs.NewMem()
	p := bootIn(t, fs, wire.Format12)
	for _, size := range sizes {
		voted, files := p.voteForOne(size), filesOf(fs)
		for slot := range int64(imageSlots) {
			data := slices.Clone(files[files.lastSegment()])
			data[slot*markInSlots.slotSize()+20] ^= 0xff
			expectWhole(t, "a bad slot", files.with(folder{files.lastSegment(): data}).disk(t), voted)
			expectWhole(t, "a bad slot, and no watermark", files.with(folder{files.lastSegment(): data, testWatermark: nil}).disk(t), voted)
		}
	}
}

// Release 0.3.0 must find the same bytes as it would have written, and nothing of the images once the segment is finished.
func TestUnfinalizedSegmentsHaveTheBytesOfTheLastRelease(t *testing.T) {
	moments := recordedMoments(t, "voted")
	last := moments[len(moments)-1]
	theirs, ours := last.files.disk(t), vfs.NewMem()
	written := restart(t, theirs).ensure(0)
	p := bootOn(t, Disk{FS: ours, Dir: "data/log", SegmentBytes: 40 << 10}, wire.Format11, 1, 3)
	for index := uint64(firstIndex); index < written.next(); index++ {
		p.voteForOne(len(written.read(index, index+1, 0)[0]) - len(testEntry(index)))
	}
	p.ensure(0).end()
	p.env.Settle()
	segments := func(fs vfs.FS) folder {
		files := filesOf(fs)
		maps.DeleteFunc(files, func(path string, _ []byte) bool { return !strings.Contains(path, ".log") })
		return files
	}
	if !maps.EqualFunc(segments(ours), segments(theirs), bytes.Equal) {
		t.Errorf("the files %v differ from %v", slices.Sorted(maps.Keys(segments(ours))), slices.Sorted(maps.Keys(segments(theirs))))
	}
}

// lingering is a process that goes on after a crash, as a node does until its clients have gone.
type lingering struct {
	*actortest.Env
	crashed *bool
}

func (e lingering) Crash(error) { *e.crashed = true }

// Each write or sync fails in turn, with those of the watermark and of the entries side by side. Only the other of the two may still end.
func TestNothingIsWrittenOrSentAfterAFailure(t *testing.T) {
	t.Parallel()
	for _, format := range bothLayouts {
		for failing, crashed := 0, true; crashed; failing++ {
			crashed = false
			mem, left, failedFile, ended := vfs.NewMem(), -1, "", false
			p := bootIn(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind != errorfs.OpFileWriteAt && op.Kind != errorfs.OpFileSyncData {
					return nil
				} else if ended || crashed && (op.Path == testWatermark) == (failedFile == testWatermark) {
					t.Fatalf("in format %d, %s is written after failure %d", format, op.Path, failing)
				} else if left--; left == -1 {
					failedFile = op.Path
					return syscall.EIO
				}
				return nil
			})), format)
			r, env := p.ensure(0), lingering{p.env, &crashed}
			p.Logs.env, r.env, r.head().env, left = env, env, env, failing
			for _, size := range sizes {
				r.add(append(testEntry(r.next()), make([]byte, size)...))
				p.Flush()
				p.env.Settle()
				ended = crashed
			}
			if !crashed {
				continue
			}
			voted := r.voter.voted
			p.env.Take()
			p.Handle(p.board.Self, &Seal{Name: r.name, Revision: p.epoch.Revision})
			if p.Flush(); len(p.env.Take()) > 0 || r.voter.voted != voted || !p.board.LogStuck.Load() {
				t.Fatalf("in format %d, the log goes on after failure %d", format, failing)
			}
			p.Close()
			expectWhole(t, "after a failure", mem, voted)
		}
	}
}

// refusedEndFS cannot give the last page of a segment, nor write less than all of it. So it is on ext4 once its write has failed.
type refusedEndFS struct {
	vfs.FS
	page int64
}

type refusedEndFile struct {
	vfs.File
	fs *refusedEndFS
}

func (fs *refusedEndFS) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".log") {
		return f, err
	}
	return refusedEndFile{f, fs}, nil
}

func (fs *refusedEndFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	return fs.wrap(name, f, err)
}

func (fs *refusedEndFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, opts...)
	return fs.wrap(name, f, err)
}

func (f refusedEndFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset+int64(len(p)) > f.fs.page {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func (f refusedEndFile) WriteAt(p []byte, offset int64) (int, error) {
	if end := offset + int64(len(p)); offset <= f.fs.page && end >= f.fs.page+uncached.Page {
		f.fs.page = 1 << 40
	} else if end > f.fs.page {
		return 0, errors.New("the rest of the page cannot be read")
	}
	return f.File.WriteAt(p, offset)
}

func TestNodeStartsThoughTheLastPageOfAFailedWriteCannotBeRead(t *testing.T) {
	for _, format := range bothLayouts {
		for _, size := range []int{100, 5000, 9000} {
			fs := vfs.NewMem()
			p := bootIn(t, fs, format)
			voted := p.voteForOne(5000)
			p.syncOne(size)
			files := filesOf(fs)
			last := int64(len(files[files.lastSegment()])-1) / uncached.Page * uncached.Page
			expectWhole(t, fmt.Sprint("format ", format), &refusedEndFS{fs, last}, voted)
		}
	}
}
