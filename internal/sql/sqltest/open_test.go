package sqltest

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/knownbug"
)

func TestBindRefusesAParameterThatCannotBeRead(t *testing.T) {
	wire := tidewater(t).conn.Frontend()
	wire.Send(&pgproto3.Parse{Query: "SELECT $1::int"})
	wire.Send(&pgproto3.Bind{Parameters: [][]byte{[]byte("seven")}})
	wire.Send(&pgproto3.Sync{})
	if err := wire.Flush(); err != nil {
		t.Fatal(err)
	}
	evidence := errors.New("seven was bound as an integer")
	for ready := false; !ready; {
		message, err := wire.Receive()
		if err != nil {
			t.Fatal(err)
		}
		if refusal, ok := message.(*pgproto3.ErrorResponse); ok && refusal.Code == "22P02" {
			evidence = nil
		}
		_, ready = message.(*pgproto3.ReadyForQuery)
	}
	knownbug.Always(t, "bad-parameter-passes-bind", evidence)
}

func TestReadOnlyTransactionWritesATemporaryTable(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TEMP TABLE notes (n int)", "BEGIN READ ONLY")
	var evidence error
	if sqlstate(c.run("INSERT INTO notes VALUES (1)")) != "" {
		evidence = errors.New(c.message)
	}
	knownbug.Always(t, "read-only-refuses-temporary-tables", evidence)
}
