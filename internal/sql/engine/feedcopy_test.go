package engine

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

var feedSeeds = flag.Int("feed-seeds", 4, "how many histories TestCopyFromTheFeedFollowsSchemaChanges tries")

type jsonRow = map[string]json.RawMessage

// feedCopy does what the manual tells a reader to. It has each table's rows by their keys.
type feedCopy map[string]map[string]jsonRow

func jsonText(row jsonRow) string {
	text, _ := json.Marshal(row)
	return string(text)
}

func (c feedCopy) applyCommit(t testing.TB, changes [][]string) {
	altered := feedCopy{}
	for _, change := range changes {
		table, op := change[1], change[2]
		var key, row jsonRow
		if err := json.Unmarshal([]byte(change[3]), &key); err != nil || op != "delete" && json.Unmarshal([]byte(change[4]), &row) != nil {
			t.Fatal(change)
		}
		if op != "alter" {
			maps.Copy(c, altered)
			clear(altered)
		}
		switch {
		case op == "alter":
			altered[table] = c.takeAltered(t, change[4])
		case len(key) == 0:
			delete(c, table)
		case op == "delete":
			delete(c[table], jsonText(key))
		case c[table] == nil:
			c[table] = map[string]jsonRow{jsonText(key): row}
		default:
			c[table][jsonText(key)] = row
		}
	}
	maps.Copy(c, altered)
}

func (c feedCopy) takeAltered(t testing.TB, text string) map[string]jsonRow {
	var alter struct {
		Was   string
		Kept  map[string]string
		Added jsonRow
		Key   []string
	}
	if err := json.Unmarshal([]byte(text), &alter); err != nil {
		t.Fatal(err)
	}
	rows := map[string]jsonRow{}
	for keyText, old := range c[alter.Was] {
		row, key := maps.Clone(alter.Added), jsonRow{}
		for name, was := range alter.Kept {
			row[name] = old[was]
		}
		for _, name := range alter.Key {
			key[name] = row[name]
			keyText = jsonText(key)
		}
		rows[keyText] = row
	}
	delete(c, alter.Was)
	return rows
}

// In these, @ is a table, & a column, and # a number.
var copiedStatements = []string{
	"CREATE TABLE @ (id int PRIMARY KEY, & int DEFAULT #)", "CREATE TABLE @ (id int, & int DEFAULT #)", "CREATE TABLE @ AS SELECT * FROM @",
	"INSERT INTO @ (id) VALUES (#)", "INSERT INTO @ (id) VALUES (1#), (2#)", "INSERT INTO @ (id) VALUES (3#)", "DELETE FROM @ WHERE id = #",
	"UPDATE @ SET & = #", "UPDATE @ SET id = id + 100", "TRUNCATE @", "DROP TABLE @",
	"ALTER TABLE @ RENAME TO @", "ALTER TABLE @ RENAME TO t0", "ALTER TABLE t0 RENAME TO aside; ALTER TABLE t1 RENAME TO t0; ALTER TABLE aside RENAME TO t1",
	"ALTER TABLE @ SET SCHEMA other", "ALTER TABLE other.@ SET SCHEMA public", "DROP SCHEMA other CASCADE; CREATE SCHEMA other",
	"ALTER SCHEMA other RENAME TO s##; CREATE SCHEMA other",
	"ALTER TABLE @ ADD & int", "ALTER TABLE @ ADD & int DEFAULT #", "ALTER TABLE @ DROP &", "ALTER TABLE @ RENAME & TO &", "ALTER TABLE @ DROP &, ADD & int DEFAULT #",
	"ALTER TABLE @ ALTER & TYPE text, ADD & int DEFAULT #", "ALTER TABLE @ DROP &, ALTER & TYPE text", "CREATE PUBLICATION p FOR ALL TABLES WITH (publish = insert)",
	"ALTER TABLE @ ALTER & TYPE text", "ALTER TABLE @ ADD CONSTRAINT k# PRIMARY KEY (id)", "ALTER TABLE @ DROP CONSTRAINT k#",
	"CREATE TABLE @ PARTITION OF parts FOR VALUES IN (#, 1#)", "INSERT INTO parts VALUES (#)", "ALTER TABLE parts DETACH PARTITION @",
	"ALTER TABLE parts ATTACH PARTITION @ DEFAULT", "ALTER TABLE parts ADD & int DEFAULT #", "ALTER TABLE parts DROP &",
}

func TestCopyFromTheFeedFollowsSchemaChanges(t *testing.T) {
	blank := regexp.MustCompile(`[@&#]`)
	for seed := range uint64(*feedSeeds) {
		random, db := rand.New(rand.NewPCG(seed, 1)), newDatabase(t, "CREATE SCHEMA other; CREATE TABLE parts (id int) PARTITION BY LIST (id)")
		fill := func(text string) string {
			return blank.ReplaceAllStringFunc(text, func(b string) string { return map[string]string{"@": "t", "&": "c"}[b] + fmt.Sprint(random.IntN(3)) })
		}
		copied, after := feedCopy{}, "0"
		for round := range 40 {
			var sql string
			for range 1 + random.IntN(14) {
				longer, tx := sql+fill(copiedStatements[random.IntN(len(copiedStatements))])+"; ", db.begin(txn.Serializable)
				if _, err := db.runIn(tx, longer); err == nil {
					sql = longer
				} else if codeOf(err) == pgerr.Internal {
					t.Fatalf("%s: %v", longer, err)
				}
				tx.Rollback()
			}
			if db.must(sql); round%4 == 0 {
				_, _ = db.online(fill("ALTER TABLE @ ADD PRIMARY KEY (id)"), func(int) {}) // Most have one.
			}
			for {
				var changes [][]string
				for line := range strings.Lines(db.must("SELECT commit_ts, table_name, op, key, new_row FROM tidewater.changes(" + after + ", 1, true)")) {
					changes = append(changes, strings.Split(line, "|"))
				}
				if changes == nil {
					break
				}
				copied.applyCommit(t, changes)
				after = changes[0][0]
			}
			if got, want := copied.lines(), db.allRows(); !slices.Equal(got, want) {
				t.Fatalf("seed %d, after %s\nthe copy has %q\nand its source %q", seed, sql, got, want)
			}
		}
	}
}

func TestFeedHasAColumnThatIsAddedBesideARewrite(t *testing.T) {
	for _, rewrite := range []string{"ALTER n TYPE numeric", "ADD token uuid DEFAULT gen_random_uuid()"} {
		db := newDatabase(t, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
		db.must("ALTER TABLE t " + rewrite + ", ADD zone int NOT NULL DEFAULT 7")
		if got := db.must("SELECT new_row->'zone' FROM tidewater.changes(0, 9) WHERE op = 'insert' ORDER BY commit_ts DESC LIMIT 1"); got != "7" {
			t.Errorf("after %s, the feed's row has the zone %q", rewrite, got)
		}
	}
}

func (c feedCopy) lines() (all []string) {
	for table, rows := range c {
		for _, row := range rows {
			all = append(all, table+jsonText(row))
		}
	}
	slices.Sort(all)
	return all
}

func (db *database) allRows() (all []string) {
	for table := range strings.FieldsSeq(db.must("SELECT schemaname || '.' || tablename FROM pg_tables WHERE tablename LIKE 't_'")) {
		for line := range strings.Lines(db.must("SELECT to_jsonb(r) FROM " + table + " r")) {
			var row jsonRow
			if err := json.Unmarshal([]byte(line), &row); err != nil {
				db.t.Fatal(err)
			}
			all = append(all, strings.TrimPrefix(table, "public.")+jsonText(row))
		}
	}
	slices.Sort(all)
	return all
}
