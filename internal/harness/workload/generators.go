package workload

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"math"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// generatorRate is the most statements a second that one process is given by default. It leaves the busiest
	// site's loop idle for a third of its time, even where a statement takes it 32 µs.
	generatorRate = 45_000
	// startLead gives every generator time to hear when the run starts.
	startLead = 100 * time.Millisecond
)

// generatorsNeeded returns how many processes the plan's rate and connections ask for, if each may have so many.
func (p *Plan) generatorsNeeded(connectionsEach int) int {
	connections, rate := p.Connections+p.StormClients, p.statementRate()
	for _, l := range p.Loads {
		connections += l.Connections + l.Clients
	}
	// Shares are rounded, so a process may get a few connections more than its own.
	each := max(1, connectionsEach-siteCount*(2+len(p.Loads)))
	return max(1, int(math.Ceil(rate/generatorRate)), (connections+each-1)/each)
}

// RunAll is Run on as many processes of this machine as the options ask for, and returns the record of each. The
// callbacks hear of them all, as if they were one.
func RunAll(ctx context.Context, o RunOptions) ([]*Record, error) {
	if err := o.settle(); err != nil {
		return nil, err
	}
	count := cmp.Or(o.Generators, o.generatorsNeeded(connectionLimit()))
	if count == 1 || len(o.Command) == 0 || o.Split() {
		record, err := Run(ctx, o)
		if err != nil {
			return nil, err
		}
		return []*Record{record}, nil
	}
	o.Parts = count
	if o.OnStart != nil {
		o.OnStart(o.Plan)
	}
	c := &crew{RunOptions: o, started: make(chan struct{}), heard: make([]int, count), seconds: make(chan Second, 3600)}
	c.unready.Store(int32(count))
	var telling sync.WaitGroup
	telling.Go(c.tellSeconds)
	defer telling.Wait()
	defer close(c.seconds)

	records := make([]*Record, count)
	group, running := errgroup.WithContext(ctx)
	for part := range records {
		group.Go(func() (err error) {
			if records[part], err = c.supervise(running, part); err != nil {
				return fmt.Errorf("generator %d of %d: %w", part+1, count, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return records, nil
}

// A crew is the generators of one run, as their parent sees them.
type crew struct {
	RunOptions
	// started is closed once start is set.
	started chan struct{}
	start   time.Time

	unready atomic.Int32

	mu sync.Mutex
	// heard counts each generator's seconds. Of those, told have gone to seconds, and pending adds up the rest.
	heard   []int
	told    int
	pending []secondCounts
	// seconds keeps OnSecond from holding up the news. A generator waits only if OnSecond is an hour behind.
	seconds chan Second
}

// supervise runs one generator to its end. When ctx ends, the generator is told to end in order.
func (c *crew) supervise(ctx context.Context, part int) (*Record, error) {
	cmd := exec.Command(c.Command[0], c.Command[1:]...)
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	// A terminal's Ctrl-C is for the parent, which passes it on. A second one would cost the record.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { in.Close() })()
	record, err := c.converse(ctx, part, gob.NewEncoder(in), gob.NewDecoder(out))
	in.Close()
	io.Copy(io.Discard, out)
	if exit := cmd.Wait(); exit != nil {
		return nil, fmt.Errorf("%w: %s", exit, bytes.TrimSpace(complaints.Bytes()))
	}
	return record, err
}

func (c *crew) converse(ctx context.Context, part int, to *gob.Encoder, from *gob.Decoder) (*Record, error) {
	a := assignment{Plan: c.Plan, Targets: c.Targets, Ready: c.Ready, Part: part, Quiesce: c.Quiesce, TellSettled: c.OnSettled != nil}
	if part == 0 {
		a.Metrics = c.Metrics
	}
	if err := to.Encode(a); err != nil {
		return nil, err
	}
	for {
		var n news
		if err := from.Decode(&n); err != nil {
			return nil, err
		}
		for _, s := range n.Settled {
			c.OnSettled(s)
		}
		for _, counts := range n.Seconds {
			c.addSecond(part, counts)
		}
		switch {
		case n.Record != nil:
			return n.Record, nil
		case n.Ready:
			if err := c.awaitAll(ctx); err != nil {
				return nil, err
			}
			if err := to.Encode(c.start); err != nil {
				return nil, err
			}
		}
	}
}

// awaitAll returns once every generator has connected, and the start is set.
func (c *crew) awaitAll(ctx context.Context) error {
	if c.unready.Add(-1) == 0 {
		c.start = time.Now().Add(startLead)
		if c.OnClock != nil {
			c.OnClock(c.start)
		}
		close(c.started)
	}
	select {
	case <-c.started:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// addSecond takes a generator's next second, and passes it on once all have told theirs.
func (c *crew) addSecond(part int, counts secondCounts) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := c.heard[part] - c.told
	if i == len(c.pending) {
		c.pending = append(c.pending, secondCounts{})
	}
	c.pending[i].merge(counts)
	if c.heard[part]++; slices.Min(c.heard) > c.told {
		c.told++
		c.seconds <- c.second(c.told, c.pending[0])
		c.pending = c.pending[1:]
	}
}

func (c *crew) tellSeconds() {
	for s := range c.seconds {
		if c.OnSecond != nil {
			c.OnSecond(s)
		}
	}
}
