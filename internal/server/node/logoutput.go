package node

import (
	"bytes"
	"fmt"
	"io"
	"time"
)

const (
	// logTimeout is how long a line may keep whoever logs it, which may be a core.
	logTimeout = 50 * time.Millisecond
	// maxQueuedLines may wait for a log that is stuck.
	maxQueuedLines = 1024
)

// logOutput keeps a log that nobody reads, such as a full pipe or a paused terminal, from stopping the node. While the
// log keeps up, Write returns only when its line is out, so that a crash loses none. It is not safe for concurrent use.
type logOutput struct {
	queue chan logLine
	// written is closed when the last line that was queued is out.
	written chan struct{}
	dropped int
}

type logLine struct {
	text    []byte
	written chan struct{}
}

func newLogOutput(out io.Writer) *logOutput {
	o := &logOutput{queue: make(chan logLine, maxQueuedLines), written: make(chan struct{})}
	close(o.written)
	go func() {
		for line := range o.queue {
			_, _ = out.Write(line.text) // There is nowhere to report a failure.
			close(line.written)
		}
	}()
	return o
}

func (o *logOutput) Write(text []byte) (int, error) {
	line, keepsUp := logLine{bytes.Clone(text), make(chan struct{})}, o.keepsUp()
	if o.dropped > 0 {
		line.text = fmt.Appendf(bytes.TrimSuffix(line.text, []byte("\n")), " dropped_before=%d\n", o.dropped)
	}
	select {
	case o.queue <- line:
		o.written, o.dropped = line.written, 0
	default:
		o.dropped++
	}
	if keepsUp {
		select {
		case <-line.written:
		case <-time.After(logTimeout):
		}
	}
	return len(text), nil
}

// isBackedUp reports whether lines that can wait should leave the queue to those that cannot.
func (o *logOutput) isBackedUp() bool { return len(o.queue) > maxQueuedLines/2 }

func (o *logOutput) keepsUp() bool {
	select {
	case <-o.written:
		return true
	default:
		return false
	}
}
