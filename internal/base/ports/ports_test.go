package ports

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestPortsAreReservedWhileTheLabExists(t *testing.T) {
	newLab := t.TempDir
	// Three blocks of two ports, of which the middle one is ephemeral. No real lab is given them meanwhile.
	ours, err := machinePorts().reserve(newLab(), 6)
	if err != nil {
		t.Fatal(err)
	}
	address, err := net.ResolveTCPAddr("tcp", ours[0])
	if err != nil {
		t.Fatal(err)
	}
	first := address.Port
	r := portRegistry{filepath.Join(t.TempDir(), "ports"), portRange{first, first + 5}, portRange{first + 2, first + 3}}
	reserve := func(dir string) string {
		addresses, err := r.reserve(dir, 2)
		if err != nil {
			t.Fatal(err)
		}
		return addresses[0]
	}

	deleted := newLab()
	a, b := reserve(newLab()), reserve(deleted)
	if !slices.Equal([]string{min(a, b), max(a, b)}, []string{ours[0], ours[4]}) {
		t.Fatalf("two labs that are down have %s and %s; want %s and %s", a, b, ours[0], ours[4])
	}
	if err := os.RemoveAll(deleted); err != nil {
		t.Fatal(err)
	}
	if got := reserve(newLab()); got != b {
		t.Errorf("the next lab has %s, and not the deleted lab's %s", got, b)
	}
	if got := reserve(newLab()); got != a {
		t.Errorf("with no block left, a lab has %s, and not the oldest lab's %s", got, a)
	}
}

func TestPortsAreFoundWithNowhereToListThem(t *testing.T) {
	r := machinePorts()
	ours, err := r.reserve(t.TempDir(), 2)
	if err != nil {
		t.Fatal(err)
	}
	first := int(netip.MustParseAddrPort(ours[0]).Port())
	r.file, r.usable = filepath.Join(t.TempDir(), "missing", "ports"), portRange{first, first + 1}
	if got, err := r.reserve(t.TempDir(), 2); err != nil || !slices.Equal(got, ours) {
		t.Errorf("got %v, %v; want %v", got, err, ours)
	}
}
