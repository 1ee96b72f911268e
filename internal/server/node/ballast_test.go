package node

import (
	"bytes"
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5/pgconn"
)

// fill has something else take all that is free.
func (d *smallDisk) fill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.used = d.size
}

func TestClusterOnFullDisksDropsATable(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts clusters")
	}
	t.Parallel()
	for name, restarts := range map[string]bool{"while it runs": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dropOnFullDisks(t, restarts)
		})
	}
}

func dropOnFullDisks(t *testing.T, restarts bool) {
	const size = 400 << 20
	var disks []*smallDisk
	nodes := clusterOptions(t, func(o *Options) {
		disk := &smallDisk{FS: vfs.Default, size: size, sizes: map[string]*int64{}}
		o.Machine.FS, disks = disk, append(disks, disk)
	})
	start := func() (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		runNodes(ctx, t, &running, nodes)
		return func() { cancel(); running.Wait() }
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	until := func(what string, done func() bool) {
		for !done() {
			if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
				t.Fatalf("never: %s", what)
			}
		}
	}
	commit := func(sql string) {
		until(sql, func() bool {
			c, err := pgconn.Connect(ctx, "postgres://tidewater@"+nodes[0].Cluster.Nodes[0].SQL+"/tidewater")
			if err != nil {
				return false
			}
			defer c.Close(ctx)
			return c.Exec(ctx, sql).Close() == nil
		})
	}
	stop := start()
	defer func() { stop() }()
	commit("CREATE TABLE IF NOT EXISTS t AS SELECT k, repeat(md5(k::text), 32) FROM generate_series(1, 500) k")
	if restarts {
		stop()
	}
	for _, disk := range disks {
		disk.fill()
	}
	if restarts {
		stop = start()
	}
	// The log's last file may have room for a small commit.
	commit("DROP TABLE IF EXISTS t; SELECT pg_notify('c', k || repeat('x', 7000)) FROM generate_series(1, 100) k")
}

func TestNodesOfOneHostShareTheirBallast(t *testing.T) {
	disk := &smallDisk{FS: vfs.NewMem(), size: 7 << 30, sizes: map[string]*int64{}}
	ended, end := context.WithCancel(t.Context())
	end()
	for i, options := range clusterOptions(t, func(o *Options) { o.Machine.FS = disk }) {
		if err := disk.MkdirAll(options.DataDir, 0o700); err != nil {
			t.Fatal(err)
		}
		(&node{Options: options, dialedAt: options.Cluster.Nodes[i].Peer}).keepBallast(ended)
	}
	if usage, _ := disk.GetDiskUsage(""); usage.AvailBytes == usage.TotalBytes || usage.TotalBytes-usage.AvailBytes > 2*maxBallast {
		t.Errorf("they keep %d MiB aside", (usage.TotalBytes-usage.AvailBytes)>>20)
	}
}

func TestBallastLeavesADiskRoomForRows(t *testing.T) {
	const size, reserve = 100 << 30, 2 << 30
	for _, spare := range []int64{100 << 20, 400 << 20, 2 << 30} {
		disk := &smallDisk{FS: vfs.NewMem(), size: size, used: size - reserve - spare, sizes: map[string]*int64{}}
		options := loneNode(t)
		options.Machine.FS, options.Cluster.HistoryMiB = disk, 1024
		if err := disk.MkdirAll(options.DataDir, 0o700); err != nil {
			t.Fatal(err)
		}
		for range 3 { // restarts
			b := &ballast{node: &node{Options: options}, limit: maxBallast}
			for range 20 {
				b.tend()
			}
		}
		want := min(spare/2, 2*maxBallast)
		if taken := disk.usage() - (size - reserve - spare); taken > want || taken < want/2 {
			t.Errorf("it takes %d MiB of the %d that were spare", taken>>20, spare>>20)
		}
	}
}

// pretendingDisk answers that it has allocated a file, and has not.
type pretendingDisk struct{ vfs.FS }

type pretendingFile struct{ vfs.File }

func (pretendingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 4 << 30, TotalBytes: 8 << 30}, nil
}

func (d pretendingDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	return pretendingFile{f}, err
}

func (pretendingFile) Preallocate(int64, int64) error { return nil }

func TestBallastIsWrittenWhereItCannotBeAllocated(t *testing.T) {
	options := loneNode(t)
	options.Machine.FS = pretendingDisk{vfs.Default}
	b := &ballast{node: &node{Options: options}, limit: 1 << 20}
	b.tend()
	for file := range ballastFiles {
		if data, err := os.ReadFile(b.path(file)); err != nil || len(data) != 1<<20 || bytes.Count(data, []byte{0}) > len(data)/100 {
			t.Errorf("a file has %d bytes, of which %d are zeros (%v)", len(data), bytes.Count(data, []byte{0}), err)
		}
	}
}
