package transport

import (
	"bytes"
	"encoding/binary"
	"io"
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
