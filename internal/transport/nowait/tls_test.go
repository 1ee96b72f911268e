package nowait

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"testing"
)

func tlsPair(t *testing.T) (client net.Conn, server *tls.Conn) {
	web := httptest.NewTLSServer(nil) // It has a certificate.
	web.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	client, server = TLSClient(Wrap(dialed), &tls.Config{InsecureSkipVerify: true}), tls.Server(accepted, web.TLS)
	go server.Handshake()
	if _, err := client.Write([]byte{0}); err != nil {
		t.Fatal(err)
	}
	return client, server
}

// fill writes until WriteNow takes no more, which it must come to since nobody reads.
func fill(client net.Conn) (written []byte) {
	random, piece := rand.NewChaCha8([32]byte{}), make([]byte, 20_001)
	for refused := 0; refused < 1000; {
		random.Read(piece)
		n := client.(Writer).WriteNow(piece)
		if written = append(written, piece[:n]...); n == 0 {
			refused++
		}
	}
	return written
}

func TestTLSKeepsWhatAFullSocketLeaves(t *testing.T) {
	client, server := tlsPair(t)
	more := bytes.Repeat([]byte("more"), maxOverflow)
	want := append(append([]byte{0}, fill(client)...), more...)
	go client.Write(more)
	got := make([]byte, len(want))
	if _, err := io.ReadFull(server, got); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the %d bytes did not arrive as they were written: %v", len(want), err)
	}
}

func TestTLSWriteFindsThatThePeerHasGone(t *testing.T) {
	client, server := tlsPair(t)
	fill(client)
	server.NetConn().Close()
	if _, err := client.Write(make([]byte, 64<<20)); err == nil {
		t.Error("the write succeeded")
	}
}
