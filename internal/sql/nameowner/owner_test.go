package nameowner

import (
	"fmt"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
)

const gates, gate, staff, guest = 16384, 16385, 16386, 16387

func gatesAndGuest() *catalog.Catalog {
	return &catalog.Catalog{
		Roles: []*catalog.Role{
			{OID: gates, Name: "gates"}, {OID: gate, Name: "gate", Login: true, MemberOf: []string{"gates"}},
			{OID: staff, Name: "staff"}, {OID: guest, Name: "guest", Login: true, MemberOf: []string{"staff"}},
		},
		Settings: []catalog.Setting{{Role: "gates", Name: catalog.NameSpaceSetting, Value: "fares"}},
	}
}

// Stores keep these bytes, and nodes of earlier releases judge those of their formats.
func TestOwnersKeepTheirBytes(t *testing.T) {
	for _, c := range []struct {
		format wire.Format
		giver  Giver
		want   string
	}{
		{wire.Format9, Giver{gate, gate}, ""},
		{wire.Format10, Giver{gate, gates}, "818001808001"},
		{wire.Format11, Giver{guest, guest}, "838001"},
		{wire.Format11, Giver{gate, gate}, "81800181800180800181800186dc91a00e"},
		{wire.Format12, Giver{}, "00"},
		{wire.Format12, Giver{guest, guest}, "018380018380010001828001000000"},
		{wire.Format12, Giver{gate, gate}, "0181800181800101056661726573000000"},
	} {
		if got := fmt.Sprintf("%x", Owners(gatesAndGuest(), c.format, c.giver)); got != c.want {
			t.Errorf("%v in format %d is %s, want %s", c.giver, c.format, got, c.want)
		}
	}
}

func TestNameDoesNotGrowWithItsSpace(t *testing.T) {
	c, g := gatesAndGuest(), Giver{gate, gate}
	small := Owners(c, wire.Format12, g)
	for i := range uint32(3000) {
		c.Roles = append(c.Roles, &catalog.Role{OID: 20000 + i, Name: fmt.Sprint("gate", i), Login: true, MemberOf: []string{"gates"}})
	}
	answer, err := NewAsker(c, wire.Format12, ForOutcome, g, gate).Ask("a", nil)
	if given := Owners(c, wire.Format12, g); err != nil || given != small || answer.Owners != small {
		t.Errorf("a name has %d bytes of owners and a false %d, where they had %d: %v", len(given), len(answer.Owners), len(small), err)
	}
}

func TestLoginsThatComeAndGoLeaveNothingInTheCatalog(t *testing.T) {
	c := gatesAndGuest()
	change := func(edit func()) {
		before := c
		c = catalog.Clone(c)
		edit()
		c.NoteFormerNameSpaces(before)
	}
	change(func() { c.Role("gate").MemberOf = nil })
	if len(c.FormerNameSpaces[gate]) != 1 {
		t.Errorf("the space that it has left is not noted: %v", c.FormerNameSpaces)
	}
	change(func() { c.Roles = append(c.Roles[:1], c.Roles[2:]...) })
	if len(c.FormerNameSpaces) > 0 {
		t.Errorf("it has left %v", c.FormerNameSpaces)
	}
}
