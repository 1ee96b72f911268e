package node

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/governor"
)

// resourceMeter measures what the process takes of its machine. What cannot be found out is 0.
type resourceMeter struct {
	dir string
	at  time.Time
	// busy is the processor time that it had used then.
	busy time.Duration
	// folder is the size of dir at walked.
	folder int64
	walked time.Time
}

func (m *resourceMeter) read() cluster.Resources {
	last := *m
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	m.at, m.busy = time.Now(), time.Duration(usage.Utime.Nano()+usage.Stime.Nano())
	if m.at.Sub(m.walked) >= folderPeriod {
		m.folder, m.walked = folderSize(m.dir), m.at
	}
	var disk syscall.Statfs_t
	_ = syscall.Statfs(m.dir, &disk)
	var pages, resident int64
	statm, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(statm), &pages, &resident)
	return cluster.Resources{
		Millicores: int(1000 * (m.busy - last.busy).Seconds() / m.at.Sub(last.at).Seconds()), Cores: governor.Processors,
		MemoryMiB: int(resident * int64(os.Getpagesize()) >> 20), MachineMiB: int(governor.MachineMemory() >> 20),
		DiskMiB: int(m.folder >> 20), FreeMiB: int(disk.Bavail * uint64(disk.Bsize) >> 20),
	}
}

func folderSize(dir string) (size int64) {
	// Files come and go during the walk, and those that have gone count as nothing.
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
