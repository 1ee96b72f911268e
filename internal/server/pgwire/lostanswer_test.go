package pgwire_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/base/knownbug"
)

// The writer's network loses the answer. The node does just what it would if the answer had arrived.
func TestReadSeesOnlyAcknowledgedCommits(t *testing.T) {
	n := start(t, false, nil)
	writer, reader := connect(t, n.url), connect(t, n.url)
	writer.must("CREATE TABLE fares (id int PRIMARY KEY)")
	writer.must("SET tidewater.next_name = 'fare'")
	writer.Send(&pgproto3.Query{String: "INSERT INTO fares VALUES (1)"})
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	if _, err := writer.conn.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	writer.conn.Close()

	var evidence error
	if strings.Contains(reader.must("SELECT FROM fares"), "SELECT 1") {
		evidence = errors.New("a read sees the row, though its writer was never told that it had committed")
	}
	knownbug.Always(t, "read-sees-unacknowledged-commit", evidence)
	// What holds in its place: the writer can get its acknowledgement again.
	reader.expect("SELECT 1", "SELECT FROM tidewater.outcome('fare') WHERE committed")
}
