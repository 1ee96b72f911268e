package session

import (
	"testing"
	"testing/synctest"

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
		if left := stagingTables(t, e, db); left > 2*clients {
			t.Errorf("%d connections have ended, and %d of their tables are left", clients*rounds, left)
		}
		close(line.turns)
		synctest.Wait()
	})
}

func stagingTables(t *testing.T, e *Engine, db txn.Database) (n int) {
	for _, table := range e.peekCatalog(t.Context(), db).Tables {
		if table.Name == "staging" {
			n++
		}
	}
	return n
}

// A CREATE that was in doubt when its connection ended may commit after the janitor has looked for its schema.
func TestTidyDropsWhatTheJanitorMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, nodes := txntest.New(txntest.Options{}), []string{"east-1"}
		s, out := join(t, db)
		e := s.engine
		e.NameNode(nodes[0])
		s.Query([]byte("CREATE TEMP TABLE staging (id int)"))
		out.expect(t, "CREATE TABLE, I")
		afterTidying := func() int {
			for range TidyCalls {
				e.Tidy(t.Context(), db, nodes, nodes)
			}
			synctest.Wait()
			return stagingTables(t, e, db)
		}
		if afterTidying() != 1 {
			t.Fatal("the table of an open connection was dropped")
		}
		s.db = txntest.New(txntest.Options{})
		s.Close()
		synctest.Wait()
		if afterTidying() != 0 {
			t.Error("the table of a closed connection stays")
		}
	})
}
