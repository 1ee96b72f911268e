package sim

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
)

var errDisk = errors.New("the disk has failed")

// disk is the part of vfs.FS that the cores use. A name is durable once its folder has been synced,
// and data once its file has. Pebble's own crashable file system would do, if it could be replayed.
type disk struct {
	vfs.FS
	// names is what a process sees, and durable what is sure to outlast a power loss.
	names, durable map[string]*inode
	engine         engine

	// fuse, if not 0, is 1 plus the number of changes that succeed before all fail.
	fuse int
	// failSync makes the next sync of a file fail.
	failSync bool
	// ahead is how long the running job has taken. Its clock shows that only after its first sync.
	ahead  time.Duration
	onSync func(data []byte)
}

type inode struct {
	data []byte
	// synced is the length of the data that is durable.
	synced int
	// overwritten has what the data had before each overwrite since the last sync.
	overwritten []actor.Piece
	// spared holds the records that outlasted a power loss by luck. They count once the file is synced.
	spared []byte
	// rotten says that bytes of it may have been inverted.
	rotten bool
	// hole is where a power loss has left zeros or garbage, or 0.
	hole int
}

func newDisk() *disk {
	return &disk{names: map[string]*inode{}, durable: map[string]*inode{}, engine: engine{versions: []table{nil}}, onSync: func([]byte) {}}
}

// copy returns what a backup of the files would hold.
func (d *disk) copy() *disk {
	c := newDisk()
	for name, n := range d.names {
		c.names[name] = &inode{slices.Clone(n.data), n.synced, slices.Clone(n.overwritten), slices.Clone(n.spared), n.rotten, n.hole}
	}
	c.durable, c.engine.versions[0] = maps.Clone(c.names), d.engine.versions[0]
	return c
}

// failAfter runs work on a disk that takes only so many more changes.
func (d *disk) failAfter(changes int, work func()) {
	d.fuse = 1 + changes
	work()
	d.fuse = 0
}

func (d *disk) change() error {
	if d.fuse == 1 {
		return errDisk
	}
	d.fuse = max(d.fuse-1, 0)
	return nil
}

// losePower keeps or undoes each change of a name that was not synced, and each overwrite. It cuts
// each file anywhere beyond what was synced.
func (d *disk) losePower(random *rand.Rand) {
	either := maps.Clone(d.names)
	maps.Copy(either, d.durable)
	for _, name := range slices.Sorted(maps.Keys(either)) {
		n := oneOf(random, d.names[name], d.durable[name], d.durable[name])
		if n == nil {
			delete(d.names, name)
			continue
		}
		for _, old := range slices.Backward(n.overwritten) {
			if random.IntN(2) == 0 {
				copy(n.data[min(int(old.Offset), len(n.data)):], old.Data)
			}
		}
		n.data, n.overwritten = n.data[:n.synced+oneOf(random, 0, random.IntN(len(n.data)-n.synced+1))], nil
		n.spared = append(n.spared, wholeRecords(n.data[n.synced:])...)
		d.names[name], n.synced = n, len(n.data)
	}
	d.durable = maps.Clone(d.names)
}

// scramble lets what was not synced outlast a power loss at its full length, but with zeros or garbage in some part.
func (n *inode) scramble(random *rand.Rand) {
	from := n.synced + random.IntN(len(n.data)-n.synced)
	written := slices.Clone(n.data)
	hole, garbage := n.data[from:from+1+random.IntN(len(n.data)-from)], random.IntN(2)
	for i := range hole {
		hole[i] = byte(garbage * random.IntN(256))
	}
	// A zero in place of a zero harms no record.
	intact := from
	for intact < len(written) && n.data[intact] == written[intact] {
		intact++
	}
	n.spared = append(n.spared, wholeRecords(n.data[n.synced:intact])...)
	n.synced, n.hole = len(n.data), from
}

// wholeRecords drops a torn record from the end of a log's data: it can show a value that no restart
// will get back. A record is four bytes of length, four of checksum, and its body.
func wholeRecords(data []byte) []byte {
	whole := 0
	for len(data)-whole >= 8 {
		end := whole + 8 + int(binary.LittleEndian.Uint32(data[whole:]))
		if end > len(data) {
			break
		}
		whole = end
	}
	return data[:whole]
}

// damage tears the end off a file, or inverts one of its bytes, and returns its name.
func (d *disk) damage(random *rand.Rand, tear bool) string {
	names := slices.Sorted(maps.Keys(d.names))
	if len(names) == 0 {
		return "nothing"
	}
	name := oneOf(random, names...)
	if segments := d.segments(); len(segments) > 0 && random.IntN(2) == 0 {
		name = segments[len(segments)-1] // These matter most.
	}
	if n := d.names[name]; len(n.data) > 0 && tear {
		n.data = n.data[:random.IntN(len(n.data))]
		n.synced = min(n.synced, len(n.data))
	} else if len(n.data) > 0 {
		n.data[random.IntN(len(n.data))] ^= 0xff
	}
	return name
}

// segments returns the paths of the logs' files, oldest first.
func (d *disk) segments() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.names)), func(name string) bool { return path.Ext(name) != ".log" })
}

func (d *disk) PathJoin(elements ...string) string { return strings.Join(elements, "/") }
func (d *disk) PathDir(name string) string         { return path.Dir(name) }
func (d *disk) MkdirAll(string, fs.FileMode) error { return nil }

func (d *disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.change(); err != nil {
		return nil, err
	}
	d.names[name] = new(inode)
	return d.Open(name)
}

func (d *disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if d.names[name] == nil {
		return nil, fs.ErrNotExist
	}
	return &file{disk: d, inode: d.names[name], name: name}, nil
}

func (d *disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.Open(name)
}

func (d *disk) OpenDir(name string) (vfs.File, error) { return &folder{disk: d, name: name}, nil }

func (d *disk) Remove(name string) error {
	err := d.change()
	if err == nil {
		delete(d.names, name)
	}
	return err
}

func (d *disk) Rename(from, to string) error {
	err := d.change()
	if err == nil {
		d.names[to] = d.names[from]
		delete(d.names, from)
	}
	return err
}

func (d *disk) List(dir string) (names []string, _ error) {
	for name := range d.names {
		if base, ok := strings.CutPrefix(name, dir+"/"); ok {
			names = append(names, base)
		}
	}
	slices.Sort(names)
	return names, nil
}

type file struct {
	vfs.File
	disk *disk
	*inode
	name string
	read int64
}

func (f *file) Close() error { return nil }
func (f *file) Fd() uintptr  { return vfs.InvalidFd }

func (f *file) Write(p []byte) (int, error) {
	if err := f.disk.change(); err != nil {
		return 0, err
	}
	f.data = append(f.data, p...)
	return len(p), nil
}

// WriteAt leaves no gap after the data.
func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.disk.change(); err != nil {
		return 0, err
	}
	old := f.data[offset:min(int(offset)+len(p), len(f.data)):len(f.data)]
	if len(old) > 0 {
		f.overwritten = append(f.overwritten, actor.Piece{Offset: offset, Data: slices.Clone(old)})
	}
	f.data = append(f.data, p[copy(old, p):]...)
	return len(p), nil
}

func (f *file) SyncData() error {
	if err := f.disk.change(); err != nil || f.disk.failSync {
		f.disk.failSync = false
		return errDisk
	}
	f.disk.onSync(f.spared)
	f.disk.onSync(f.data[f.synced:])
	f.synced, f.overwritten, f.spared, f.disk.ahead = len(f.data), nil, nil, 0
	return nil
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	if n = copy(p, f.data[min(int(offset), len(f.data)):]); n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.read)
	f.read += int64(n)
	return n, err
}

func (f *file) Stat() (vfs.FileInfo, error) { return fileInfo{size: int64(len(f.data))}, nil }

type fileInfo struct {
	vfs.FileInfo
	size int64
}

func (i fileInfo) Size() int64 { return i.size }

type folder struct {
	vfs.File
	disk *disk
	name string
}

func (f *folder) Close() error { return nil }

func (f *folder) Sync() error {
	d := f.disk
	if err := d.change(); err != nil {
		return err
	}
	inside := func(name string) bool {
		dir, _ := path.Split(name)
		return len(dir) == len(f.name)+1 && strings.HasPrefix(dir, f.name)
	}
	maps.DeleteFunc(d.durable, func(name string, _ *inode) bool { return inside(name) && d.names[name] == nil })
	for name, n := range d.names {
		if inside(name) {
			d.durable[name] = n
		}
	}
	return nil
}
