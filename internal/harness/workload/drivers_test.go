package workload

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/lab/labtest"
)

// relayTo returns a URL by which all that a node says comes in two pieces. Each connection breaks in
// the middle of an answer, well after its greeting.
func relayTo(t *testing.T, url string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	_, rest, _ := strings.Cut(url, "@")
	node, _, _ := strings.Cut(rest, "/")
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client, node)
		}
	}()
	return strings.Replace(url, node, listener.Addr().String(), 1)
}

func relay(client net.Conn, address string) {
	const lastRead = 40
	defer client.Close()
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer node.Close()
		io.Copy(node, client)
	}()
	buffer := make([]byte, 1<<16)
	for count := 1; ; count++ {
		n, err := node.Read(buffer)
		if err != nil {
			return
		}
		part := count % n
		client.Write(buffer[:part])
		if count == lastRead {
			return
		}
		time.Sleep(time.Millisecond) // so that a loop finds the first piece by itself
		client.Write(buffer[part:n])
	}
}

func TestDriversOverTLS(t *testing.T) {
	options := labtest.Options(1)
	options.Secure = true
	l := loadLabWith(t, options)
	o := l.options(Peak, time.Second)
	o.Connections, o.Seed = 3, 1
	for site, urls := range l.targets {
		o.Targets[site] = []string{relayTo(t, urls[0])}
	}
	for _, o.StockPgx = range []bool{false, true} {
		record, err := Run(t.Context(), o)
		must(t, err)
		// Each request that lost its answer was sent again, and the audit shows that it moved its money once.
		if r := l.audited(t, record); r.Errors["connection"].Count == 0 || len(r.Errors) != 1 {
			t.Errorf("stock %v: errors %v", o.StockPgx, r.Errors)
		}
	}
}

func TestSeveralGenerators(t *testing.T) {
	l := loadLab(t)
	o := l.options(Peak, 0)
	o.Command, o.Generators, o.Metrics = []string{labtest.Binary, "workload", "generate"}, 3, l.metrics
	o.StormClients, o.Loads = 9, []Load{{Name: "caps", Rate: 50}}
	must(t, Init(t.Context(), InitOptions{Targets: l.targets, Workload: LoadsOnly, Loads: o.Loads}))

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var settled atomic.Int64
	var seconds []Second
	var clocks sync.WaitGroup
	clocks.Add(1)
	o.OnClock = func(time.Time) { clocks.Done() }
	o.OnSettled = func(Settled) { settled.Add(1) }
	o.OnSecond = func(s Second) {
		if seconds = append(seconds, s); s.At == 2 {
			stop()
		}
	}
	records, err := RunAll(ctx, o)
	must(t, err)
	clocks.Wait()
	r := l.audited(t, records...)
	var requests int64
	for _, s := range r.Sites {
		requests += s.Requests.Count + s.Reads.Count
	}
	if len(records) != 3 || settled.Load() != requests || r.CPUPerCommit <= 0 {
		t.Errorf("%d records of %d requests, of which %d were told; servers %+v", len(records), requests, settled.Load(), r.Servers)
	}
	for i, s := range seconds {
		if s.String() != r.Series[i].String() {
			t.Errorf("the run told\n%v\nbut the records give\n%v", s, r.Series[i])
		}
	}

	o.Workload = Uniform
	if _, err := RunAll(t.Context(), o); err == nil || !strings.Contains(err.Error(), "--workload uniform") {
		t.Errorf("generators that cannot run: %v", err)
	}
}

func TestGeneratorsNeeded(t *testing.T) {
	const files = 19_800
	for _, c := range []struct {
		plan Plan
		want int
	}{
		{Plan{Rate: 40_000, Connections: 8_060}, 1},
		{Plan{Rate: 40_000, Connections: files}, 2},
		{Plan{Rate: 150_000, Connections: 88_000}, 5},
		{Plan{Rate: 350_000, Connections: 1000}, 8},
		{Plan{Rate: 150_000, Connections: 1000, StockPgx: true}, 4},
		{Plan{Loads: []Load{{Rate: 1000, Connections: 30_000}}}, 2},
	} {
		if got := c.plan.generatorsNeeded(files); got != c.want && canPoll {
			t.Errorf("%+v: %d generators, want %d", c.plan, got, c.want)
		}
	}
}

// A stalledSocket returns late from its first write, as on a busy machine. pgconn then leaves a read pending.
type stalledSocket struct {
	net.Conn
	once sync.Once
}

func (s *stalledSocket) Write(b []byte) (int, error) {
	defer s.once.Do(func() { time.Sleep(100 * time.Millisecond) })
	return s.Conn.Write(b)
}

func (l loadedLab) testStalledLogin(t *testing.T) {
	config, err := pgconn.ParseConfig(l.targets[0][0])
	must(t, err)
	config.TLSConfig, config.Fallbacks = nil, nil
	config.DialFunc = func(_ context.Context, network, address string) (net.Conn, error) {
		socket, err := net.Dial(network, address)
		return &stalledSocket{Conn: socket}, err
	}
	c, err := dial(t.Context(), &node{config: config}, greetingOf(byGoroutine, opRead))
	must(t, err)
	defer c.close()
	if balance, err := c.call(opRead, 1); err != nil || balance != fleetBalance {
		t.Errorf("got %d, %v", balance, err)
	}
}
