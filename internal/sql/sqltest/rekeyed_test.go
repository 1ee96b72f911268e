package sqltest

import (
	"strings"
	"testing"
)

// The function goes by the zone, although it says otherwise. The delete may be refused, but must leave no entry.
func TestDeleteLeavesNoEntryAfterAKeyWasAddedInBatches(t *testing.T) {
	eachKindOfIndex(t, func(t *testing.T, k indexKind) {
		c := k.connect("tidewater", "tidewater")
		c.must("CREATE FUNCTION day(at timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT at::date'", "SET timezone = 'UTC'",
			"CREATE TABLE passes (id int NOT NULL, at timestamptz)",
			"INSERT INTO passes SELECT i, timestamptz '2020-01-01 23:00Z' + i * interval '240 h' FROM generate_series(0, 500) i",
			"ALTER TABLE passes ADD PRIMARY KEY (id)", "CREATE UNIQUE INDEX ON passes (day(at))", "DELETE FROM passes WHERE id = 1", "SET timezone = 'Asia/Tokyo'")
		k.apply()
		const deletion = "DELETE FROM passes WHERE id = 0"
		refused := strings.Contains(strings.Join(c.run(deletion), " "), "55000")
		if c.must("SET timezone = 'UTC'"); refused {
			c.must(deletion)
		}
		c.must("INSERT INTO passes VALUES (0, '2019-05-05 12:00Z')")
		c.gives("SELECT count(*) FROM passes WHERE day(at) = '2020-01-01'", "| 0 |")
	})
}
