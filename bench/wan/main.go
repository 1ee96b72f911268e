//go:build linux

// Command wan carries IP packets between three TUN devices, one for each site, with the delay, loss and
// bandwidth of wide-area links. It stands in for netem, which not every kernel has. bench/kernel runs it.
package main

import (
	"flag"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

var (
	sites      = []string{"east", "central", "west"}
	roundTrips = [3][3]time.Duration{{0, 70, 150}, {70, 0, 110}, {150, 110, 0}}

	// Each of these impairs the links, or says where and when, and is off so that a run has only what it asks for. Give them to
	// test lossy or narrow links on the kernel's own network. See journal/lossy-links.md.
	loss  = flag.Float64("loss", 0, "the `percentage` of packets lost, each way")
	mbit  = flag.Float64("mbit", 0, "cap each direction at so many Mbit/s")
	queue = flag.Duration("queue", 200*time.Millisecond, "how much may wait under the cap")
	only  = flag.Bool("one-link", false, "impair only the link between east and central")
	noUDP = flag.Bool("block-udp", false, "drop all datagrams")
	from  = flag.String("while", "", "impair the links only while this `file` exists")
)

type packet struct {
	data []byte
	due  time.Time
}

// path is one direction of a link.
type path struct {
	delay     time.Duration
	impaired  bool
	busyUntil time.Time
	flying    chan packet
}

func main() {
	flag.Parse()
	var devices [3]*os.File
	for i, site := range sites {
		devices[i] = openTUN(site)
	}
	for i := range sites {
		var paths [3]*path
		for j := range sites {
			paths[j] = &path{delay: roundTrips[i][j] * time.Millisecond / 2, impaired: !*only || i+j == 1, flying: make(chan packet, 1<<16)}
			go paths[j].deliver(devices[j])
		}
		go forward(devices[i], paths)
	}
	select {}
}

func openTUN(name string) *os.File {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	if err != nil {
		log.Fatal(err)
	}
	request, _ := unix.NewIfreq(name) // it fails only for a long name
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		log.Fatal(err)
	}
	return os.NewFile(uintptr(fd), name)
}

// forward reads what a site sends. The last byte of an IPv4 address is its site's number, from 1.
func forward(device *os.File, paths [3]*path) {
	const version, protocol, site = 0, 9, 19
	var looked time.Time
	for active := false; ; {
		data := make([]byte, 1500)
		n, err := device.Read(data)
		if err != nil {
			log.Fatal(err)
		}
		if data[version]>>4 != 4 || data[site]-1 >= 3 || *noUDP && data[protocol] == unix.IPPROTO_UDP {
			continue
		}
		now := time.Now()
		if now.Sub(looked) > 50*time.Millisecond {
			_, err := os.Stat(*from)
			looked, active = now, *from == "" || err == nil
		}
		paths[data[site]-1].send(data[:n], now, active)
	}
}

func (p *path) send(data []byte, now time.Time, active bool) {
	if active && p.impaired && rand.Float64()*100 < *loss {
		return
	}
	if active && p.impaired && *mbit > 0 {
		wait := max(p.busyUntil.Sub(now), 0)
		if wait > *queue {
			return
		}
		p.busyUntil = now.Add(wait + time.Duration(float64(len(data))*8e3 / *mbit))
		now = p.busyUntil
	}
	p.flying <- packet{data, now.Add(p.delay)}
}

func (p *path) deliver(device *os.File) {
	for packet := range p.flying {
		time.Sleep(time.Until(packet.due))
		_, _ = device.Write(packet.data) // a device that is down loses it
	}
}
