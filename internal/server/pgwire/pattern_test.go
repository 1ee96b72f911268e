package pgwire

import (
	"bytes"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/sql/session"
	"tidewater/internal/txn/txntest"
)

// deafClient takes all replies.
type deafClient struct{ net.Conn }

func (deafClient) Write(p []byte) (int, error)      { return len(p), nil }
func (deafClient) SetWriteDeadline(time.Time) error { return nil }

func encoded(t testing.TB, messages ...pgproto3.FrontendMessage) (data []byte) {
	for _, m := range messages {
		var err error
		if data, err = m.Encode(data); err != nil {
			t.Fatal(err)
		}
	}
	return data
}

// outline is what pgx makes of a request, but for the values and the formats of its parameters.
func outline(request []byte) (text string) {
	for backend := pgproto3.NewBackend(bytes.NewReader(request), nil); ; {
		switch m, err := backend.Receive(); m := m.(type) {
		case nil:
			return text + err.Error()
		case *pgproto3.Bind:
			text += fmt.Sprintf("Bind %q %q %d %v\n", m.DestinationPortal, m.PreparedStatement, len(m.Parameters), m.ResultFormatCodes)
		default:
			text += fmt.Sprintf("%T %+v\n", m, m)
		}
	}
}

// FuzzPattern checks that whatever fits a pattern differs from the request that was learnt only in its parameters.
func FuzzPattern(f *testing.F) {
	c := newConn(NewServer(Options{}), deafClient{}, 1)
	c.loan.loop = new(loop)
	var err error
	db := txntest.New(txntest.Options{Rerun: session.NewEngine().NewRerun(), Calls: true})
	if c.session, err = session.NewEngine().NewSession(session.Options{Database: db, Output: c, Login: session.Login{User: "tidewater", Trusted: true}}); err != nil {
		f.Fatal(err)
	}
	send := func(request []byte) {
		if c.in, c.taken = bytes.Clone(request), 0; c.handleBuffered() != nil {
			f.Fatalf("%q has ended the connection", request)
		}
	}
	const insert = "INSERT INTO t VALUES ($1, $2) RETURNING *"
	send(encoded(f, &pgproto3.Query{String: "CREATE TABLE t (n int, note text)"}, &pgproto3.Parse{Name: "s", Query: insert}, &pgproto3.Sync{}))
	asText := &pgproto3.Bind{PreparedStatement: "s", Parameters: [][]byte{[]byte("1"), nil}}
	asBinary := &pgproto3.Bind{PreparedStatement: "s", ParameterFormatCodes: []int16{1, 0}, Parameters: [][]byte{{0, 0, 0, 1}, {}}, ResultFormatCodes: []int16{1, 0}}
	describe, execute, sync := &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{}
	requests := [][]byte{
		encoded(f, asText, execute, sync),
		encoded(f, asBinary, describe, execute, sync),
		encoded(f, asText, execute, asBinary, execute, sync),
		encoded(f, &pgproto3.Parse{Query: insert}, &pgproto3.Bind{Parameters: asText.Parameters}, describe, execute, sync),
	}
	for i, request := range requests {
		if send(request); len(c.loan.routes) != i+1 {
			f.Fatalf("%q has no route", request)
		}
		f.Add(request)
	}
	var m matcher
	f.Fuzz(func(t *testing.T, input []byte) {
		r, size := m.match(c.loan.routes, input)
		for i, request := range requests {
			if fits := r == c.loan.routes[i]; fits && outline(input[:size]) != outline(request) || !fits && bytes.HasPrefix(input, request) {
				t.Fatalf("the input fits %q: %t", request, fits)
			}
		}
	})
}
