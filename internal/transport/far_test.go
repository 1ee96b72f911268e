package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/transport/nowait"
)

// answerWithLoopback answers one DNS query on a stream. Every name has the address 127.0.0.1, and no other.
func answerWithLoopback(conn net.Conn) {
	defer conn.Close()
	const header, typeA = 12, 1
	query := make([]byte, 512)
	if _, err := conn.Read(query); err != nil {
		return
	}
	reply := query[2:]
	reply = reply[:header+slices.Index(reply[header:], 0)+5] // The name ends with a zero, a type and a class.
	copy(reply[2:], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0})
	if reply[len(reply)-3] == typeA {
		reply[7] = 1
		reply = append(reply, 0xc0, header, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1)
	}
	conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}

// A node dials from its new machine before its name leads there. Without acknowledgements its stream keeps to TCP.
func TestAcceptedStreamFollowsTheDialersName(t *testing.T) {
	var published atomic.Bool
	defer func(r *net.Resolver) { net.DefaultResolver = r }(net.DefaultResolver)
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		if !published.Load() {
			return nil, errors.New("the name is not known yet")
		}
		ours, theirs := net.Pipe()
		go answerWithLoopback(theirs)
		return ours, nil
	}}
	// The first look-up makes channels for the whole process, which must not belong to the bubble.
	if _, err := net.LookupHost("west.test."); err == nil {
		t.Fatal("the name is known too early")
	}
	dialer, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer dialer.Close()
	port, err := nowait.ListenUDP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()

	synctest.Test(t, func(t *testing.T) {
		m := &Mesh{opts: Options{Port: port}}
		o := &offer{nonce: make([]byte, nonceSize), address: fmt.Sprint("west.test.:", dialer.LocalAddr().(*net.UDPAddr).Port)}
		early, _ := m.terms(nil, o, "west", o.address) // Only TLS can fail.
		published.Store(true)
		for range 6 {
			time.Sleep(10 * time.Second)
			early.Send([][]byte{[]byte("early")})
		}
		late, _ := m.terms(nil, o, "west", o.address)
		late.Send([][]byte{[]byte("late")})
	})

	evidence := errors.New("for a minute after the name was known, no datagram of the earlier stream arrived, though one of a new stream did")
	dialer.SetReadDeadline(time.Now().Add(time.Minute))
	for got, buffer := "", make([]byte, 16); got != "late"; {
		n, err := dialer.Read(buffer)
		if err != nil {
			t.Fatal(err)
		}
		if got = string(buffer[:n]); got == "early" {
			evidence = nil
		}
	}
	if evidence != nil {
		t.Error(evidence)
	}
}
