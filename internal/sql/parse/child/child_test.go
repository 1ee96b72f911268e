package child

import (
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/governor"
)

func TestAChildThatIsKilledCostsNoStatement(t *testing.T) {
	for range 3 {
		if _, err := Parse(governor.Caller{}, "SELECT 1", 1<<10); err != nil {
			t.Fatal(err)
		}
		for _, p := range short.idle {
			if err := p.command.Process.Kill(); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestCrashesDisturbNoOtherInput(t *testing.T) {
	deep := "SELECT 1" + strings.Repeat("+1", 100_000)
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			if _, err := Parse(governor.Caller{}, deep, 1<<30); err != ErrTooComplex {
				t.Errorf("a deep tree: %v", err)
			}
		})
		clients.Go(func() {
			for _, name := range []string{"short", strings.Repeat("long", shortInput)} {
				if tree, err := Parse(governor.Caller{}, "SELECT '"+name+"'", 1<<20); err != nil || !strings.Contains(string(tree), name) {
					t.Errorf("a harmless text: %v", err)
				}
			}
		})
	}
	clients.Wait()
}

func TestOneRoleCannotKeepEveryChild(t *testing.T) {
	cancelled := make(chan struct{})
	close(cancelled)
	for {
		slot, err := short.running.Take(governor.Caller{Role: "hostile", Cancelled: cancelled}, 0)
		if err != nil {
			break
		}
		defer slot.Give()
	}
	if _, err := Parse(governor.Caller{Role: "gate", Cancelled: cancelled}, "SELECT 1", 1<<10); err != nil {
		t.Errorf("another role had to wait: %v", err)
	}
}

// Stored expressions of all roles are parsed in the node's own turn.
func TestShortTextPassesLongOnesOfTheSameTurn(t *testing.T) {
	cancelled := make(chan struct{})
	close(cancelled)
	var taken []*governor.Slot
	for {
		slot, err := short.running.Take(governor.Caller{Cancelled: cancelled}, 0)
		if err != nil {
			break
		}
		taken = append(taken, slot)
	}
	var callers sync.WaitGroup
	await := func(count int) {
		for short.running.Waiting("") < count {
			runtime.Gosched()
		}
	}
	callers.Go(func() {
		if _, err := Parse(governor.Caller{}, "SELECT 1"+strings.Repeat(", 1", 1000), 1<<20); err != nil {
			t.Error(err)
		}
	})
	await(1)
	callers.Go(func() {
		slot, err := short.running.Take(governor.Caller{}, time.Duration(len("SELECT 1")))
		if err != nil {
			t.Error(err)
			return
		}
		defer slot.Give()
		if short.running.Waiting("") == 0 {
			t.Error("it waited for the long one")
		}
	})
	await(2)
	taken[0].Give()
	callers.Wait()
	for _, slot := range taken[1:] {
		slot.Give()
	}
}

func TestSignalsForTheNodeSpareItsChildren(t *testing.T) {
	if _, err := Parse(governor.Caller{}, "SELECT 1", 1<<10); err != nil {
		t.Fatal(err)
	}
	child := short.idle[len(short.idle)-1]
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM} {
		if err := child.command.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		if _, err := Parse(governor.Caller{}, "SELECT 1", 1<<10); err != nil || short.idle[len(short.idle)-1] != child {
			t.Fatalf("after %v the child is another (%v)", signal, err)
		}
	}
}
