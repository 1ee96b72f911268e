package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/wire"
)

// narrow gives 8 KiB at a time, each after a pause.
type narrow struct {
	io.Reader
	pause time.Duration
}

func (n narrow) Read(p []byte) (int, error) {
	time.Sleep(n.pause)
	return n.Reader.Read(p[:min(len(p), 8<<10)])
}

func TestOnlyASlowLargeFrameTrickles(t *testing.T) {
	for _, c := range []struct {
		size      int
		pause     time.Duration
		trickling bool
	}{{1 << 20, 10 * time.Millisecond, true}, {1 << 20, 10 * time.Microsecond, false}, {1000, time.Second, false}} {
		synctest.Test(t, func(t *testing.T) {
			body, reports := bytes.Repeat([]byte("0123456789"), c.size/10), 0
			header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), wire.Checksum(body))
			in := frameReader{from: narrow{bytes.NewReader(append(header, body...)), c.pause}, trickling: func() { reports++ }}
			if got, _, err := in.readFrame(maxFrame); err != nil || !bytes.Equal(got, body) || reports > 0 != c.trickling {
				t.Errorf("%+v: %d bytes arrived, with %d reports and the error %v", c, len(got), reports, err)
			}
		})
	}
}

// Sequels share a connection with other frames, and their history outlasts those.
func TestSequelsShrinkMessagesThatAreAlike(t *testing.T) {
	random, text := rand.New(rand.NewPCG(1, 2)), make([]byte, 400)
	message := func(i uint64) *Envelope {
		for range 10 {
			text[random.IntN(len(text))] = byte(random.Uint32())
		}
		if i%100 == 99 {
			return &Envelope{Message: &Packet{Seq: i, Data: payload(i)}}
		}
		return &Envelope{Message: &Packet{Seq: i, Data: text}}
	}
	rand.NewChaCha8([32]byte{}).Read(text)
	var conn bytes.Buffer
	var i uint64
	out, in := frameWriter{wantsSequel: func() bool { return i%10 != 5 }}, frameReader{from: &conn, version: wire.Overlap}
	var sizes []int
	for i = range 3000 {
		sent, got := message(i), new(Envelope)
		if err := out.write(&conn, appendFrame(nil, sent)); err != nil {
			t.Fatal(err)
		}
		sizes = append(sizes, conn.Len())
		if err := in.read(maxFrame, got); err != nil || !bytes.Equal(got.Message.(*Packet).Data, sent.Message.(*Packet).Data) {
			t.Fatalf("message %d did not arrive as it was sent: %v", i, err)
		}
	}
	if slices.Sort(sizes); sizes[len(sizes)/2] > len(text)/3 {
		t.Errorf("a message of %d bytes mostly takes %d", len(text), sizes[len(sizes)/2])
	}
}
