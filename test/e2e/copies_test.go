//go:build postgres

package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/internal/harness/lab/labtest"
)

// samples has a type and some of its values on each line. Many are equal, and look different.
var samples = [][]string{
	{"int2", "-32768", "0", "7"}, {"int8", "9223372036854775807", "-1"}, {"numeric", "1.50", "1.5", "0.000", "NaN", "1e30"}, {"numeric(6,2)", "1", "2.345"},
	{"float8", "0", "-0", "0.1", "Infinity", "1e-300"}, {"bool", "t", "f"}, {"text", "", "é\t\\N", "a b "}, {"varchar(5)", "a", "a "}, {"char(4)", "a", "a ", ""},
	{"bytea", `\x00ff`, ""}, {"uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}, {"date", "2024-02-29", "infinity"}, {"timestamp", "2024-01-31 12:30:45.123456", "-infinity"},
	{"timestamptz", "2024-01-31 12:30+05", "1999-12-31 23:59:59Z"}, {"interval", "1 day", "24:00", "1 mon", "30 days", "-1 year 2 sec"},
	{"jsonb", `{"a": 1.0}`, `{"a": 1}`, "null", "[]"}, {"int[]", "{}", "{1,NULL}"}, {"text[]", `{"a,b",""}`}, {"numeric[]", "{1.0}", "{1}"}, {"mood", "sad", "glad"}, {"mood[]", "{glad,sad}"},
}

// randomTable returns a table's definition, and a source of writes to it.
func randomTable(random *rand.Rand, name string) (schema string, write func() string) {
	var columns [4][]string
	for i := range columns {
		columns[i] = samples[random.IntN(len(samples))]
		schema += fmt.Sprintf("c%d %s, ", i, columns[i][0])
	}
	value := func(i int) string { return "'" + columns[i][1+random.IntN(len(columns[i])-1)] + "'" }
	identity, key := "DEFAULT", []string{"id", "id, c0"}[random.IntN(2)]
	if random.IntN(3) == 0 {
		identity = "FULL"
	}
	schema = fmt.Sprintf("CREATE TABLE %s (id int, %s PRIMARY KEY (%s)); ALTER TABLE %[1]s REPLICA IDENTITY %[4]s;", name, schema, key, identity)
	return schema, func() string {
		id, column := random.IntN(4), random.IntN(len(columns))
		return []string{
			fmt.Sprintf("DELETE FROM %s WHERE id = %d;", name, id),
			fmt.Sprintf("UPDATE %s SET c%d = %s;", name, column, value(column)),
			fmt.Sprintf("UPDATE %s SET c3 = NULL WHERE id = %d;", name, id),
			fmt.Sprintf("DELETE FROM %s WHERE id = %d; INSERT INTO %[1]s VALUES (%d, %s, %s, %s, %s);", name, id, value(0), value(1), value(2), value(3)),
		}[min(random.IntN(5), 3)]
	}
}

func TestEachKindOfCopyEqualsItsSource(t *testing.T) {
	l, random := labtest.Up(t, labtest.Options(1)), rand.New(rand.NewPCG(3, 4))
	ours, dir := connect(t, l, "central"), t.TempDir()
	subscribed, _ := postgres(t, "subscribed")
	schema, writers := "CREATE TYPE mood AS ENUM ('sad', 'glad');", []func() string(nil)
	for i := range 60 {
		table, write := randomTable(random, fmt.Sprint("t", i))
		schema, writers = schema+table, append(writers, write)
	}
	ours.must("%s CREATE PUBLICATION everything FOR ALL TABLES", schema)
	subscribed.must("%s", schema)
	subscribed.must("CREATE SUBSCRIPTION everything CONNECTION '%s' PUBLICATION everything WITH (copy_data = false)", allSites(t, l))
	stop := startArchiver(t, dir+"/commits", ours.node)
	awaitReach(t, l, ours.node, "archive", time.Now())
	for round := range 6 {
		var writes strings.Builder
		for range 3 * len(writers) {
			writes.WriteString(writers[random.IntN(len(writers))]())
		}
		if ours.must("%s", &writes); round == 2 {
			says(t, l, true, "100%", "backup "+dir+"/backup --url "+ours.node.HTTP)
		}
	}
	check(t, stop(os.Interrupt))
	other := labtest.Up(t, labtest.Options(1))
	says(t, other, true, "loaded", fmt.Sprintf("restore %s/backup --archive %[1]s/commits --url %s", dir, other.Nodes[0].HTTP))
	dumped, url := postgres(t, "dumped")
	postgresTool(t, "pg_dump", "-O", "-f", filepath.Join(dir, "dump"), ours.node.SQL)
	postgresTool(t, "psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", filepath.Join(dir, "dump"), url)

	var rows, fed []string
	for i := range writers {
		rows = append(rows, fmt.Sprintf("SELECT %d, id, t::text FROM t%[1]d t", i))
		fed = append(fed, fmt.Sprintf("SELECT 't%d', to_jsonb(t)::text FROM t%[1]d t", i))
	}
	all := strings.Join(rows, " UNION ALL ") + " ORDER BY 1, 2"
	want := ours.must("%s", all)
	dumped.expect(want, "%s", all)
	connect(t, other, "central").expect(want, "%s", all)
	eventually(t, "the subscriber has the same rows", func() bool { return subscribed.must("%s", all) == want })
	subscribed.must("DROP SUBSCRIPTION everything")
	ours.expect(ours.must("%s ORDER BY 1, 2", strings.Join(fed, " UNION ALL ")), `SELECT table_name, new_row::text FROM
		(SELECT DISTINCT ON (table_name, key) * FROM tidewater.changes(0, 1000) ORDER BY table_name, key, commit_ts DESC) last WHERE op <> 'delete' ORDER BY 1, 2`)
}
