package node

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"tidewater/internal/base/config"
)

// bind returns a node's entry with the addresses on which it listens, given Options.Listen.
func bind(self config.Node, listen string) (config.Node, error) {
	if listen == "" {
		return self, nil
	}
	bad := fmt.Errorf("--listen %s is neither a host, such as 0.0.0.0, nor a host and a port from 1 to 65535", listen)
	if _, port, err := net.SplitHostPort(listen); err == nil {
		if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
			return self, bad
		}
		self.Peer = listen
		return self, nil
	}
	host := strings.Trim(listen, "[]")
	if _, err := netip.ParseAddr(host); err != nil && (host == "" || strings.ContainsAny(host, ":/ ")) {
		return self, bad
	}
	for _, address := range []*string{&self.Peer, &self.SQL, &self.HTTP} {
		_, port, _ := net.SplitHostPort(*address) // The cluster file has been checked.
		*address = net.JoinHostPort(host, port)
	}
	return self, nil
}
