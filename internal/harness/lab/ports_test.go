package lab

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestPortsAreReservedWhileTheLabExists(t *testing.T) {
	newLab := func() string {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, lockFile), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		return dir
	}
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
