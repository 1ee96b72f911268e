package session

import (
	"strings"
	"sync"
	"testing"
)

// Each of these once made its message run early, as an interactive transaction.
func TestOneMessageGetsNoConflictWhateverFollowsItsWrite(t *testing.T) {
	run := func(c *client, query string, formats Formats, limit int) {
		c.Parse(nil, []byte(query), nil)
		c.Bind(nil, nil, nil, formats)
		c.Execute(nil, limit)
	}
	for name, s := range map[string]struct {
		follow func(c *client)
		rows   string
	}{
		"portal that is run again": {func(c *client) {
			run(c, "INSERT INTO log VALUES (7), (8) RETURNING n", nil, 1)
			c.Execute(nil, 1)
		}, "7 8"},
		"binary FETCH": {func(c *client) {
			run(c, "DECLARE h CURSOR WITH HOLD FOR SELECT 'held'::text", nil, 0)
			run(c, "FETCH 1 h", Formats{1}, 0)
		}, "held"},
		"cursor as a portal": {func(c *client) {
			run(c, "DECLARE h CURSOR WITH HOLD FOR VALUES (7), (8), (9)", nil, 0)
			c.Execute([]byte("h"), 1)
			run(c, "FETCH 1 h", nil, 0)
			c.Execute([]byte("h"), 1)
		}, "7 8 9"},
		"SHOW of a new role": {func(c *client) {
			for _, query := range []string{"CREATE ROLE high SUPERUSER", "CREATE ROLE low", "SET ROLE high", "SHOW is_superuser", "SET ROLE low", "SHOW is_superuser"} {
				run(c, query, nil, 0)
			}
		}, "on off"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClient(t, "")
			other := c.another()
			c.neighbours = interlude{new(victims), sync.OnceFunc(func() { other.must("UPDATE c SET n = 100 WHERE id = 1") })}
			run(c, "BEGIN", nil, 0)
			run(c, "SELECT n + pg_cancel_backend(1)::int FROM c WHERE id = 1", nil, 0)
			run(c, "SELECT n FROM c WHERE id = 1 FOR UPDATE", nil, 0)
			run(c, "UPDATE c SET n = n + 1 WHERE id = 1 RETURNING n", nil, 0)
			s.follow(c)
			run(c, "COMMIT", nil, 0)
			c.Sync()
			if rows, words := strings.Join(c.rows, " "), c.take(); rows != "100 100 101 "+s.rows || !strings.HasSuffix(words, "COMMIT, I") {
				t.Errorf("got %q and %q, want the rows to end in %q, and a commit", rows, words, s.rows)
			}
		})
	}
}
