package backup

import (
	"fmt"
	"io"
	"time"

	"tidewater/internal/base/keys"
)

// progress writes a line a second.
type progress struct {
	log         io.Writer
	verb        string
	start, said time.Time
	rows        int
}

func newProgress(log io.Writer, verb string) *progress {
	return &progress{log: log, verb: verb, start: time.Now(), said: time.Now()}
}

func (p *progress) add(b *batch) error {
	p.rows += len(b.rows)
	if time.Since(p.said) >= time.Second {
		p.said = time.Now()
		fmt.Fprintf(p.log, "%3d%%  %s %d rows\n", 100*int(b.rows[len(b.rows)-1].key.Bucket())/keys.Buckets, p.verb, p.rows)
	}
	return nil
}

func (p *progress) end(h *header) {
	fmt.Fprintf(p.log, "100%%  %s %d rows in %.1f s: cluster %s as of %s\n",
		p.verb, p.rows, time.Since(p.start).Seconds(), h.cluster, moment(h.taken))
}
