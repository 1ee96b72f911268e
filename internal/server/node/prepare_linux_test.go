package node

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const beChild = "TIDEWATER_TEST_PREPARE"

func TestPreparedProcessKeepsItsIDAndTakesLittleMemory(t *testing.T) {
	slack := func() int {
		slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return slack
	}
	if os.Getenv(beChild) != "" {
		before := peakKiB()
		PrepareProcess()
		fmt.Println(os.Getpid(), slack(), peakKiB()-before)
		return
	}
	if slack() != defaultSlack {
		t.Skip("this process has been given a slack, which a node would keep")
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), beChild+"=1")
	out, err := child.Output()
	var pid, got, grown int
	fmt.Sscan(string(out), &pid, &got, &grown)
	if err != nil || pid != child.Process.Pid || got != int(kernelSlack) || grown > hugeHeap/8>>10 {
		t.Errorf("process %d said %q of its ID, its slack and the KiB that it grew by, and ended with %v", child.Process.Pid, out, err)
	}
}

func peakKiB() (peak int) {
	status, _ := os.ReadFile("/proc/self/status")
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	fmt.Sscan(rest, &peak)
	return peak
}
