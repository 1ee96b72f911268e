// Package fault is the network, the clocks and the disks of a lab node, and the ways in which they fail.
//
// Nothing here listens on a socket. Faults are set on a Board, a file that the lab's commands and
// its nodes all map into memory. So a change is in effect as soon as it is stored, also for a node
// that is paused or dead, and it outlives a restart.
package fault

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MaxNodes is how many nodes a Board has room for. Nodes are known by their index.
const MaxNodes = 150

// recheck is how often whatever waits on a fault looks whether it has ended.
const recheck = 5 * time.Millisecond

// Board holds a lab's fault settings. It is safe for concurrent use, also by several processes.
type Board struct {
	*layout
	mapped []byte

	// Writers hold mu against this process and a lock on file against the others. Readers hold nothing.
	mu   sync.Mutex
	file *os.File
	// users has a shared lock from each process that has the board open.
	users *os.File
}

// layout is the content of the file. All zeros mean no fault.
type layout struct {
	links  [MaxNodes][MaxNodes]link // by sender, then receiver
	disks  [MaxNodes]diskSetting
	clocks [MaxNodes]clockSlots
	booted atomic.Int64 // see shareTime
}

// link is one direction of the path between two nodes.
type link struct {
	distance atomic.Int64 // the delay when healthy, in nanoseconds
	slowness atomic.Int64 // added to distance
	cut      atomic.Bool
	noise    noiseSetting

	// A bandwidth cap covers a group of links, which take turns on the busyUntil of one of them.
	group     atomic.Int32 // that link, counted along the rows of links
	bitRate   atomic.Int64 // 0 if there is no cap
	busyUntil atomic.Int64
}

func (l *link) delay() time.Duration { return time.Duration(l.distance.Load() + l.slowness.Load()) }

// clear reports whether bytes arrive at once.
func (l *link) clear() bool { return l.delay() == 0 && !l.cut.Load() && l.noise.loss.Load() == 0 }

type diskSetting struct {
	delay atomic.Int64
	full  atomic.Bool
	// failing makes the next sync of a file fail.
	failing atomic.Bool
}

// A Path leads from one node to another.
type Path struct{ From, To int }

// OpenBoard maps the board at path, and makes it if there is none.
func OpenBoard(path string) (*Board, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	const size = int(unsafe.Sizeof(layout{}))
	if err := file.Truncate(int64(size)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map %s: %w", path, err), file.Close())
	}
	b := &Board{layout: (*layout)(unsafe.Pointer(&mapped[0])), mapped: mapped, file: file}
	if b.users, err = os.OpenFile(path+".users", os.O_RDWR|os.O_CREATE, 0o600); err == nil {
		err = b.shareTime()
	}
	if err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

// Close unmaps the board. No Network, Clock or Disk made from it may be in use.
func (b *Board) Close() error {
	return errors.Join(unix.Munmap(b.mapped), b.file.Close(), b.users.Close())
}

func (b *Board) change(f func()) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := unix.Flock(int(b.file.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", b.file.Name(), err)
	}
	f()
	return unix.Flock(int(b.file.Fd()), unix.LOCK_UN)
}

func (b *Board) changeLinks(paths []Path, f func(*link)) error {
	return b.change(func() {
		for _, p := range paths {
			f(&b.links[p.From][p.To])
		}
	})
}

// SetDistance sets how long bytes take along healthy paths.
func (b *Board) SetDistance(paths []Path, d time.Duration) error {
	return b.changeLinks(paths, func(l *link) { l.distance.Store(int64(d)) })
}

// Cut holds back the bytes of connections along paths, and loses datagrams, those on their way included.
func (b *Board) Cut(paths []Path) error {
	return b.changeLinks(paths, func(l *link) { l.cut.Store(true) })
}

// Slow makes bytes along paths take d longer than their distance.
func (b *Board) Slow(paths []Path, d time.Duration) error {
	return b.changeLinks(paths, func(l *link) { l.slowness.Store(int64(d)) })
}

// Cap makes paths share one bandwidth. A rate of 0 lifts their cap.
func (b *Board) Cap(paths []Path, bitsPerSecond int64) error {
	return b.changeLinks(paths, func(l *link) {
		l.group.Store(int32(paths[0].From*MaxNodes + paths[0].To))
		l.bitRate.Store(bitsPerSecond)
	})
}

// SlowDisks makes each sync at nodes take d longer.
func (b *Board) SlowDisks(nodes []int, d time.Duration) error {
	return b.change(func() {
		for _, n := range nodes {
			b.disks[n].delay.Store(int64(d))
		}
	})
}

// FillDisks makes writes at nodes fail for lack of space, or succeed again.
func (b *Board) FillDisks(nodes []int, full bool) error {
	return b.change(func() {
		for _, n := range nodes {
			b.disks[n].full.Store(full)
		}
	})
}

// FailDisks makes the next sync of a file at each of the nodes fail, and lose what it should have saved.
func (b *Board) FailDisks(nodes []int, failing bool) error {
	return b.change(func() {
		for _, n := range nodes {
			b.disks[n].failing.Store(failing)
		}
	})
}

// Heal ends all cuts, slowness, noise and disk faults. Distances and clocks stay.
func (b *Board) Heal() error {
	return b.change(func() {
		for from := range b.links {
			for to := range b.links[from] {
				l := &b.links[from][to]
				l.cut.Store(false)
				l.slowness.Store(0)
				l.noise.store(Noise{})
				l.bitRate.Store(0)
				l.busyUntil.Store(0)
			}
			b.disks[from].delay.Store(0)
			b.disks[from].full.Store(false)
			b.disks[from].failing.Store(false)
		}
	})
}
