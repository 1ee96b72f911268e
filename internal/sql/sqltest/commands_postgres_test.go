//go:build postgres

package sqltest

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// ownWritesSchema has functions that read and write t, and triggers that tell what they see. Every statement picks its
// rows by a range of the primary key, so that both databases come to them in one order.
const ownWritesSchema = `
CREATE TABLE t (id int PRIMARY KEY, v int NOT NULL);
CREATE INDEX ON t (v);
CREATE TABLE child (id int PRIMARY KEY, t int REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE heap (v int);
INSERT INTO t SELECT g, 10 * g FROM generate_series(1, 6) g;
INSERT INTO child SELECT g, g FROM generate_series(1, 4) g;
CREATE FUNCTION total_then() RETURNS int STABLE LANGUAGE plpgsql AS
	'BEGIN RETURN (SELECT coalesce(sum(v), 0) FROM t) + (SELECT coalesce(sum(t), 0) FROM child) + (SELECT count(*) FROM heap); END';
CREATE FUNCTION total_now() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN total_then(); END';
CREATE FUNCTION v_then(k int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN coalesce((SELECT v FROM t WHERE id = k), 0); END';
CREATE FUNCTION v_now(k int) RETURNS int LANGUAGE sql AS 'SELECT coalesce((SELECT v FROM t WHERE id = k), 0)';
CREATE FUNCTION v_late(k int) RETURNS int STABLE LANGUAGE plpgsql AS
	$$DECLARE r int; BEGIN EXECUTE 'SELECT count(*) FROM t WHERE v >= 10 * $1' INTO r USING k; RETURN r; END$$;
CREATE FUNCTION bump(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN UPDATE t SET v = v + 1 WHERE id = k; RETURN k; END';
CREATE FUNCTION put(k int) RETURNS int LANGUAGE sql AS
	'INSERT INTO t VALUES (k, 7) ON CONFLICT (id) DO UPDATE SET v = t.v + 7; INSERT INTO heap VALUES (k); SELECT k';
CREATE FUNCTION remove(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN DELETE FROM t WHERE id = k; RETURN k; END';
CREATE FUNCTION undone(k int) RETURNS int LANGUAGE plpgsql AS
	'BEGIN PERFORM put(k); PERFORM remove(k + 1); RAISE EXCEPTION SQLSTATE ''22012''; EXCEPTION WHEN division_by_zero THEN RETURN k; END';
CREATE FUNCTION sly(k int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN PERFORM bump(k); RETURN v_then(k); END';
CREATE FUNCTION walk(k int) RETURNS int LANGUAGE plpgsql AS $$DECLARE c CURSOR FOR SELECT v + v_then(k) + v_now(k) FROM t WHERE id > 0 ORDER BY id; a int; b int;
	BEGIN OPEN c; PERFORM put(k); FETCH c INTO a; PERFORM put(k); FETCH c INTO b; CLOSE c; RETURN coalesce(a + b, 0) % 100; END$$;
CREATE FUNCTION tell_now() RETURNS trigger LANGUAGE plpgsql AS
	$$BEGIN RAISE NOTICE 'raised % % % %', tg_name, tg_op, tg_table_name, total_then(); RETURN coalesce(new, old); END$$;
CREATE FUNCTION tell_then() RETURNS trigger STABLE LANGUAGE plpgsql AS
	$$BEGIN RAISE NOTICE 'raised % % % %', tg_name, tg_op, tg_table_name, total_then(); RETURN coalesce(new, old); END$$;
CREATE FUNCTION pile() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO heap VALUES (1); RETURN coalesce(new, old); END';
SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off`

// ownWritesGrammar has the choices for each word in angle brackets. <n> is a small number.
var ownWritesGrammar = map[string][]string{
	"value": {
		"<n>", "<n>", "id", "<read>", "<read>", "<read>", "<read> + <act>", "<act> + <read>", "<act>",
	},
	"read": {
		"total_then() % 100", "total_now() % 100", "v_then(<key>)", "v_now(<key>)", "v_late(<key>)",
		"(SELECT count(*)::int FROM t o WHERE o.id <= x.id)", "(SELECT coalesce(max(o.v), 0) FROM t o WHERE o.id = x.id - 1)",
		"(SELECT count(*)::int FROM t o WHERE o.v > 10 * x.id)", "(SELECT count(*)::int FROM child o WHERE o.t >= x.id)", "(SELECT count(*)::int FROM heap)",
	},
	"act":  {"bump(<key>)", "put(<key>)", "remove(<key>)", "undone(<key>)", "sly(<key>)", "walk(<key>)"},
	"key":  {"<n>", "id - 1", "id + 1", "id + 6"},
	"rows": {"id > 0", "id = <n>", "id = <n>", "id >= <n>", "id <= <n>"},
	"write": {
		"UPDATE t x SET v = v + <value> WHERE <rows>", "UPDATE t x SET v = v + <value> WHERE <rows>", "UPDATE t x SET id = id + 10, v = <value> WHERE <rows>",
		"DELETE FROM t x WHERE <rows>", "INSERT INTO t AS x SELECT id + 20 * <n>, <value> FROM t x WHERE <rows>",
		"INSERT INTO t AS x VALUES (<n>, 1), (<n> + 3, 2) ON CONFLICT (id) DO UPDATE SET v = x.v + v_then(x.id - 1) + v_now(x.id - 1)",
		"INSERT INTO t AS x SELECT id + 1, <value> FROM t x WHERE <rows> ON CONFLICT DO NOTHING",
	},
	"returning": {"<write> RETURNING id, v", "<write> RETURNING id, <value> v"},
	"query":     {"SELECT id, v, <value>, <value> FROM t x WHERE <rows> ORDER BY id"},
	"statement": {
		"<write>", "<returning>", "<returning>", "<query>", "<query> FOR UPDATE",
		"WITH w AS (<returning>) SELECT id, v, <value> FROM w x", "WITH w AS (<write>) <query>", "WITH w AS (<write>) <returning>",
		"WITH a AS (<write>), b AS (<write>) SELECT total_then()", "WITH w AS (<returning>) INSERT INTO heap SELECT <value> FROM w x RETURNING v",
		"WITH w AS (<returning>) INSERT INTO t SELECT id + 200, <value> FROM w x RETURNING id, v",
		"SAVEPOINT s; <write>; ROLLBACK TO s", "FETCH 1 FROM kept", "FETCH 2 FROM kept",
	},
	"trigger": {
		"", "", "CREATE TRIGGER a <when> <fire> ON t FOR EACH <level> EXECUTE FUNCTION <told>()",
		"CREATE TRIGGER a AFTER <fire> ON child FOR EACH ROW EXECUTE FUNCTION <told>()",
		"CREATE TRIGGER a <when> <fire> ON t FOR EACH <level> EXECUTE FUNCTION <told>(); CREATE TRIGGER b <when> <fire> ON t FOR EACH <level> EXECUTE FUNCTION <told>()",
	},
	"when": {"BEFORE", "AFTER"}, "level": {"ROW", "ROW", "STATEMENT"}, "told": {"tell_now", "tell_then", "pile"}, "fire": {"INSERT OR UPDATE OR DELETE"},
}

var ownWritesWord = regexp.MustCompile(`<[a-z]+>`)

func expandOwnWrites(random *rand.Rand, text string) string {
	return ownWritesWord.ReplaceAllStringFunc(text, func(word string) string {
		if word == "<n>" {
			return strconv.Itoa(1 + random.IntN(7))
		}
		choices := ownWritesGrammar[strings.Trim(word, "<>")]
		return expandOwnWrites(random, choices[random.IntN(len(choices))])
	})
}

// Each seed is one transaction, of statements that read what they, their WITH queries, functions, triggers and cascades write.
func TestStatementsSeeTheirOwnWritesAsInPostgreSQL(t *testing.T) {
	ours, theirs := tidewater(t), postgres(t)
	ours.must(ownWritesSchema)
	theirs.must(ownWritesSchema)
	steps := []string{
		"BEGIN; <trigger>", "<write>", "DECLARE kept NO SCROLL CURSOR FOR <query>", "<statement>", "<statement>", "<statement>", "<statement>", "FETCH 3 FROM kept",
		"SELECT * FROM t WHERE id > 0 ORDER BY id; SELECT * FROM t WHERE v >= 0 ORDER BY v, id; SELECT * FROM child ORDER BY id; SELECT * FROM heap ORDER BY v",
	}
	differences, whole := 0, 0
	const seeds = 1500
	for seed := range uint64(seeds) {
		random := rand.New(rand.NewPCG(seed, 1))
		var history []string
		for i, step := range steps {
			sql := expandOwnWrites(random, step)
			if strings.HasSuffix(sql, "FOR UPDATE") {
				// A STABLE function that writes is called only for the rows that are returned: see docs/use/differences.md.
				sql = strings.ReplaceAll(sql, "sly(", "bump(")
			}
			history = append(history, sql)
			got, want := ours.run(sql), theirs.run(sql)
			if !slices.Equal(got, want) {
				t.Errorf("seed %d:\n%s\ngot:  %s %s\nwant: %s %s", seed, strings.Join(history, ";\n"), got, ours.message, want, theirs.message)
				differences++
				break
			}
			if sqlstate(want) != "" {
				break
			}
			if i == len(steps)-1 {
				whole++
			}
		}
		ours.must("ROLLBACK")
		if theirs.must("ROLLBACK"); differences == 10 {
			t.FailNow()
		}
	}
	if whole < seeds/4 {
		t.Errorf("only %d of %d transactions ran to their end", whole, seeds)
	}
}
