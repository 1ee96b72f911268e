package txn

import (
	"strings"
	"testing"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
)

// showDisk has the gateway see a cluster of three nodes, whose rows have brought the first one's disk to that.
func showDisk(g *Gateway, space cluster.Space) {
	view := new(cluster.View)
	for _, disk := range []cluster.Space{space, {}, {}} {
		view.Peers = append(view.Peers, cluster.Peer{Alive: true, Status: &cluster.Status{Space: disk}})
	}
	g.watchDisks(view)
}

// storeRow has a role replace a row of one size by one of another, and returns the error's code.
func storeRow(g *Gateway, role string, op keys.Op, before, after int) pgerr.Code {
	s := beginUniform(g, role, make([]byte, before))
	defer s.attempt.reset(s)
	s.opts.Bulk = role == "tidewater"
	err := s.Write(op, numberedKey(0, 0), make([]byte, after))
	if err == nil {
		_, err = s.payForDisk(false)
	}
	if err != nil {
		return pgerr.From(err).Code
	}
	return ""
}

func TestRoleCannotFillTheDisks(t *testing.T) {
	const total, history, size = 64 << 20, 1 << 30, 16 << 10 // A quarter is the reserve.
	gateways := []*Gateway{newTestGateway(t), newTestGateway(t), newTestGateway(t)}
	stored := int64(0)
	fillUp := func(role string) (added int64) {
		for before := int64(-1); before != added && stored < total; {
			before = added
			for _, g := range gateways {
				showDisk(g, cluster.MeasureSpace(total, total-stored, stored, history))
				switch code := storeRow(g, role, keys.Insert, 0, size); code {
				case "":
					stored, added = stored+size, added+size
				case pgerr.Overloaded:
				default:
					t.Fatalf("%s got %s", role, code)
				}
			}
		}
		return added
	}
	if added := fillUp("hostile"); added < total/2 || added > total*3/4 {
		t.Fatalf("one role has stored %d MiB", added>>20)
	}
	if added := fillUp("modest"); added < total/32 {
		t.Errorf("another could then store only %d MiB", added>>20)
	}
	if fillUp("tidewater"); total-stored < total/4 || total-stored > total/4+2*size {
		t.Errorf("the operator has left %d MiB", (total-stored)>>20)
	}
	stored /= 2
	if added := fillUp("hostile"); added < total/4 {
		t.Errorf("after a table was dropped, the first role could store only %d MiB", added>>20)
	}
}

func TestFullDisksStillTakeWhatAddsNothing(t *testing.T) {
	const refused = pgerr.Overloaded
	for _, c := range []struct {
		level         cluster.SpaceLevel
		op            keys.Op
		before, after int
		want          pgerr.Code
	}{
		{cluster.SpaceLow, keys.Insert, 0, 0, refused},
		{cluster.SpaceLow, keys.Update, 100, 101, refused},
		{cluster.SpaceLow, keys.Update, 100, 100, ""},
		{cluster.SpaceCritical, keys.Update, 100, 100, refused},
		{cluster.SpaceCritical, keys.Delete, 100, 0, ""},
	} {
		g := newTestGateway(t)
		showDisk(g, cluster.Space{Level: c.level, Reserve: 2 << 30, Rows: true})
		if code := storeRow(g, "app", c.op, c.before, c.after); code != c.want {
			t.Errorf("%+v: got %q", c, code)
		}
	}
}

// A deleted row leaves its key behind for ten minutes, which is more than a narrow one frees.
func TestDeletionsOfNarrowRowsCannotFillADisk(t *testing.T) {
	const reserve, narrow, wide = 1 << 20, 8, 1000
	g, left := newTestGateway(t), 2*storedSize(numberedKey(0, 0), nil)
	remove := func(level cluster.SpaceLevel, role string, size int) pgerr.Code {
		showDisk(g, cluster.Space{Level: level, Reserve: reserve, Rows: true})
		return storeRow(g, role, keys.Delete, size, 0)
	}
	taken := int64(0)
	for ; remove(cluster.SpaceCritical, "app", narrow) == ""; taken += left {
		if taken > reserve/16/3 {
			t.Fatalf("one node of three has let deletions take %d KiB", taken>>10)
		}
	}
	if code := remove(cluster.SpaceCritical, "tidewater", narrow); taken == 0 || code != pgerr.Overloaded {
		t.Errorf("after %d bytes, the superuser gets %q", taken, code)
	}
	if code := remove(cluster.SpaceCritical, "app", wide); code != "" {
		t.Errorf("a deletion that frees room gets %s", code)
	}
	if code := remove(cluster.SpaceLow, "app", narrow); code != "" {
		t.Errorf("with half of the reserve left, a deletion gets %s", code)
	}
	g.env.(*actortest.Env).Time += MaxAge
	if code := remove(cluster.SpaceCritical, "app", narrow); code != "" {
		t.Errorf("a while later, a deletion gets %s", code)
	}
}

// Snapshots can hold every old version, so updates that add nothing may still take room, for as long as a snapshot lives.
func TestUpdatesOfOneRoleCannotTakeTheReserve(t *testing.T) {
	const total, history, size = 8 << 30, 1 << 30, 1 << 20
	g, stored := newTestGateway(t), int64(total-2<<30)
	update := func(role string) pgerr.Code {
		showDisk(g, cluster.MeasureSpace(total, total-stored, stored, history))
		return storeRow(g, role, keys.Update, size, size)
	}
	for update("hostile") == "" {
		stored += size
	}
	if code := update("modest"); code != "" {
		t.Errorf("one role's updates have left %d MiB, and another's get %s", (total-stored)>>20, code)
	}
	g.env.(*actortest.Env).Time += MaxAge
	if code := update("hostile"); code != "" {
		t.Errorf("once the old versions are gone, the first role gets %s", code)
	}
}

func TestUpdatesOfOneRoleLeaveASmallDiskItsReserve(t *testing.T) {
	const total, history, size = 400 << 20, 1 << 30, 1 << 20
	stored := int64(total * 3 / 4)
	update := func(g *Gateway, role string) pgerr.Code {
		showDisk(g, cluster.MeasureSpace(total, total-stored, stored, history))
		return storeRow(g, role, keys.Update, size, size)
	}
	for range 3 {
		for g := newTestGateway(t); update(g, "hostile") == ""; {
			stored += size
		}
	}
	if code := update(newTestGateway(t), "modest"); code != "" {
		t.Errorf("one role's updates have left %d MiB, and another's get %s", (total-stored)>>20, code)
	}
}

// A statement can tell that it is beside the adjudicator, and could write its rows only there.
func TestRerunCannotPassARolesShareOfTheDisks(t *testing.T) {
	run := NewRunner(func(tx Tx, _, _ []byte) ([]byte, bool, error) {
		return nil, true, tx.Write(keys.Insert, numberedKey(0, 0), make([]byte, 1000))
	})
	for _, c := range []struct {
		space cluster.Space
		first int
		runs  bool
	}{
		{cluster.Space{}, 1, true},
		{cluster.Space{Level: cluster.SpaceLow, Rows: true, Spare: 1 << 20}, 1000, true},
		{cluster.Space{Level: cluster.SpaceLow, Rows: true, Spare: 1 << 20}, 1, false},
		{cluster.Space{Level: cluster.SpaceLow, Rows: true}, 1000, false},
	} {
		g := newTestGateway(t)
		showDisk(g, c.space)
		s := beginUniform(g, "app", nil)
		if err := s.Write(keys.Insert, numberedKey(0, 0), make([]byte, c.first)); err != nil {
			t.Fatal(err)
		}
		result := run(new(countingSource), s.appendProgram(nil, []byte("sql")), adjudicator.Allowance{Work: adjudicator.MaxWork})
		if ran := len(result.Writes) > 0; ran != c.runs {
			t.Errorf("%+v: the rerun wrote %d rows", c, len(result.Writes))
		}
	}
}

func TestBareNamesTakeLittleOfTheReserve(t *testing.T) {
	const total, reserve, size = 64 << 20, 16 << 20, 1000
	g := newTestGateway(t)
	showDisk(g, cluster.MeasureSpace(total, reserve, total-reserve, 1<<30))
	for _, role := range []string{"hostile", "modest"} {
		s := beginUniform(g, role, nil)
		if err := s.addFate(nil, strings.Repeat("n", size), nameRefused); err != nil {
			t.Fatal(err)
		}
		taken := 0
		for ; taken < reserve; taken += size {
			if _, err := s.payForDisk(false); err != nil {
				break
			}
		}
		if taken == 0 || taken > reserve/64 {
			t.Errorf("%s could leave %d KiB of names", role, taken>>10)
		}
		s.attempt.reset(s)
	}
}

// An adjudicator takes a deletion that has a value for a damaged request.
func TestDeletionOfACounterHasNoValue(t *testing.T) {
	s := beginUniform(newTestGateway(t), "gate", nil)
	if err := s.WriteCounter(keys.Delete, keys.Append(nil, keys.CounterTable, []byte{1}), nil); err != nil {
		t.Fatal(err)
	}
	if got := s.rows[0].written; got != nil {
		t.Errorf("it has the value %q", got)
	}
}
