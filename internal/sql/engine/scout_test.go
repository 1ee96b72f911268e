package engine

import (
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// scoutTx has only the rows that an earlier attempt has missed, as an adjudicator does.
type scoutTx struct {
	txn.Tx
	fetched map[string]bool
	missed  []string
}

func (s *scoutTx) Prefetches() bool { return false }
func (s *scoutTx) Missed() bool     { return len(s.missed) > 0 }

func (s *scoutTx) GetColumns(key keys.Key, mode txn.ReadMode, use *txn.Use, asOf txn.Command) ([]byte, error) {
	if key.Table() >= keys.FirstUserTable && !s.fetched[string(key)] {
		s.missed = append(s.missed, string(key))
		return nil, nil
	}
	return s.Tx.GetColumns(key, mode, use, asOf)
}

func TestLoopFindsAllThatItMissesInFewAttempts(t *testing.T) {
	db := newDatabase(t, shop+`;
		CREATE FUNCTION friends(first int) RETURNS int LANGUAGE plpgsql AS $$
		DECLARE friend int; years int; total int := 0;
		BEGIN
			FOR i IN first .. first + 9 LOOP
				SELECT id + 100 INTO STRICT friend FROM people WHERE id = i;
				SELECT age INTO years FROM people WHERE id = friend;
				IF NOT FOUND THEN RAISE 'no friend'; END IF;
				total := total + years;
			END LOOP;
			RETURN total;
		END $$`)
	for _, c := range []struct {
		sql, want string
		code      string
	}{{"SELECT friends(1)", "55", ""}, {"SELECT friends(895)", "", "P0001"}} {
		s, attempts := &scoutTx{fetched: map[string]bool{}}, 0
		var got string
		var err error
		for attempts == 0 || s.Missed() {
			for _, key := range s.missed {
				s.fetched[key] = true
			}
			tx := db.begin(txn.Serializable)
			s.Tx, s.missed, attempts = tx, nil, attempts+1
			got, err = db.runIn(s, c.sql)
			tx.Rollback()
		}
		if got != c.want || string(codeOf(err)) != c.code || attempts != 3 {
			t.Errorf("%s gave %q and %v at attempt %d, want %q and %q at the third", c.sql, got, err, attempts, c.want, c.code)
		}
	}
}
