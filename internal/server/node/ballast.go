package node

import (
	"context"
	"errors"
	"net"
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
	made     map[string]bool
	// limit is the node's part of maxBallast.
	limit int64
}

// keepBallast makes room at once if the disk is full, and then goes on until ctx ends.
func (n *node) keepBallast(ctx context.Context) {
	b := &ballast{node: n, starting: true, made: map[string]bool{}, limit: maxBallast / n.nodesOnHost()}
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
	first, second := fs.PathJoin(b.DataDir, ballastFiles[0]), fs.PathJoin(b.DataDir, ballastFiles[1])
	switch full := free < size/fullPart; {
	case full && b.starting:
		b.giveUp(first)
		b.giveUp(second)
	case full && b.isNeeded():
		b.giveUp(first)
	case free >= regainedAt*size && free < ballastBelow:
		b.make(second, size)
		b.make(first, size)
	}
	b.starting = b.starting && b.current.Load() == nil
}

// isNeeded reports whether the cluster cannot do without this disk. If it can, its commits would only fill the disk again.
func (b *ballast) isNeeded() bool {
	p := b.current.Load()
	return p == nil || p.board.View.Load().Shortage().Level == cluster.SpaceGone
}

func (b *ballast) giveUp(path string) {
	if delete(b.made, path); b.Machine.FS.Remove(path) == nil {
		b.Logger.Warn("the disk is full, so the node has freed room that it kept for this; drop or truncate tables, or add disk space", "file", path)
	}
}

// make does not trust a file that it finds, since a copy of the folder has it empty. It tries once, as some file systems cannot set room aside.
func (b *ballast) make(path string, size int64) {
	if b.made[path] {
		return
	}
	f, err := b.Machine.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if b.made[path] = err == nil; err != nil {
		return
	}
	if err := errors.Join(f.Preallocate(0, size), f.Close()); err != nil {
		b.Logger.Warn("the node cannot set room aside for a full disk", "file", path, "error", err)
	}
}
