package sqltest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/server/pgwire"
	"tidewater/internal/sql/session"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// patience is how long a statement may take before it counts as hung.
var patience = time.Minute

// client is a connection to either database.
type client struct {
	t       testing.TB
	conn    *pgconn.PgConn
	notices []string
	// message is the text of the last error, which is shown but never compared.
	message string
	// position is where in its query the last error was.
	position int32
}

func dial(t testing.TB, config *pgconn.Config) *client {
	c := &client{t: t}
	config.RuntimeParams["timezone"] = "UTC"
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) {
		// Only the text of a function's own RAISE is promised.
		if strings.HasPrefix(n.Message, "raised") {
			c.notices = append(c.notices, n.Severity+" "+n.Message)
		}
	}
	var err error
	if c.conn, err = pgconn.ConnectConfig(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.conn.Close(context.Background()) })
	return c
}

// Off, since memory needs no lab; give it to see whether real nodes answer the same. It has no journal entry.
var cluster = flag.String("cluster", "", "the URL of an empty cluster to use instead of memory, for one test or script")

// tidewater connects to an empty database.
func tidewater(t testing.TB) *client {
	url := *cluster
	if url == "" {
		url = serve(t)
	}
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		t.Fatal(err)
	}
	return dial(t, config)
}

var onlyClosures = flag.Bool("closures", false, "run without typed programs")

func serve(t testing.TB) (url string) {
	engine := session.NewEngine()
	if *onlyClosures {
		engine.UseOnlyClosures()
	}
	db := txntest.New(txntest.Options{Rerun: engine.NewRerun()})
	t.Cleanup(func() {
		for deadline := time.Now().Add(patience); engine.Used() != 0 || db.OpenScratchFiles() != 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the sessions have left %d bytes of memory reserved, and %d scratch files open", engine.Used(), db.OpenScratchFiles())
			}
		}
	})
	return serveWith(t, engine, db)
}

func serveWith(t testing.TB, engine *session.Engine, db txn.Database) (url string) {
	return serveAs(t, pgwire.Options{Engine: engine, Database: db})
}

func serveAs(t testing.TB, opts pgwire.Options) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := pgwire.NewServer(opts)
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	return "postgres://tidewater@" + listener.Addr().String() + "/tidewater?sslmode=disable"
}

// run sends a simple query, and returns all that a program could depend on: each result's columns,
// rows and tag, and then any SQLSTATE.
func (c *client) run(sql string) []string {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if statement, ok := strings.CutPrefix(sql, "DESCRIBE "); ok {
		return c.describe(ctx, statement)
	}
	var lines []string
	results := c.conn.Exec(ctx, sql)
	for results.NextResult() {
		lines = append(lines, readResult(results.ResultReader())...)
	}
	return c.finish(sql, lines, results.Close())
}

// describe returns the types that a driver is told to send, and the columns that it is told to expect.
func (c *client) describe(ctx context.Context, sql string) []string {
	description, err := c.conn.Prepare(ctx, "", sql, nil)
	if err != nil {
		return c.finish(sql, nil, err)
	}
	var lines []string
	for i, oid := range description.ParamOIDs {
		lines = append(lines, fmt.Sprintf("$%d %s", i+1, typeName(types.Type{OID: oid})))
	}
	return c.finish(sql, append(lines, heading(description.Fields)...), nil)
}

func (c *client) finish(sql string, lines []string, err error) []string {
	lines, c.notices, c.message, c.position = append(c.notices, lines...), nil, "", 0
	if pgErr, ok := errors.AsType[*pgconn.PgError](err); ok {
		c.message, c.position = pgErr.Message, pgErr.Position
		return append(lines, "ERROR "+pgErr.Code)
	} else if err != nil {
		c.t.Fatalf("%s: at %s: %v", sql, c.conn.Conn().RemoteAddr(), err)
	}
	return lines
}

// typeName gives all the types that a script has made one name, since their OIDs differ from run to run.
func typeName(t types.Type) string {
	if t.OID >= types.FirstUserOID {
		return "user-defined"
	}
	return t.String()
}

func heading(fields []pgconn.FieldDescription) []string {
	if len(fields) == 0 {
		return nil
	}
	var cells []string
	for _, field := range fields {
		cells = append(cells, fmt.Sprintf("%s %s", field.Name, typeName(types.Type{OID: field.DataTypeOID, Mod: field.TypeModifier + 1})))
	}
	return []string{"(" + strings.Join(cells, ", ") + ")"}
}

func readResult(reader *pgconn.ResultReader) []string {
	lines := heading(reader.FieldDescriptions())
	for reader.NextRow() {
		var cells []string
		for _, v := range reader.Values() {
			cells = append(cells, showCell(v))
		}
		lines = append(lines, "| "+strings.Join(cells, " | ")+" |")
	}
	tag, err := reader.Close()
	if err != nil {
		return nil
	}
	return append(lines, tag.String())
}

func showCell(v []byte) string {
	if v == nil {
		return "∅"
	}
	return strings.ReplaceAll(string(v), "\n", "↵")
}

// sqlstate returns the code that ends an answer, or "".
func sqlstate(answer []string) string {
	if len(answer) > 0 {
		if code, ok := strings.CutPrefix(answer[len(answer)-1], "ERROR "); ok {
			return code
		}
	}
	return ""
}
