package txn

import (
	"context"
	"testing"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn/spill"
)

func TestWholeRequestsReserveTheirRoom(t *testing.T) {
	g := newTestGateway(t)
	g.board.View.Store(&cluster.View{Epoch: &cluster.Epoch{Format: wire.Format10}})
	showDisk(g, cluster.Space{Level: cluster.SpaceLow, Spare: 30 * unlentPart << 20, Rows: true})
	s := beginUniform(g, "app", nil)
	if err := s.Write(keys.Insert, numberedKey(0, 0), make([]byte, 2<<20)); err != nil {
		t.Fatal(err)
	}
	s.waited = waitTimeout // So it waits for nobody.
	var calls [3]submitCall
	fits := func(i int) bool { return s.reserveDisk(&calls[i]) == nil }
	if !fits(0) || !fits(1) || fits(2) {
		t.Fatal("the node's part must take two requests, and no more")
	}
	if s.settleDisk(&calls[0], true); fits(2) {
		t.Error("a commit was forgotten before any report could show it")
	}
	if s.settleDisk(&calls[1], false); !fits(2) {
		t.Error("an aborted request has kept its room")
	}
	if s.settleDisk(&calls[2], true); g.disks.Left(10<<20, g.env.Now()+MaxAge) != 10<<20 {
		t.Error("a balance is left")
	}
}

// No other site is short of room, so the cluster has no shortage.
func TestScratchFilesLeaveTheNodeItsReserve(t *testing.T) {
	g := newTestGateway(t)
	own := cluster.Space{Level: cluster.SpaceLow, Spare: 3 << 20, Reserve: 4 << 20}
	g.watchDisks(&cluster.View{Peers: []cluster.Peer{{Process: g.board.Self, Alive: true, Status: &cluster.Status{Space: own}}}})
	file, err := g.OpenScratch()
	written := -1
	for ; err == nil && written < 10; written++ {
		_, err = file.Write(make([]byte, 1<<20))
	}
	if written != 4 {
		t.Errorf("a scratch file has taken %d MiB", written)
	}
}

// flipping is a disk that gives back one bit wrongly.
type flipping struct{ spill.File }

func (f flipping) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(into, offset)
	into[0] ^= 1
	return n, err
}

func TestNoScratchFileIsBelievedUnchecked(t *testing.T) {
	g := newTestGateway(t)
	g.Scratch = func() (spill.File, error) {
		f, err := spill.InMemory()
		return flipping{f}, err
	}
	for _, open := range []func() (spill.File, error){g.OpenScratch, resources{g}.OpenScratch} {
		file, err := open()
		if err == nil {
			_, err = file.Write([]byte("row"))
		}
		if err != nil {
			t.Fatal(err)
		}
		got := make([]byte, 3)
		if _, err := file.ReadAt(got, 0); err == nil {
			t.Errorf("it gave back %q", got)
		}
	}
}

func TestLookThatLosesItsSnapshotIsNoConflict(t *testing.T) {
	g := newTestGateway(t)
	g.board.Store.Store(&cluster.StoreStatus{Frontier: 1})
	g.board.View.Store(&cluster.View{Trouble: cluster.CatchingUp})
	if err := g.Peek(t.Context(), func(Tx) error { return errSnapshotLost }); pgerr.From(err).Code != pgerr.CannotServe {
		t.Errorf("it gave %v", err)
	}
}

func TestManyRequestsOfMiddlingSizeCannotPassTheRoom(t *testing.T) {
	g := newTestGateway(t)
	showDisk(g, cluster.Space{Level: cluster.SpaceLow, Spare: 1 << 20, Rows: true})
	s := beginUniform(g, "app", nil)
	if err := s.Write(keys.Insert, numberedKey(0, 0), make([]byte, 1_000_000)); err != nil {
		t.Fatal(err)
	}
	s.waited = waitTimeout
	if first, second := s.reserveDisk(new(submitCall)), s.reserveDisk(new(submitCall)); first != nil || second == nil {
		t.Errorf("only one may be under way, but they get %v and %v", first, second)
	}
}

// meanwhile is a Parker that does something in place of each wait.
type meanwhile func()

func (m meanwhile) Park(context.Context) bool { m(); return true }
func (meanwhile) Unpark()                     {}

func TestDeletionsOfWideRowsWaitForRoom(t *testing.T) {
	g := newTestGateway(t)
	showDisk(g, cluster.Space{Level: cluster.SpaceCritical, Reserve: 100 << 20, Rows: true})
	s := beginUniform(g, "app", make([]byte, 320))
	for n := range 4000 {
		if err := s.Write(keys.Delete, numberedKey(n, 0), nil); err != nil {
			t.Fatal(err)
		}
	}
	var calls [30]submitCall
	settled := 0
	settle := func() { s.settleDisk(&calls[settled], true); settled++ }
	s.parker = meanwhile(settle)
	for i := range calls {
		if err := s.reserveDisk(&calls[i]); err != nil {
			t.Fatalf("deletion %d: %v", i, err)
		}
	}
	if settled == 0 {
		t.Error("all were under way at once")
	}
	for settled < len(calls) {
		settle()
	}
	if s.attempt.reset(s); g.Balance() != nil {
		t.Error(g.Balance())
	}
}

// Format 9 has no loans, and its reports do not say how much of the reserve is left.
func TestLargeDeletionMayTakeTheReserveBeforeAnUpgradeIsFinalized(t *testing.T) {
	g := newTestGateway(t)
	g.board.View.Store(&cluster.View{Epoch: &cluster.Epoch{Format: wire.Format9}})
	showDisk(g, cluster.Space{Level: cluster.SpaceLow, Spare: 1, Reserve: 100 << 20, Rows: true})
	fits := func(frees bool) bool {
		return g.tryReserve(new(diskClaim), diskNeed{bytes: 25 << 20, large: true, frees: frees})
	}
	if load, deletion, second := fits(false), fits(true), fits(true); load || !deletion || second {
		t.Errorf("a load fits: %v; a deletion: %v; a second beside it: %v", load, deletion, second)
	}
}
