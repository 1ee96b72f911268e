package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

var (
	migrationSeed   = flag.Uint64("migration-seed", 1, "the seed of the first of the random migrations")
	migrationCount  = flag.Uint64("migrations", 8, "how many random migrations to run under each placement")
	migrationFaults = flag.Bool("migration-faults", false, "kill, pause or cut off a node during each random migration")
)

// Each seed has tables of its own, whose names end in its number. That takes the place of # in all the statements here.
// The shadow gets every write that the children get, in the same transaction, and is never migrated. Children with
// negative ids have parents that get deleted, and no shadow.
const migratedTables = `CREATE TABLE parents# (id int PRIMARY KEY, name text);
	CREATE TABLE children# (id int CONSTRAINT key# PRIMARY KEY, p int, u int, v int, n int, x text, y text);
	CREATE TABLE shadow# (id int PRIMARY KEY, p int, u int, v int, n int);
	CREATE TABLE tally# (writer int PRIMARY KEY, writes int);
	CREATE FUNCTION twice#(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
	INSERT INTO tally# SELECT i, 0 FROM generate_series(0, 99) i;
	INSERT INTO parents# SELECT i, 'x' FROM generate_series(1, 300) i;
	INSERT INTO shadow# SELECT i, 1 + i % 9, i, 0, 0 FROM generate_series(1, 400) i;
	INSERT INTO children# SELECT *, 'x', 'y' FROM shadow# UNION ALL SELECT -i, i, -i, 0, 0, 'x', 'y' FROM generate_series(10, 40) i`

// migrationStep is a part of a migration, with a query that must count no row once that is committed.
type migrationStep struct{ change, broken string }

const (
	orphans    = "SELECT count(*) FROM children# WHERE p + 0 NOT IN (SELECT id FROM parents#)"
	duplicates = "SELECT count(u + 0) - count(DISTINCT u + 0) FROM children#"
	negatives  = "SELECT count(*) FROM children# WHERE v + 0 < 0"
)

// unindexed counts the rows that an index of an expression lacks, or has too often.
func unindexed(expression, where string) string {
	through := fmt.Sprintf("SELECT id FROM children# WHERE %s > -1000000000 AND %s", expression, where)
	plain := fmt.Sprintf("SELECT id FROM children# WHERE (%s)::text IS NOT NULL AND (%s)::text = 'true'", expression, where)
	return fmt.Sprintf("SELECT count(*) FROM ((%s EXCEPT ALL %s) UNION ALL (%[2]s EXCEPT ALL %[1]s)) d", through, plain)
}

var migrationSteps = []migrationStep{
	{"ALTER TABLE children# ALTER v SET NOT NULL", "SELECT count(*) - count(v + 0) FROM children#"},
	{"ALTER TABLE children# ADD CHECK (v + 0 * n >= 0)", negatives},
	{"ALTER TABLE children# ADD CHECK (twice#(v) >= 0)", negatives},
	{"ALTER TABLE children# ADD CONSTRAINT k CHECK (v >= 0) NOT VALID; ALTER TABLE children# VALIDATE CONSTRAINT k", negatives},
	{"ALTER TABLE children# ADD floor int DEFAULT 0 CHECK (v >= floor)", negatives},
	{"ALTER TABLE children# ADD FOREIGN KEY (p) REFERENCES parents#", orphans},
	{"ALTER TABLE children# ADD FOREIGN KEY (p) REFERENCES parents# ON DELETE CASCADE ON UPDATE CASCADE", orphans},
	{"ALTER TABLE children# ADD FOREIGN KEY (p) REFERENCES parents# DEFERRABLE INITIALLY DEFERRED", orphans},
	{"ALTER TABLE children# ADD UNIQUE (u)", duplicates},
	{"ALTER TABLE children# ADD UNIQUE (u) DEFERRABLE", duplicates},
	{"CREATE UNIQUE INDEX ON children# (twice#(u))", duplicates},
	{"ALTER TABLE children# ADD g int GENERATED ALWAYS AS (u + 1) STORED UNIQUE", duplicates},
	{"ALTER TABLE children# ADD h int GENERATED ALWAYS AS (n + 1) STORED", "SELECT count(*) FROM children# WHERE h <> n + 1"},
	{"ALTER TABLE children# DROP CONSTRAINT IF EXISTS key#, ADD CONSTRAINT key# PRIMARY KEY (u); CREATE INDEX ON children# (id)", duplicates},
	{"ALTER TABLE children# DROP CONSTRAINT IF EXISTS key#; CREATE INDEX ON children# (id)", ""},
	{"CREATE INDEX ON children# (p)", ""},
	{"CREATE INDEX ON children# (n, v)", ""},
	{"CREATE INDEX ON children# (v) WHERE n > 0", unindexed("v", "n > 0")},
	{"CREATE INDEX ON children# ((u + v))", unindexed("u + v", "true")},
	{"CREATE INDEX ON children# (twice#(v))", unindexed("twice#(v)", "true")},
	{"CREATE OR REPLACE FUNCTION twice#(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 3 * $1'", ""},
	{"ALTER TABLE children# DROP x", ""},
	{"ALTER TABLE children# ALTER y TYPE int USING length(y)", ""},
	{"ALTER TABLE children# ALTER id TYPE numeric", ""},
	{"ALTER TABLE children# ALTER p TYPE bigint", ""},
	{"ALTER TABLE children# ADD r float8 DEFAULT random()", "SELECT count(*) - count(r) FROM children#"},
	{"ALTER TABLE children# ADD s serial UNIQUE", "SELECT count(*) - count(DISTINCT s + 0) FROM children#"},
	{"ALTER TABLE children# RENAME v TO w; CREATE INDEX ON children# (w); ALTER TABLE children# RENAME w TO v", ""},
	{"ALTER TABLE parents# DROP name", ""},
	{"ALTER TABLE parents# ALTER id TYPE bigint USING id + 0", ""},
	{"SAVEPOINT a; ALTER TABLE children# ADD z float8 DEFAULT random(); CREATE INDEX ON children# (u); ROLLBACK TO a", ""},
	{"CREATE INDEX brief# ON children# (n); DROP INDEX brief#", ""},
	{"CREATE TABLE copy# AS SELECT id, n FROM children#", ""},
	{"UPDATE children# SET n = n + 1 WHERE id = 400; UPDATE shadow# SET n = n + 1 WHERE id = 400", ""},
	{"INSERT INTO children# (id, p, u, v, n) VALUES (-999, 299, -999, 0, 0)", ""},
}

// alwaysWhole are like a step's query, but hold after any migration.
var alwaysWhole = []string{
	`SELECT count(*) FROM ((SELECT id, p, u, v, n FROM children# WHERE id + 0 > 0 EXCEPT ALL TABLE shadow#)
		UNION ALL (TABLE shadow# EXCEPT ALL SELECT id, p, u, v, n FROM children#)) d`,
	unindexed("id", "true"), unindexed("p", "true"), unindexed("u", "true"), unindexed("v", "true"), unindexed("n", "true"),
}

// Random migrations run beside writers at all sites, of which some break the constraints that are being added.
// Whatever commits, each constraint must hold, each index must have each row, and no write may be lost.
func TestRandomMigrationsBesideWriters(t *testing.T) {
	for _, placement := range []string{"auto", "spread"} {
		t.Run(placement, func(t *testing.T) {
			o := labtest.Options(1)
			o.Cluster.Placement = placement
			o.RTT = []float64{14, 22, 30}
			l := labtest.Up(t, o)
			for seed := *migrationSeed; seed < *migrationSeed+*migrationCount; seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { (&migration{t: t, lab: l, seed: seed}).run() })
			}
		})
	}
}

type migration struct {
	t    *testing.T
	lab  *lab.Lab
	seed uint64
	done atomic.Bool
	// acknowledged and doubtful count the writers' transactions.
	acknowledged, doubtful atomic.Int64
}

func (m *migration) named(text string) string {
	return strings.ReplaceAll(text, "#", fmt.Sprint(m.seed))
}

func (m *migration) run() {
	r, t := rand.New(rand.NewPCG(m.seed, 0)), m.t
	connect(t, m.lab, "central").must("%s", m.named(migratedTables))
	var writers sync.WaitGroup
	for i := range 9 {
		writers.Go(func() { m.keepWriting(i) })
	}
	stop := func() { m.done.Store(true); writers.Wait() }
	defer stop()
	m.awaitWrites(3)

	begin := []string{"BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SET tidewater.replay = on; BEGIN"}[r.IntN(4)]
	messages, checks := []string{begin}, []string(nil)
	for _, i := range r.Perm(len(migrationSteps))[:1+r.IntN(5)] {
		if messages = append(messages, migrationSteps[i].change); migrationSteps[i].broken != "" {
			checks = append(checks, migrationSteps[i].broken)
		}
	}
	if messages = append(messages, "COMMIT"); r.IntN(3) == 0 {
		messages = []string{strings.Join(messages, "; ")}
	}
	var fault sync.WaitGroup
	if *migrationFaults {
		fault.Go(func() { m.fault(rand.New(rand.NewPCG(m.seed, 1))) })
	}
	began := time.Now()
	err := m.transact(site(r.IntN(3)), new(*pgconn.PgConn), messages, func() { time.Sleep(time.Duration(r.IntN(60)) * time.Millisecond) })
	t.Logf("result %v after %v: %s", err, time.Since(began).Round(time.Millisecond), m.named(strings.Join(messages, " | ")))
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == string(pgerr.LimitExceeded) {
		t.Errorf("a migration of a few hundred rows got %v", err)
	}
	fault.Wait()
	m.awaitWrites(12)
	stop()

	if err != nil {
		checks = nil
	}
	c := connect(t, m.lab, site(r.IntN(3)))
	for _, query := range append(checks, alwaysWhole...) {
		c.expect("0", "%s", m.named(query))
	}
	writes, least := c.number("%s", m.named("SELECT sum(writes) FROM tally#")), m.acknowledged.Load()
	if most := least + m.doubtful.Load(); writes < least || writes > most {
		t.Errorf("%d transactions are there, and not %d to %d", writes, least, most)
	}
}

func (m *migration) awaitWrites(count int64) {
	want := m.acknowledged.Load() + count
	eventually(m.t, "the writers went on", func() bool { return m.acknowledged.Load() >= want })
}

func (m *migration) fault(r *rand.Rand) {
	time.Sleep(time.Duration(r.IntN(400)) * time.Millisecond)
	target, begin, end := site(r.IntN(3)), m.lab.Kill, m.lab.Start
	switch r.IntN(3) {
	case 0:
		begin, end = m.lab.Pause, m.lab.Resume
	case 1:
		begin, end = func(target string) error { return m.lab.Cut(target, lab.All) }, func(string) error { return m.lab.Heal() }
	}
	err := begin(target)
	time.Sleep(time.Duration(r.IntN(1500)) * time.Millisecond)
	if err := errors.Join(err, end(target), m.lab.Wait(m.t.Context(), lab.All)); err != nil {
		m.t.Error(err)
	}
}

// transact sends the messages of one transaction, up to the first error. It connects if need be, and disconnects after a COMMIT that fails.
func (m *migration) transact(site string, conn **pgconn.PgConn, messages []string, between func()) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if *conn == nil || (*conn).IsClosed() {
		if *conn, err = pgconn.Connect(ctx, m.lab.Select(site)[0].SQL); err != nil {
			time.Sleep(20 * time.Millisecond)
			return err
		}
		opened := *conn
		m.t.Cleanup(func() { opened.Close(context.Background()) })
	}
	for i := 0; i < len(messages) && err == nil; i++ {
		if i > 0 {
			between()
		}
		err = (*conn).Exec(ctx, m.named(messages[i])).Close()
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ctx.Err() != nil || ok && refusal.Code[:2] == "XX" {
		m.t.Errorf("%s: %v", m.named(strings.Join(messages, "; ")), err)
	}
	if (*conn).TxStatus() != 'I' {
		_ = (*conn).Exec(ctx, "ROLLBACK").Close() // If that fails the connection is gone, and its transaction too.
	}
	return err
}

func (m *migration) keepWriting(writer int) {
	r, conn := rand.New(rand.NewPCG(m.seed, uint64(2+writer))), new(*pgconn.PgConn)
	for n := 0; !m.done.Load(); n++ {
		write := randomWrite(r, 1000+100*n+writer, m.seed%2 == 0)
		messages := []string{write + fmt.Sprintf("; UPDATE tally# SET writes = writes + 1 WHERE writer = %d", writer)}
		if writer >= 6 {
			messages = []string{[]string{"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"}[r.IntN(2)], messages[0], "COMMIT"}
		}
		err := m.transact(site(writer), conn, messages, func() { time.Sleep(time.Duration(r.IntN(80)) * time.Millisecond) })
		if refusal, ok := errors.AsType[*pgconn.PgError](err); err == nil {
			m.acknowledged.Add(1)
		} else if !ok || refusal.Code == string(pgerr.CompletionUnknown) {
			m.doubtful.Add(1)
		}
	}
}

// randomWrite returns statements for the children and their shadow. fresh is a number that no other write has.
func randomWrite(r *rand.Rand, fresh int, mayBreak bool) string {
	both := func(format string, args ...any) string {
		text := fmt.Sprintf(format, args...)
		return strings.ReplaceAll(text, "@", "children#") + "; " + strings.ReplaceAll(text, "@", "shadow#")
	}
	id := 4 + r.IntN(390)
	if mayBreak && r.IntN(25) == 0 {
		return []string{
			both("UPDATE @ SET v = NULL WHERE id = %d", id),
			both("UPDATE @ SET v = CASE WHEN n > 1 THEN -1 ELSE v END, n = n + 1 WHERE id = %d", 1+id%3),
			both("UPDATE @ SET u = 399 WHERE id = %d", id),
			both("UPDATE @ SET p = 999 WHERE id = %d", id),
			both("INSERT INTO @ (id, p, u, v, n) VALUES (%d, 999, 399, -1, 0)", fresh),
			fmt.Sprintf("DELETE FROM parents# WHERE id IN (%d, 299)", 10+id%30),
			fmt.Sprintf("UPDATE parents# SET id = %d WHERE id = %d", fresh, 10+id%30),
		}[r.IntN(7)]
	}
	if mayBreak && r.IntN(1000) == 0 {
		return "TRUNCATE children#, shadow#"
	}
	return []string{
		both("UPDATE @ SET n = n + 1 WHERE id = %d", 1+id%3),
		both("UPDATE @ SET n = n + 1, v = CASE WHEN n %% 3 = 0 THEN v + 1 ELSE v END WHERE id = %d", 1+id%3),
		both("UPDATE @ SET u = %d, p = %d, v = v + 1 WHERE id = %d", fresh, 1+id%9, id),
		both("UPDATE @ SET id = %d WHERE id = %d", fresh, id),
		both("INSERT INTO @ (id, p, u, v, n) VALUES (%d, 2, %[1]d, 1, 1)", fresh),
		both("DELETE FROM @ WHERE id = %d", id),
		both("DELETE FROM @ WHERE id = %d; INSERT INTO @ (id, p, u, v, n) VALUES (%[1]d, 3, %d, 2, 0)", id, fresh),
		fmt.Sprintf("DELETE FROM children# WHERE id = -%d; DELETE FROM parents# WHERE id = %[1]d", 10+id%30),
		fmt.Sprintf("DELETE FROM parents# WHERE id = %d; INSERT INTO parents# (id) VALUES (%d)", 41+id%200, fresh),
	}[r.IntN(9)]
}
