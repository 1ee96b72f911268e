package dev

import (
	"fmt"
	"net/netip"
	"os"
	"testing"
)

// Until a node listens, nothing holds its ports, so neither the kernel nor another cluster may hand them out.
func TestNobodyElseIsGivenTheNodesPorts(t *testing.T) {
	var first, last uint16
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &first, &last); err != nil {
		first, last = 32768, 65535
	}
	if first < 11000 && last > 64500 {
		t.Skip("this kernel keeps hardly any ports back")
	}
	given := map[uint16]bool{}
	for range 2 {
		cluster, err := newCluster(t.TempDir(), 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, n := range cluster.Nodes {
			for _, address := range []string{n.SQL, n.HTTP, n.Peer} {
				port := netip.MustParseAddrPort(address).Port()
				if first <= port && port <= last {
					t.Errorf("%s has port %d, which the kernel may give to any socket", n.Name, port)
				}
				if given[port] {
					t.Errorf("port %d was given twice", port)
				}
				given[port] = true
			}
		}
	}
}
