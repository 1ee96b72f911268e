package session

import (
	"fmt"
	"testing"
	"testing/synctest"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// inLine is a database in which each new session waits for a turn.
type inLine struct {
	txn.Database
	turns chan struct{}
}

func (d inLine) NewSession() txn.Session {
	<-d.turns
	return d.Database.NewSession()
}

// Schema changes take turns. So beside eight clients that keep making tables, the janitor has one turn in nine.
func TestJanitorKeepsUpWithEightClients(t *testing.T) {
	const clients, rounds = 8, 10
	var evidence error
	synctest.Test(t, func(t *testing.T) {
		db := txntest.New(txntest.Options{})
		first, _ := join(t, db)
		e, line := first.engine, inLine{db, make(chan struct{}, rounds)}
		e.NameNode("east-1")
		for range rounds {
			for range clients {
				s, out := join(t, db)
				s.engine = e
				s.Query([]byte("CREATE TEMP TABLE staging (id int)"))
				out.expect(t, "CREATE TABLE, I")
				s.db = line
				s.Close()
			}
			line.turns <- struct{}{}
			synctest.Wait()
		}
		left := 0
		for _, table := range e.peekCatalog(t.Context(), db).Tables {
			if table.Name == "staging" {
				left++
			}
		}
		if left > 2*clients {
			evidence = fmt.Errorf("%d connections have ended, and %d of their tables are left", clients*rounds, left)
		}
		close(line.turns)
		synctest.Wait()
	})
	knownbug.Always(t, "temporary-tables-of-closed-connections-pile-up", evidence)
}
