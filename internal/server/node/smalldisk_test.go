package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5/pgconn"
)

// smallDisk fails the writes that would take its files beyond a size.
type smallDisk struct {
	vfs.FS
	size int64
	full atomic.Bool

	mu sync.Mutex
	// sizes are shared with the open files, which may be renamed.
	sizes map[string]*int64
	used  int64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	used := d.usage()
	return vfs.DiskUsage{TotalBytes: uint64(d.size), AvailBytes: uint64(d.size - used), UsedBytes: uint64(used)}, nil
}

func (d *smallDisk) usage() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.used
}

// replace frees the room of a file, and gives its name to another, or to none.
func (d *smallDisk) replace(name, by string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if size := d.sizes[name]; size != nil {
		d.used, *size = d.used-*size, 0
	}
	d.sizes[name], d.sizes[by] = d.sizes[by], nil
}

func (d *smallDisk) Remove(name string) error {
	d.replace(name, "")
	return d.FS.Remove(name)
}

func (d *smallDisk) Rename(from, to string) error {
	d.replace(to, from)
	return d.FS.Rename(from, to)
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.replace(name, "")
	f, err := d.FS.Create(name, category)
	return d.watch(f, name), err
}

func (d *smallDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	return d.watch(f, name), err
}

func (d *smallDisk) watch(f vfs.File, name string) vfs.File {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.sizes[name] == nil {
		d.sizes[name] = new(int64)
	}
	return &smallFile{File: f, disk: d, size: d.sizes[name]}
}

type smallFile struct {
	vfs.File
	disk    *smallDisk
	size    *int64
	written int64
}

func (f *smallFile) grow(size int64) error {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	more := max(size-*f.size, 0)
	if d.used+more > d.size {
		d.full.Store(true)
		return syscall.ENOSPC
	}
	*f.size, d.used = *f.size+more, d.used+more
	return nil
}

func (f *smallFile) Write(p []byte) (int, error) {
	if err := f.grow(f.written + int64(len(p))); err != nil {
		return 0, err
	}
	f.written += int64(len(p))
	return f.File.Write(p)
}

func (f *smallFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.grow(offset + int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

func (f *smallFile) Preallocate(offset, length int64) error { return f.grow(offset + length) }

func TestSmallDisksKeepRoomAndGiveItBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills three disks twice")
	}
	const size, historyMiB, rowsAtOnce = 400 << 20, 64, 2000
	var disks []*smallDisk
	address := startClusterWith(t, func(o *Options) {
		disk := &smallDisk{FS: vfs.Default, size: size, sizes: map[string]*int64{}}
		o.Machine.FS, o.Cluster.HistoryMiB, disks = disk, historyMiB, append(disks, disk)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	try := func(sql string) error {
		t.Helper()
		if ctx.Err() != nil || slices.ContainsFunc(disks, func(d *smallDisk) bool { return d.full.Load() }) {
			t.Fatalf("before %s, a disk has been full, or time is up (%v); the first has %d MiB", sql, ctx.Err(), disks[0].usage()>>20)
		}
		c, err := pgconn.Connect(ctx, "postgres://tidewater@"+address+"/tidewater")
		if err != nil {
			return err
		}
		defer c.Close(ctx)
		return c.Exec(ctx, sql).Close()
	}
	must := func(sql string) {
		t.Helper()
		if err := try(sql); err != nil {
			t.Fatalf("%s: %v", sql, err)
		}
	}
	// fill inserts until even a few rows are refused, and the logs have been trimmed to make room for more.
	fill := func() (rows int) {
		for n := rowsAtOnce; n > 10; {
			err := try(fmt.Sprintf("INSERT INTO t SELECT k, repeat(md5(k::text), 32) FROM generate_series(%d, %d) k", rows, rows+n-1))
			switch refusal, _ := errors.AsType[*pgconn.PgError](err); {
			case err == nil:
				rows += n
			case refusal == nil || refusal.Code != "53000":
				t.Fatal(err)
			case rows < size/2/1024:
				time.Sleep(50 * time.Millisecond)
			case strings.Contains(refusal.Message, "disk"):
				n /= 2
			}
		}
		return rows
	}
	for try("CREATE TABLE IF NOT EXISTS t (k int PRIMARY KEY, v text)") != nil {
		time.Sleep(50 * time.Millisecond)
	}
	for _, emptying := range []string{"DELETE", "DROP TABLE t"} {
		rows := fill()
		t.Logf("%d rows take %d MiB", rows, disks[0].usage()>>20)
		must("SELECT count(*) FROM t")
		if emptying != "DELETE" {
			must(emptying)
		}
		for from := 0; emptying == "DELETE" && from < rows; from += 10 * rowsAtOnce {
			must(fmt.Sprintf("DELETE FROM t WHERE k BETWEEN %d AND %d", from, from+10*rowsAtOnce-1))
		}
		for slices.ContainsFunc(disks, func(d *smallDisk) bool { return d.usage() > size/4 }) {
			must("SELECT 1")
			time.Sleep(100 * time.Millisecond)
		}
		t.Logf("%s has given the room back", emptying)
	}
}
