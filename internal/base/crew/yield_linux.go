package crew

import "syscall"

// yieldCore lets any thread run that is waiting for this one's core.
func yieldCore() {
	_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
}
