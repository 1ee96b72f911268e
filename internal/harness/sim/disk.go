package sim

import (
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

	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/commitlog"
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
	// failing, if not nil, makes one of the next writes or syncs fail, and says what that leaves.
	failing *rand.Rand
	// spoiled says that a fault may have changed synced data. Otherwise the logs must keep all that they had when the last process ended.
	spoiled bool
	logged  []cluster.Stretch
	// ahead is how long the running job has taken. Its clock shows that only after its first sync.
	ahead  time.Duration
	onSync func(data []byte)
}

func newDisk() *disk {
	return &disk{names: map[string]*inode{}, durable: map[string]*inode{}, engine: engine{versions: []table{nil}}, onSync: func([]byte) {}}
}

// copy returns what a backup of the files would hold.
func (d *disk) copy() *disk {
	c := newDisk()
	c.spoiled = true
	for name, n := range d.names {
		c.names[name] = n.clone()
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

// fails reports whether this is the write or the sync that fails. The file's pages are then dropped, as they are on the disk.
func (d *disk) fails(n *inode) bool {
	random := d.failing
	if random == nil || random.IntN(3) > 0 {
		return false
	}
	if d.failing = nil; n != nil {
		n.tear(random)
	}
	return true
}

// losePower keeps or undoes each change of a name that was not synced, and tears each file.
func (d *disk) losePower(random *rand.Rand) {
	either := maps.Clone(d.names)
	maps.Copy(either, d.durable)
	for _, name := range slices.Sorted(maps.Keys(either)) {
		n := oneOf(random, d.names[name], d.durable[name], d.durable[name])
		if n == nil {
			delete(d.names, name)
			continue
		}
		n.tear(random)
		d.names[name] = n
	}
	d.durable = maps.Clone(d.names)
}

// damage tears the end off a file, or inverts one of its bytes, and returns its name.
func (d *disk) damage(random *rand.Rand, tear bool) string {
	names := slices.Sorted(maps.Keys(d.names))
	if len(names) == 0 {
		return "nothing"
	}
	name := oneOf(random, names...)
	d.spoiled = true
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

func (f *file) Write(p []byte) (int, error) { return f.WriteAt(p, int64(len(f.data))) }

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.disk.change(); err != nil {
		return 0, err
	}
	if f.write(p, int(offset)); f.disk.fails(f.inode) {
		return 0, errDisk
	}
	return len(p), nil
}

func (f *file) SyncData() error {
	if err := f.disk.change(); err != nil || f.disk.fails(f.inode) {
		return errDisk
	}
	if strings.HasSuffix(f.name, ".log") || strings.HasSuffix(f.name, ".log.new") {
		// A torn record can show a value that no restart will get back.
		from := min(max(f.counted, commitlog.HeaderOffset(f.data)), len(f.data))
		f.counted = from + commitlog.WholeRecords(f.data[from:])
		f.disk.onSync(f.data[from:f.counted])
	}
	f.sync()
	f.disk.ahead = 0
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
	if d.change() != nil || d.fails(nil) {
		return errDisk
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
