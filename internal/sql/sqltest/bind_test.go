package sqltest

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestBindRefusesAParameterThatCannotBeRead(t *testing.T) {
	wire := tidewater(t).conn.Frontend()
	parse, bind := &pgproto3.Parse{Query: "SELECT $1::int"}, &pgproto3.Bind{Parameters: [][]byte{[]byte("seven")}}
	long := &pgproto3.Bind{Parameters: [][]byte{[]byte(strings.Repeat("seven", 10_000))}}
	for i, request := range [][]pgproto3.FrontendMessage{{parse, bind}, {bind}, {long}, {parse, bind, &pgproto3.Execute{}}, {bind, &pgproto3.Execute{}}} {
		for _, message := range append(request, &pgproto3.Sync{}) {
			wire.Send(message)
		}
		if err := wire.Flush(); err != nil {
			t.Fatal(err)
		}
		code, bound := "", false
		for ready := false; !ready; {
			message, err := wire.Receive()
			if err != nil {
				t.Fatal(err)
			}
			switch m := message.(type) {
			case *pgproto3.ErrorResponse:
				code = m.Code
			case *pgproto3.BindComplete:
				bound = true
			case *pgproto3.ReadyForQuery:
				ready = true
			}
		}
		if code != "22P02" || bound {
			t.Errorf("request %d got the error %q; BindComplete: %t", i, code, bound)
		}
	}
}
