package place

import (
	"bytes"
	"io"
	"sync/atomic"
)

// aheadStep is how much is read at a time.
const aheadStep = 256 << 10

// ahead reads an upload's next part, as fast as the one before it is sent. A node does not wait long for a backup's reader, and over a
// narrow link a part takes minutes. To read at once would only put that wait off.
type ahead struct {
	size int
	// allowed is how far it may read, and moved tells it of a rise. It is negative once the upload has failed.
	allowed atomic.Int64
	moved   chan struct{}
	ended   chan error
}

// readAhead replaces the part's content with the next size bytes, or as many as there are.
func readAhead(part *bytes.Buffer, content io.Reader, size int) *ahead {
	a := &ahead{size: size, moved: make(chan struct{}, 1), ended: make(chan error, 1)}
	go func() { a.ended <- a.fill(part, content) }()
	return a
}

func (a *ahead) fill(part *bytes.Buffer, content io.Reader) error {
	for part.Reset(); part.Len() < a.size; {
		switch allowed := a.allowed.Load(); {
		case allowed < 0:
			return nil
		case allowed <= int64(part.Len()):
			<-a.moved
		default:
			if _, err := io.CopyN(part, content, int64(min(aheadStep, a.size-part.Len()))); err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// allow never lowers the bound, nor undoes a stop: a request that has failed may still be reading its body.
func (a *ahead) allow(bound int64) {
	for was := a.allowed.Load(); was >= 0 && (bound < 0 || bound > was) && !a.allowed.CompareAndSwap(was, bound); {
		was = a.allowed.Load()
	}
	select {
	case a.moved <- struct{}{}:
	default:
	}
}

// finish waits for the whole part.
func (a *ahead) finish() error {
	a.allow(int64(a.size))
	return <-a.ended
}

// abandon does not wait for a read that is under way, which ends when the content is closed.
func (a *ahead) abandon() { a.allow(-1) }

// pacedBy returns the body of a request.
func (a *ahead) pacedBy(part []byte) io.Reader { return &pacer{bytes.NewReader(part), a} }

type pacer struct {
	part  *bytes.Reader
	ahead *ahead
}

func (p *pacer) Read(into []byte) (int, error) {
	n, err := p.part.Read(into)
	p.ahead.allow(p.part.Size() - int64(p.part.Len()))
	return n, err
}
