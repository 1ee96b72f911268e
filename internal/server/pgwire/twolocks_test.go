package pgwire_test

import (
	"fmt"
	"testing"
	"time"
)

func TestWriterBehindTwoTableLocksIsAnsweredWithinTenSeconds(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out the contract's ten seconds")
	}
	t.Parallel()
	n := start(t, false, nil)
	first, second, writer := connect(t, n.url), connect(t, n.url), connect(t, n.url)
	writer.must(`CREATE TABLE a (v int); CREATE TABLE b (v int);
		CREATE FUNCTION write_both() RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); END $$`)
	first.must("BEGIN; LOCK a")
	second.must("BEGIN; LOCK b")
	defer time.AfterFunc(4*time.Second, func() { first.conn.Close() }).Stop()
	began := time.Now()
	writer.expect("55P03", "SELECT write_both()")
	var evidence error
	if took := time.Since(began); took > 10*time.Second {
		evidence = fmt.Errorf("the writer was answered after %v", took)
	}
	if evidence != nil {
		t.Error(evidence)
	}
}
