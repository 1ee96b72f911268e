package fault

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/uncached"
)

// Disk is a node's file system. It is the real one, but can be slow, be full or fail, and keeps the ledgers
// from which LoseUnsynced undoes what was not synced.
//
// Content is durable once its file is synced, and a name once its folder is. All that is on disk when the node starts counts as synced.
type Disk struct {
	vfs.FS
	setting   *diskSetting
	ledgerDir string
	names     names

	mu sync.Mutex
	// ledgers has one for each file that is open for writing, or was closed with writes not synced.
	ledgers map[inode]*ledger
}

// Disk returns a node's file system. It empties ledgerDir, which must not be under the node's data:
// that may have been replaced since the node last ran.
func (b *Board) Disk(node int, ledgerDir string) (*Disk, error) {
	namesDir := filepath.Join(ledgerDir, namesFolder)
	if err := errors.Join(os.RemoveAll(ledgerDir), os.MkdirAll(namesDir, 0o700)); err != nil {
		return nil, err
	}
	return &Disk{FS: vfs.Default, setting: &b.disks[node], ledgerDir: ledgerDir, names: names{dir: namesDir, settleAfter: settleAfter}, ledgers: map[inode]*ledger{}}, nil
}

func (d *Disk) needSpace(op, name string) error {
	if d.setting.full.Load() {
		return &fs.PathError{Op: op, Path: name, Err: syscall.ENOSPC}
	}
	return nil
}

func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.needSpace("create", name); err != nil {
		return nil, err
	}
	d.forget(name)
	var f vfs.File
	err := d.names.replace(name, "", func() (err error) { f, err = d.FS.Create(name, category); return err })
	return d.writable(name, f, err)
}

func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	if _, err := os.Stat(name); errors.Is(err, fs.ErrNotExist) {
		return d.Create(name, category)
	}
	var shadow []byte
	if slices.Contains(opts, vfs.OpenOption(uncached.Option{})) {
		var err error
		if shadow, err = os.ReadFile(name); err != nil {
			return nil, err
		}
	}
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	if f, err = d.writable(name, f, err); err == nil && shadow != nil {
		f.(*file).ledger.setShadow(shadow)
	}
	return f, err
}

func (d *Disk) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldname, newname); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(newname, category)
}

func (d *Disk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d, name: name}, nil
}

func (d *Disk) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d, name: name, folder: true}, nil
}

func (d *Disk) MkdirAll(dir string, perm os.FileMode) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return d.FS.MkdirAll(dir, perm)
	}
	if err := errors.Join(d.needSpace("mkdir", dir), d.MkdirAll(filepath.Dir(dir), perm)); err != nil {
		return err
	}
	return d.names.apply(dir, "", func(*change) error { return d.FS.MkdirAll(dir, perm) })
}

func (d *Disk) Rename(oldname, newname string) error {
	d.forget(newname)
	return d.names.replace(newname, filepath.Clean(oldname), func() error { return d.FS.Rename(oldname, newname) })
}

func (d *Disk) Remove(name string) error {
	if info, err := os.Lstat(name); err != nil || info.IsDir() {
		return d.FS.Remove(name) // It may have to refuse.
	}
	return d.RemoveAll(name)
}

func (d *Disk) RemoveAll(name string) error {
	d.forget(name)
	if _, err := os.Lstat(name); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return d.names.remove(name)
}

func (d *Disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if d.setting.full.Load() {
		usage.UsedBytes, usage.AvailBytes = usage.TotalBytes, 0
	}
	return usage, err
}

func (d *Disk) Unwrap() vfs.FS { return d.FS }

// writable gives a file that was just opened its ledger.
func (d *Disk) writable(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.ledgers[inodeOf(info)]
	if l == nil {
		if l, err = newLedger(d.ledgerDir, info); err != nil {
			return nil, errors.Join(err, f.Close())
		}
		d.ledgers[l.inode] = l
	}
	l.users++
	return &file{File: f, disk: d, name: name, ledger: l}, nil
}

// borrow returns the ledger of a file if it has one. The caller must release it.
func (d *Disk) borrow(info fs.FileInfo) *ledger {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.ledgers[inodeOf(info)]
	if l != nil {
		l.users++
	}
	return l
}

func (d *Disk) release(l *ledger, removed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l.removed = l.removed || removed
	if l.users--; l.users == 0 && (l.removed || l.clean()) {
		delete(d.ledgers, l.inode)
		l.discard()
	}
}

// forget drops the ledgers of the files at or under path, which are about to go, since their inodes
// will be used again.
func (d *Disk) forget(path string) {
	_ = filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
		if err != nil {
			return nil // what is not there has no ledger
		}
		if l := d.borrow(info); l != nil {
			d.release(l, info.Sys().(*syscall.Stat_t).Nlink == 1)
		}
		return nil
	})
}

type file struct {
	vfs.File
	disk   *Disk
	name   string
	folder bool
	ledger *ledger // nil unless the file is open for writing
	offset int64   // of the next Read or Write
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	f.offset += int64(n)
	return n, err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.write(p, f.offset, func() (int, error) { return f.File.Write(p) })
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	return f.write(p, offset, func() (int, error) { return f.File.WriteAt(p, offset) })
}

func (f *file) write(p []byte, offset int64, do func() (int, error)) (int, error) {
	if err := f.disk.needSpace("write", f.name); err != nil {
		return 0, err
	}
	if f.ledger == nil {
		return do()
	}
	return f.ledger.write(f.File, p, offset, do)
}

// BeginDirect implements actor.DirectFile, for as long as nothing is wrong with the disk.
func (f *file) BeginDirect(pieces []actor.Piece) (fd uintptr, end func(synced bool) error) {
	if setting := f.disk.setting; f.ledger == nil || setting.full.Load() || setting.failing.Load() || setting.delay.Load() > 0 {
		return 0, nil
	}
	return f.Fd(), f.ledger.beginDirect(f.File, pieces)
}

func (f *file) Preallocate(offset, length int64) error {
	if err := f.disk.needSpace("fallocate", f.name); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo starts write-back, and promises nothing even where the real one would.
func (f *file) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *file) sync(do func() error) error {
	slowly := func() error {
		for began := now(); ; {
			left := time.Duration(f.disk.setting.delay.Load()) - now().sub(began)
			if left <= 0 {
				return do()
			}
			time.Sleep(min(left, recheck))
		}
	}
	if f.folder {
		return f.disk.names.sync(f.name, slowly)
	} else if f.ledger != nil && f.disk.setting.failing.CompareAndSwap(true, false) {
		return errors.Join(&fs.PathError{Op: "sync", Path: f.name, Err: syscall.EIO}, f.ledger.drop(f.File))
	} else if f.ledger != nil {
		return f.ledger.sync(f.File, slowly)
	}
	// A sync through any descriptor counts for the whole file.
	info, err := f.Stat()
	if err != nil {
		return err
	}
	l := f.disk.borrow(info)
	if l == nil {
		return slowly()
	}
	defer f.disk.release(l, false)
	return l.sync(f.File, slowly)
}

func (f *file) Close() error {
	if f.ledger != nil {
		f.disk.release(f.ledger, false)
		f.ledger = nil
	}
	return f.File.Close()
}
