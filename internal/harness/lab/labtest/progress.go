package labtest

import (
	"io"
	"strings"
	"sync"
	"testing"
)

// Progress returns a writer for what a test tells as it goes. Unless the run is verbose, that is shown only if the test
// fails, and after the reason: whoever reads a long report, or one that was cut, finds the cause at its top.
func Progress(t testing.TB) io.Writer {
	if testing.Verbose() {
		return t.Output()
	}
	p := new(progress)
	t.Cleanup(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		t.Logf("until then:\n%s", &p.text)
	})
	return p
}

type progress struct {
	mu   sync.Mutex
	text strings.Builder
}

func (p *progress) Write(data []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.text.Write(data)
}
