package node

import (
	"context"
	"time"

	"tidewater/internal/base/cluster"
)

const (
	// A client can write tens of megabytes in spaceEvery, which the reserve must take up.
	spaceEvery = 250 * time.Millisecond
	// The store may have thousands of files, and its size only has to be roughly right.
	storeSizeEvery = 5 * time.Second
)

// watchSpace posts how full the disk is, until ctx ends.
func (n *node) watchSpace(ctx context.Context, board *cluster.Board) {
	var stored int64
	var sized time.Time
	for ctx.Err() == nil {
		if time.Since(sized) > storeSizeEvery {
			stored, sized = folderSize(n.storeDir()), time.Now()
		}
		// After a failure the last figure stands. To report room would let rows into a disk that has none.
		if usage, err := n.fs.GetDiskUsage(n.DataDir); err == nil {
			n.diskUsage.Store(&usage)
			total, free, history := int64(usage.TotalBytes), int64(usage.AvailBytes), int64(board.View.Load().Settings().HistoryMiB)<<20
			board.Space.Store(new(cluster.MeasureSpace(total, free, stored, history)))
			board.Room.Store(new(cluster.MeasureRoom(total, free, stored, history)))
		}
		select {
		case <-time.After(spaceEvery):
		case <-ctx.Done():
		}
	}
}
