package lab

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// isStopped looks at every thread, since they stop one by one.
func isStopped(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/stat", pid, thread.Name()))
		if state := stat[bytes.LastIndexByte(stat, ')')+1:]; !bytes.HasPrefix(bytes.ToUpper(state), []byte(" T")) {
			return false
		}
	}
	return len(threads) > 0
}

// startOnCores starts cmd on the first cores that this process may use, or on all if cores is 0.
func startOnCores(cmd *exec.Cmd, cores int) error {
	if cores == 0 {
		return cmd.Start()
	}
	// A child inherits the affinity of the thread that forks it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	for cpu := 0; chosen.Count() < min(cores, allowed.Count()); cpu++ {
		if allowed.IsSet(cpu) {
			chosen.Set(cpu)
		}
	}
	if err := unix.SchedSetaffinity(0, &chosen); err != nil {
		return err
	}
	defer unix.SchedSetaffinity(0, &allowed)
	return cmd.Start()
}
