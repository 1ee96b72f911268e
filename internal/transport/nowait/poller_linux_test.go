package nowait

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"
)

func connect(t *testing.T) (p *Poller, server *socket, client net.Conn) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	p, err := NewPoller()
	check(err)
	t.Cleanup(p.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	check(err)
	accepted, err := listener.Accept()
	check(err)
	server = p.Adopt(accepted).(*socket)
	t.Cleanup(func() { client.Close(); server.Close() })
	check(server.SetDeadline(time.Now().Add(time.Minute)))
	return p, server, client
}

func TestPatientSocketHearsOfInputOnlyAtAPoll(t *testing.T) {
	p, server, client := connect(t)
	buffer := make([]byte, 10)
	read := func(within time.Duration) error {
		server.SetReadDeadline(time.Now().Add(within))
		_, err := server.Read(buffer)
		return err
	}
	// becomePatient leaves input in the socket.
	becomePatient := func() {
		p.Poll()
		Unhurried(server)
		for range 2 { // The first may use up an old event.
			if err := read(time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("with no input, a read returned %v", err)
			}
		}
		client.Write([]byte("x"))
		if err := read(50 * time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("before the poll, a read returned %v", err)
		}
	}
	client.Write([]byte("x"))
	if err := read(time.Minute); err != nil {
		t.Fatal(err)
	}
	becomePatient()
	for p.Poll() == 0 {
		runtime.Gosched()
	}
	if err := read(time.Minute); err != nil {
		t.Fatalf("after the poll: %v", err)
	}
	becomePatient()
	p.Listen()
	if err := read(time.Minute); err != nil {
		t.Fatalf("once polling has ended: %v", err)
	}
}

// A gateway that is about as busy as its threshold goes back and forth between polling and listening.
func TestInputJustBeforeListenIsHeard(t *testing.T) {
	p, server, client := connect(t)
	exchange := func(between func()) {
		client.Write([]byte("x"))
		between()
		server.SetReadDeadline(time.Now().Add(10 * time.Second))
		if _, err := server.Read(make([]byte, 10)); err != nil {
			t.Fatal(err)
		}
	}
	exchange(p.Listen)
	p.Poll()
	Unhurried(server)
	server.chooseSet()
	p.Listen()
	for range 1000 {
		exchange(p.Listen)
		p.Poll()
		exchange(p.Listen)
	}
}

func TestEndOfStreamBehindAShortReadIsSeen(t *testing.T) {
	_, server, client := connect(t)
	client.Write([]byte("bye"))
	client.Close()
	for !HungUp(server) {
		runtime.Gosched()
	}
	if got, err := io.ReadAll(server); err != nil || string(got) != "bye" {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestWriteWaitsForRoom(t *testing.T) {
	_, server, client := connect(t)
	sent := bytes.Repeat([]byte("0123456789"), 3<<20)
	got := make(chan []byte)
	go func() {
		all, _ := io.ReadAll(client)
		got <- all
	}()
	_, err := server.Write(sent)
	if server.Close(); err != nil || !bytes.Equal(<-got, sent) {
		t.Errorf("the client did not get what was written: %v", err)
	}
}
