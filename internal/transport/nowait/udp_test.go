package nowait

import (
	"bytes"
	"math/rand/v2"
	"net"
	"testing"
	"time"
)

func TestDatagramsKeepTheirBounds(t *testing.T) {
	u, err := ListenUDP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	arrived := make(chan []byte, 1000)
	go u.Serve(t.Context(), nil, func(datagrams [][]byte) {
		for _, d := range datagrams {
			arrived <- bytes.Clone(d)
		}
	})
	send, random := u.Sender(u.conns[0].LocalAddr().(*net.UDPAddr).AddrPort()), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		var datagrams [][]byte
		for range 1 + random.IntN(3) {
			size := []int{1, 40, 41, 1200, maxUDP, maxUDP + 1}[random.IntN(6)]
			for range 1 + random.IntN(50) {
				datagrams = append(datagrams, bytes.Repeat([]byte{byte(len(datagrams))}, size))
			}
		}
		datagrams = datagrams[:min(len(datagrams), 70)] // They must fit the smallest buffer.
		send(datagrams)
		for i, want := range datagrams {
			select {
			case got := <-arrived:
				if !bytes.Equal(got, want[:min(len(want), maxUDP)]) {
					t.Fatalf("datagram %d of %d bytes came as %d bytes of %d", i, len(want), len(got), got[0])
				}
			case <-time.After(time.Minute):
				t.Fatalf("datagram %d of %d is lost", i, len(datagrams))
			}
		}
	}
}
