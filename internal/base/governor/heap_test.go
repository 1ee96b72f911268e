package governor

import (
	"testing"
	"testing/fstest"
)

func TestMemoryIsTheLeastOfAllLimits(t *testing.T) {
	for _, c := range []struct {
		what, groups, file, limit string
		want                      int64
	}{
		{"no limit", "0::/a/b\n", "a/b/memory.max", "max\n", 64 << 30},
		{"a limit above its group", "0::/a/b\n", "a/memory.max", "4096\n", 4096},
		{"version 1", "4:memory:/a\n3:cpuset:/\n0::/\n", "memory/a/memory.limit_in_bytes", "4096\n", 4096},
		{"a container, which sees its group as the root", "4:memory:/docker/a\n", "memory/memory.limit_in_bytes", "4096\n", 4096},
	} {
		got := memoryIn(fstest.MapFS{
			"proc/meminfo":            {Data: []byte("MemTotal:       67108864 kB\n")},
			"proc/self/cgroup":        {Data: []byte(c.groups)},
			"sys/fs/cgroup/" + c.file: {Data: []byte(c.limit)},
		})
		if got != c.want {
			t.Errorf("with %s it finds %d bytes, not %d", c.what, got, c.want)
		}
	}
}
