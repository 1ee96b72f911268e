//go:build postgres

package serial

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/harness/workload/app"
	"tidewater/internal/harness/workload/tpcc"
)

func TestMain(m *testing.M) { labtest.Main(m) }

//go:embed wallets.sql
var wallets string

const clients, walletCount = 180, 60

// enough has the counts that the lab's metrics must reach for the traffic to have tested something.
var enough = map[string]int64{"adjudicated": 12_000, "commutative_commits": 500, "parallel_reruns": 2000, "parallel_reruns_lost": 200}

// A call is a transaction of one statement, and what Tidewater answered.
type call struct {
	sql    string
	params [][]byte
	answer string
	// at is its commit's timestamp, or its start's if it wrote nothing.
	at    int64
	wrote bool
}

func TestPostgresGivesTheSameAnswersInTimestampOrder(t *testing.T) {
	options := labtest.Options(1)
	options.RTT, options.Cluster.AdjudicatorThreads = []float64{14, 22, 30}, 4
	l := labtest.Up(t, options)
	ours, theirs := connect(t, l.Nodes[0].SQL), newPostgresDatabase(t)
	orders := &tpcc.App{Warehouses: 4, Shrink: 100}
	schema := orders.Schema()
	for _, c := range []*pgconn.PgConn{ours, theirs} {
		must(t, c.Exec(t.Context(), schema.Create+wallets).Close())
		for _, batch := range schema.Batches {
			for _, rows := range batch() {
				_, err := c.CopyFrom(t.Context(), bytes.NewReader(rows.Text), "COPY "+rows.Table+" FROM STDIN")
				must(t, err)
			}
		}
	}

	calls := sendTraffic(t, l, orders)
	slices.SortFunc(calls, func(a, b call) int {
		// A snapshot has the commit of its own timestamp.
		readsOnly := map[bool]int{false: 1}
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(readsOnly[a.wrote], readsOnly[b.wrote]))
	})
	for i, c := range calls {
		answer, _, err := ask(t.Context(), theirs, c.sql, c.params)
		if must(t, err); answer != c.answer {
			t.Fatalf("call %d of %d, at %d: %s with %q\n  Tidewater: %s\n PostgreSQL: %s", i, len(calls), c.at, c.sql, c.params, c.answer, answer)
		}
	}
	for _, table := range regexp.MustCompile(`CREATE TABLE (\w+)`).FindAllStringSubmatch(schema.Create+wallets, -1) {
		got, _, err := ask(t.Context(), ours, "SELECT * FROM "+table[1], nil)
		must(t, err)
		want, _, err := ask(t.Context(), theirs, "SELECT * FROM "+table[1], nil)
		if must(t, err); got != want {
			t.Errorf("the rows of %s differ", table[1])
		}
	}
	t.Logf("%d answers are the same, with %v", len(calls), counts(t, l))
}

// sendTraffic has clients at all sites call back to back, until there has been enough.
func sendTraffic(t *testing.T, l *lab.Lab, orders *tpcc.App) []call {
	var done atomic.Bool
	terminals := make([]terminal, clients)
	group, ctx := errgroup.WithContext(t.Context())
	for i := range terminals {
		terminals[i] = terminal{ctx: ctx, conn: connect(t, l.Nodes[i%len(l.Nodes)].SQL)}
	}
	for i := range terminals {
		group.Go(func() error {
			c, random := &terminals[i], rand.New(rand.NewPCG(1, uint64(i)))
			for !done.Load() && c.err == nil {
				if i%2 == 0 {
					_ = orders.Draw(random, 0, i/2).Try(c, new(app.Facts)) // Its own checks need answers, and are not the point.
				} else {
					c.useWallet(random)
				}
			}
			return c.err
		})
	}
	for deadline := time.Now().Add(2 * time.Minute); ctx.Err() == nil && !done.Load(); time.Sleep(100 * time.Millisecond) {
		now, reached := counts(t, l), true
		for name, least := range enough {
			reached = reached && now[name] >= least
		}
		if time.Now().After(deadline) {
			t.Errorf("the traffic has made only %v", now)
		}
		done.Store(reached || t.Failed())
	}
	must(t, group.Wait())
	var calls []call
	for _, c := range terminals {
		calls = append(calls, c.calls...)
	}
	return calls
}

// A terminal is an app.Conn that keeps its calls.
type terminal struct {
	ctx   context.Context
	conn  *pgconn.PgConn
	calls []call
	err   error
}

func (c *terminal) useWallet(random *rand.Rand) {
	id, amount := random.IntN(walletCount), app.Cents(1+random.IntN(20_00))
	switch random.IntN(8) {
	case 0:
		_, _ = c.Query("UPDATE wallets SET balance = balance + $2 WHERE id = $1", id, amount)
	case 1:
		_, _ = c.Query("UPDATE wallets SET balance = balance - $2 WHERE id = $1 AND balance >= $2", id, amount)
	case 2:
		_, _ = c.Query("UPDATE wallets SET points = points + $2 WHERE id = $1 AND points + $2 > -30", id, random.IntN(41)-20)
	case 3:
		_, _ = c.Query("SELECT share($1)", random.IntN(walletCount-5))
	default:
		_, _ = c.Query("SELECT pass_on($1, $2)", id, random.IntN(walletCount))
	}
}

var errNoRows = errors.New("the answer is only kept")

func (c *terminal) Transact(func() error) error { return errors.ErrUnsupported }

func (c *terminal) Query(sql string, args ...any) ([]app.Row, error) {
	made := call{sql: sql}
	for _, arg := range args {
		made.params = append(made.params, app.AppendText([]byte{}, arg))
	}
	var code string
	if made.answer, code, c.err = ask(c.ctx, c.conn, sql, made.params); c.err != nil {
		return nil, c.err
	}
	if code == "53000" || code == "57P03" {
		return nil, errNoRows // It has no place in the order. Had it written anything, later answers would show that.
	}
	last := c.conn.ExecParams(c.ctx, "SELECT start_ts, commit_ts FROM tidewater.last_transaction()", nil, nil, nil, nil).Read()
	if c.err = last.Err; c.err == nil {
		row := app.Row(last.Rows[0])
		made.at, made.wrote = max(row.Int(0), row.Int(1)), !row.Null(1)
		c.calls = append(c.calls, made)
	}
	return nil, errNoRows
}

// ask returns a statement's tag and sorted rows, or its SQLSTATE. Of a time it tells only whether there is one.
func ask(ctx context.Context, c *pgconn.PgConn, sql string, params [][]byte) (answer, code string, err error) {
	result := c.ExecParams(ctx, sql, params, nil, nil, nil).Read()
	if failure, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
		return failure.Code, failure.Code, nil
	}
	lines := make([]string, len(result.Rows))
	for i, row := range result.Rows {
		for column, value := range row {
			if value == nil {
				value = []byte("NULL")
			} else if result.FieldDescriptions[column].DataTypeOID == pgtype.TimestampOID {
				value = []byte("a time")
			}
			lines[i] += "|" + string(value)
		}
	}
	slices.Sort(lines)
	return result.CommandTag.String() + " " + strings.Join(lines, "\n"), "", result.Err
}

// counts adds up the nodes' metrics that enough names.
func counts(t *testing.T, l *lab.Lab) map[string]int64 {
	sums := map[string]int64{}
	for _, n := range l.Nodes {
		response, err := http.Get(n.HTTP + "/metrics")
		must(t, err)
		text, err := io.ReadAll(response.Body)
		must(t, errors.Join(err, response.Body.Close()))
		for name := range enough {
			var count float64
			_, after, _ := bytes.Cut(text, []byte("\ntidewater_"+name+"_total "))
			_, err := fmt.Sscan(string(after), &count)
			must(t, err)
			sums[name] += int64(count)
		}
	}
	return sums
}

func newPostgresDatabase(t *testing.T) *pgconn.PgConn {
	url, name := os.Getenv("POSTGRES_URL"), fmt.Sprint("serial_", os.Getpid())
	must(t, connect(t, url).Exec(t.Context(), "CREATE DATABASE "+name).Close())
	return connect(t, url+" dbname="+name)
}

func connect(t *testing.T, url string) *pgconn.PgConn {
	c, err := pgconn.Connect(t.Context(), url)
	must(t, err)
	t.Cleanup(func() { c.Close(context.Background()) })
	return c
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
