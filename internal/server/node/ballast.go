package node

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/cluster"
)

// A DROP is a commit, which needs room before it frees any. So a node keeps some room in two files, its ballast. It gives up the first
// when full disks stop the cluster. Whatever has filled them may take that room too, so the second waits for a restart.
const (
	// Each file takes one part in ballastPart of the disk, which is room for a few of the store's tables. The nodes of one host may
	// share a disk, as in a lab, so their first files together take at most maxBallast, and so do their second ones.
	ballastPart, maxBallast = 64, 256 << 20
	// Both files take at most half of what is spare, or they would bring on the shortage themselves. But each may have leastBallast.
	leastBallast = 8 << 20
	// A disk that has ballastBelow free needs none yet.
	ballastBelow = 8 << 30
	// A disk is full if it has less than one part in fullPart of such a file free. A file is made only if regainedAt times its size is.
	fullPart, regainedAt = 2, 5
)

var ballastFiles = [...]string{"ballast.1", "ballast.2"}

type ballast struct {
	*node
	// starting says that no process has begun to run yet.
	starting bool
	// sizes are those that this node has given the files.
	sizes [len(ballastFiles)]int64
	// limit is the node's part of maxBallast.
	limit int64
}

// keepBallast makes room at once if the disk is full, and then goes on until ctx ends.
func (n *node) keepBallast(ctx context.Context) {
	b := &ballast{node: n, starting: true, limit: maxBallast / n.nodesOnHost()}
	b.tend()
	if usage, err := n.Machine.FS.GetDiskUsage(n.DataDir); err == nil && usage.AvailBytes == 0 {
		n.Logger.Warn("the disk is full; if the node does not start, free some room on it", "folder", n.DataDir)
	}
	go func() { // A bad disk may keep it for ever.
		for {
			select {
			case <-time.After(spaceEvery):
				b.tend()
			case <-ctx.Done():
				return
			}
		}
	}()
}

// nodesOnHost returns how many nodes of the cluster file have this one's host.
func (n *node) nodesOnHost() (count int64) {
	own, _, _ := net.SplitHostPort(n.dialedAt)
	for _, other := range n.Cluster.Nodes {
		if host, _, _ := net.SplitHostPort(other.Peer); host == own {
			count++
		}
	}
	return max(count, 1)
}

func (b *ballast) tend() {
	fs := b.Machine.FS // It does not wait for room.
	usage, err := fs.GetDiskUsage(b.DataDir)
	if err != nil {
		return
	}
	free, size := int64(usage.AvailBytes), min(int64(usage.TotalBytes)/ballastPart, b.limit)
	const first, second = 0, 1
	switch full := free < size/fullPart; {
	case full && b.starting:
		b.giveUp(first)
		b.giveUp(second)
	case full && b.isNeeded():
		b.giveUp(first)
	case free >= regainedAt*size && free < ballastBelow:
		size = min(size, b.affordable(usage))
		b.grow(second, size)
		b.grow(first, size)
	}
	b.starting = b.starting && b.current.Load() == nil
}

// isNeeded reports whether the cluster cannot do without this disk. If it can, its commits would only fill the disk again.
func (b *ballast) isNeeded() bool {
	p := b.current.Load()
	return p == nil || p.board.View.Load().Shortage().Level == cluster.SpaceGone
}

// affordable returns how large each file may be, for what the disk has spare.
func (b *ballast) affordable(usage vfs.DiskUsage) int64 {
	reserve := cluster.ReserveOf(int64(usage.TotalBytes), b.stored(), int64(b.Cluster.HistoryMiB)<<20)
	spare := int64(usage.AvailBytes) + b.sizes[0] + b.sizes[1] - reserve
	each := spare / 4 / (maxBallast / b.limit)
	return max(each-each%leastBallast, leastBallast)
}

// stored returns the size of the store.
func (b *ballast) stored() int64 {
	if p := b.current.Load(); p != nil && p.board.Room.Load().Total > 0 {
		return p.board.Room.Load().Stored
	}
	return folderSize(b.storeDir())
}

func (b *ballast) path(file int) string { return b.Machine.FS.PathJoin(b.DataDir, ballastFiles[file]) }

func (b *ballast) giveUp(file int) {
	path := b.path(file)
	if b.sizes[file] = 0; b.Machine.FS.Remove(path) == nil {
		b.Logger.Warn("the disk is full, so the node has freed room that it kept for this; drop or truncate tables, or add disk space", "file", path)
	}
}

// grow does not trust a file that it finds, since a copy of the folder has it empty. It tries each size once, as some file systems cannot set room aside.
func (b *ballast) grow(file int, size int64) {
	if b.sizes[file] >= size {
		return
	}
	path := b.path(file)
	f, err := b.Machine.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	b.sizes[file] = size
	if err := errors.Join(b.reserve(f, file), f.Close()); err != nil {
		b.Logger.Warn("the node cannot set room aside for a full disk", "file", path, "error", err)
	}
}

// reserve writes the file if the file system only pretends to allocate it, as ZFS does. Those that compress would not store zeros.
func (b *ballast) reserve(f vfs.File, file int) error {
	size := b.sizes[file]
	before, _ := b.Machine.FS.GetDiskUsage(b.DataDir)
	if err := f.Preallocate(0, size); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	const blockBytes = 512
	stat, known := info.Sys().(*syscall.Stat_t)
	after, _ := b.Machine.FS.GetDiskUsage(b.DataDir)
	switch {
	case !known, stat.Blocks*blockBytes >= size, int64(before.AvailBytes-after.AvailBytes) >= size:
		return nil
	case b.starting:
		b.sizes[file] = 0 // It takes seconds, for which the start should not wait.
		return nil
	}
	from := min(info.Size(), stat.Blocks*blockBytes)
	if _, err := io.CopyN(io.NewOffsetWriter(f, from), rand.Reader, size-from); err != nil {
		return err
	}
	return f.Sync()
}
