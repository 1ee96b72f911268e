package governor

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync/atomic"

	"tidewater/internal/base/pgerr"
)

// Accounts are estimates, and new code may forget them. The live heap is neither. So whatever is about
// to grow looks at that too, and is refused while it is over a limit. Small requests never look.

const defaultHeapLimit = 8 << 30

// heapLimit is 0 while there is none.
var heapLimit atomic.Int64

// LimitHeap sets the limit for a process that is a node, and has the collector keep garbage near it.
// An operator sets another through GOMEMLIMIT.
//
// That is unset by default, since the limit then follows from the machine's memory. Set it if the node shares its machine, or is
// to use more than defaultHeapLimit. No gain was measured. journal/statement-memory.md has the design, and docs/use/limits.md the limits.
func LimitHeap() {
	collectAt := debug.SetMemoryLimit(-1)
	if collectAt == math.MaxInt64 {
		collectAt = HeapCeiling(MachineMemory())
		debug.SetMemoryLimit(collectAt)
	}
	heapLimit.Store(collectAt / 5 * 4)
}

// HeapCeiling returns the most that the heap takes by default on a machine of so many bytes, with its garbage.
func HeapCeiling(machine int64) int64 { return min(defaultHeapLimit/4*5, machine/4*3) }

// LiveHeap returns how many bytes the last collection found in use.
func LiveHeap() int { return metric("/gc/heap/live:bytes") }

// AllocatedHeap returns how many bytes are in use, or are garbage that has yet to be collected.
func AllocatedHeap() int { return metric("/memory/classes/heap/objects:bytes") }

func metric(name string) int {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

var collecting atomic.Bool

// CheckHeap returns 53000 while the live heap is over its limit.
func CheckHeap() error {
	limit := int(heapLimit.Load())
	if limit == 0 || LiveHeap() <= limit {
		return nil
	}
	// Those who are refused let go of their memory, which only another collection can show.
	if collecting.CompareAndSwap(false, true) {
		go func() {
			defer collecting.Store(false)
			runtime.GC()
		}()
	}
	return pgerr.New(pgerr.Overloaded, "this node uses more than its %d MiB of memory, and runs only small statements; "+
		"retry after a pause, or at another node", limit>>20)
}

// MachineMemory returns the least of the machine's memory and its control groups' limits, where Linux tells.
func MachineMemory() int64 { return memoryIn(os.DirFS("/")) }

// groupLimits says, for each version of control groups, how a process's group is listed and where its limit is.
var groupLimits = []struct{ label, root, file string }{
	{"\n0::", "sys/fs/cgroup", "memory.max"},
	{":memory:", "sys/fs/cgroup/memory", "memory.limit_in_bytes"},
}

func memoryIn(files fs.FS) int64 {
	least := int64(math.MaxInt64)
	if kib, ok := numberAfter(files, "proc/meminfo", "MemTotal:"); ok {
		least = kib << 10
	}
	groups, _ := fs.ReadFile(files, "proc/self/cgroup")
	for _, version := range groupLimits {
		_, rest, _ := strings.Cut("\n"+string(groups), version.label)
		group, _, _ := strings.Cut(rest, "\n")
		for group = path.Clean("/" + group); ; group = path.Dir(group) {
			if limit, ok := numberAfter(files, path.Join(version.root, group, version.file), ""); ok {
				least = min(least, limit)
			}
			if group == "/" {
				break
			}
		}
	}
	return least
}

func numberAfter(files fs.FS, name, label string) (int64, bool) {
	text, _ := fs.ReadFile(files, name)
	_, rest, _ := strings.Cut(string(text), label)
	words := strings.Fields(rest)
	if len(words) == 0 {
		return 0, false
	}
	n, err := strconv.ParseInt(words[0], 10, 64)
	return n, err == nil
}
