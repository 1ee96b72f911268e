package engine

import (
	"fmt"
	"slices"
	"testing"
)

// setBatches changes the sizes of batches until a test ends. The test must not be a parallel one.
func setBatches(t *testing.T, first, largest int) {
	oldFirst, oldLargest := firstContestedBatch, largestBatch
	t.Cleanup(func() { firstContestedBatch, largestBatch = oldFirst, oldLargest })
	firstContestedBatch, largestBatch = first, largest
}

// batchSizes runs a build on t, and returns how many entries each of its commits added. losses says how
// many attempts of the nth batch are thrown away, as if they had met a conflict.
func (db *database) batchSizes(sql string, losses map[int]int) (sizes []int) {
	batch, entries := -1, 0 // The first transaction only declares the build.
	_, err := db.query(sql).RunOnline("", nil, func(step func(*Executor) error) error {
		for lost := 0; ; lost++ {
			tx, err := db.attemptStep(step)
			if err != nil {
				return err
			}
			if lost < losses[batch] {
				tx.Rollback()
				continue
			}
			if err := tx.Commit(); err != nil {
				return err
			}
			batch++
			db.must("SELECT 1") // The engine learns the schema from a statement.
			if n := db.count(db.engine.Latest().Catalog.Table(public, "t").Indexes[0].ID); n > entries {
				sizes, entries = append(sizes, n-entries), n
			}
			return nil
		}
	})
	if err != nil {
		db.t.Fatalf("%s: %v", sql, err)
	}
	return sizes
}

func TestBatchesGrowAndShrink(t *testing.T) {
	const plain, unique = "CREATE INDEX ON t (v)", "CREATE UNIQUE INDEX ON t (v)"
	setBatches(t, 20, 96)
	for _, c := range []struct {
		name, build string
		losses      map[int]int
		want        []int
	}{
		{"an uncontested build begins with the largest", plain, nil, []int{96, 96, 96, 12}},
		{"a contested one doubles up to the largest", unique, nil, []int{20, 40, 80, 96, 64}},
		{"a conflict leaves a quarter, which grows again", plain, map[int]int{1: 1}, []int{96, 24, 48, 96, 36}},
		{"each conflict in a row counts", unique, map[int]int{2: 2}, []int{20, 40, 5, 10, 20, 40, 80, 85}},
		{"a batch has one row at least", unique, map[int]int{0: 5}, []int{1, 2, 4, 8, 16, 32, 64, 96, 77}},
	} {
		t.Run(c.name, func(t *testing.T) {
			const rows = 300
			db := newDatabase(t, fmt.Sprintf("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, -i FROM generate_series(1, %d) i", rows))
			if got := db.batchSizes(c.build, c.losses); !slices.Equal(got, c.want) {
				t.Errorf("the batches had %v rows, want %v", got, c.want)
			}
			db.expect("SELECT count(DISTINCT id) FROM t WHERE v < 0", fmt.Sprint(rows))
		})
	}
}

// Here the conflicts are real, and a batch repairs one that had another size.
func TestBuildsRaceWithWritersWhileBatchesGrow(t *testing.T) {
	setBatches(t, 100, 800)
	TestBuildsRaceWithWriters(t)
}

func TestCopyOfATableIsLeftToWorkersUnlessItsExpressionsAct(t *testing.T) {
	for check, want := range map[string]bool{"id > 0": false, "nextval('s') > 0": true} {
		db := newDatabase(t, "CREATE SEQUENCE s; CREATE TABLE t (id int); CREATE TABLE keyed (id int PRIMARY KEY CHECK ("+check+"))")
		db.must("SELECT 1")
		schema := db.engine.Latest()
		if got := schema.BackfillTable(schema.Catalog.Table(public, "t"), schema.Catalog.Table(public, "keyed"), nil).NeedsConnection(); got != want {
			t.Errorf("with %s, NeedsConnection is %v", check, got)
		}
	}
}
