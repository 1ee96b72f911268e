// Package ports finds ports on loopback for a cluster that runs on one machine.
package ports

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// Reserve returns count addresses, free for both TCP and UDP, for the cluster whose folder is dir.
func Reserve(dir string, count int) ([]string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	return machinePorts().reserve(dir, count)
}

// A portRegistry gives each cluster a block of ports on loopback for as long as its folder exists.
//
// A node must find its ports free when it starts again, and while it is down no socket holds them. So
// blocks lie outside the range from which the kernel numbers other sockets, and clusters list theirs in one file.
type portRegistry struct {
	file              string
	usable, ephemeral portRange
}

// A portRange includes both of its ends.
type portRange struct{ First, Last int }

func (r portRange) overlaps(other portRange) bool {
	return r.First <= other.Last && other.First <= r.Last
}

// A portBlock belongs to the cluster in Dir.
type portBlock struct {
	portRange
	Dir string
}

// machinePorts returns the registry that all of this user's clusters share, whatever their TMPDIR.
func machinePorts() portRegistry {
	r := portRegistry{
		file:      fmt.Sprintf("/tmp/tidewater-lab-ports-%d.json", os.Getuid()),
		usable:    portRange{10000, 65535},
		ephemeral: portRange{32768, 65535}, // covers the defaults of Linux and macOS
	}
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	var kernel portRange
	if _, err := fmt.Sscan(string(text), &kernel.First, &kernel.Last); err == nil {
		r.ephemeral = kernel
	}
	return r
}

func (r portRegistry) reserve(dir string, count int) ([]string, error) {
	file, err := os.OpenFile(r.file, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		// A container may have no /tmp to write in. Then only chance keeps clusters that are down apart.
		ports, err := r.choose(count, nil)
		if err != nil {
			return nil, err
		}
		return ports.addresses(), nil
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return nil, fmt.Errorf("lock %s: %w", r.file, err)
	}
	text, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	var blocks []portBlock            // oldest first
	_ = json.Unmarshal(text, &blocks) // a new or torn file lists none
	blocks = slices.DeleteFunc(blocks, func(b portBlock) bool {
		_, err := os.Stat(b.Dir)
		return b.Dir == dir || errors.Is(err, fs.ErrNotExist)
	})

	ports, err := r.choose(count, blocks)
	if err != nil {
		return nil, err
	}
	blocks = slices.DeleteFunc(blocks, func(b portBlock) bool { return b.overlaps(ports) })
	if text, err = json.Marshal(append(blocks, portBlock{ports, dir})); err != nil {
		return nil, err
	}
	if _, err := file.WriteAt(text, 0); err != nil {
		return nil, err
	}
	return ports.addresses(), file.Truncate(int64(len(text)))
}

// choose finds count ports in a row that no socket holds. If none are left that are safe, it takes those of the
// oldest cluster that is down, and last of all ephemeral ones.
func (r portRegistry) choose(count int, blocks []portBlock) (portRange, error) {
	var safe, reserved, ephemeral []portRange
	for first := r.usable.First; first+count-1 <= r.usable.Last; first += count {
		ports := portRange{first, first + count - 1}
		if ports.overlaps(r.ephemeral) {
			ephemeral = append(ephemeral, ports)
		} else if !slices.ContainsFunc(blocks, func(b portBlock) bool { return b.overlaps(ports) }) {
			safe = append(safe, ports)
		}
	}
	// Other users' clusters are in another list, and would otherwise all want the same block.
	rand.Shuffle(len(safe), func(i, j int) { safe[i], safe[j] = safe[j], safe[i] })
	for _, b := range blocks {
		reserved = append(reserved, portRange{b.First, b.First + count - 1})
	}
	var err error
	for _, ports := range slices.Concat(safe, reserved, ephemeral) {
		if err = ports.tryListening(); err == nil {
			return ports, nil
		}
	}
	return portRange{}, fmt.Errorf("found no %d free ports in a row between %d and %d: %w", count, r.usable.First, r.usable.Last, err)
}

func (r portRange) addresses() []string {
	var addresses []string
	for port := r.First; port <= r.Last; port++ {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", port))
	}
	return addresses
}

func (r portRange) tryListening() error {
	for _, address := range r.addresses() {
		tcp, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		tcp.Close()
		udp, err := net.ListenPacket("udp", address)
		if err != nil {
			return err
		}
		udp.Close()
	}
	return nil
}
