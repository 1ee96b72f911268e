//go:build postgres

package sqltest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Tidewater has every parameter that a connection may set. It takes a value as PostgreSQL does, or refuses it with 0A000.
func TestEverySettingIsReadAsInPostgreSQL(t *testing.T) {
	theirs, ours := postgres(t), tidewater(t)
	// pg_dump sets the first in a way that Tidewater lacks, if it is listed. The second is Debian's own.
	rows := theirs.run(`SELECT name, vartype, concat_ws(',', array_to_string(enumvals, ','), min_val, max_val) FROM pg_settings
		WHERE context IN ('user', 'superuser') AND name NOT IN ('restrict_nonsystem_relation_kind', 'extension_destdir') AND name !~ 'transaction_(isol|def)'`)
	for _, row := range rows[1 : len(rows)-1] {
		cells := strings.Split(strings.TrimSuffix(strings.TrimPrefix(row, "| "), " |"), " | ")
		name, values := cells[0], append(strings.Split(cells[2], ","), "on", "OF", "1", "-2", "1.5", "2048", "90 s", "3MB", "1e12", "nonsense")
		// PostgreSQL shows 0 for those of TCP on its Unix socket, and pglz for a compression that is on.
		if ours.must("SHOW " + name); cells[1] == "string" || strings.HasPrefix(name, "tcp_") || name == "wal_compression" {
			continue
		}
		for _, value := range values {
			// The value ends with its statement, or a timeout of 1 ms would strike the next.
			sql := fmt.Sprintf("SELECT set_config('%s', '%s', true)", name, value)
			got, want := ours.run(sql), theirs.run(sql)
			if sqlstate(got) != "0A000" && !slices.Equal(got, want) {
				t.Errorf("%s\ngot:  %s %s\nwant: %s %s", sql, got, ours.message, want, theirs.message)
			}
		}
	}
}
