package session

import (
	"fmt"
	"testing"

	"tidewater/internal/base/knownbug"
)

// An idle worker of pg_restore has created the publication. Another sends the key and the identity in one message.
func TestPublishedTableGetsItsKeyAndIdentityInOneMessage(t *testing.T) {
	c := newClient(t, "CREATE TABLE fares (id int NOT NULL); INSERT INTO fares VALUES (1)")
	c.must("CREATE PUBLICATION everything FOR ALL TABLES")
	var evidence error
	if code := c.ask("ALTER TABLE ONLY fares ADD CONSTRAINT fares_pkey PRIMARY KEY (id); ALTER TABLE ONLY fares REPLICA IDENTITY USING INDEX fares_pkey"); code != "" {
		evidence = fmt.Errorf("the key was refused with %s", code)
		c.must("ALTER TABLE ONLY fares ADD CONSTRAINT fares_pkey PRIMARY KEY (id)")
		c.must("ALTER TABLE ONLY fares REPLICA IDENTITY USING INDEX fares_pkey")
	}
	knownbug.Always(t, "parallel-restore-loses-the-key-of-a-published-table", evidence)
}

// PostgreSQL dumps the first index as the second.
func TestDumpedCallWithVariadicLoads(t *testing.T) {
	c := newClient(t, "CREATE TABLE riders (profile jsonb)")
	c.must("CREATE INDEX ON riders (jsonb_extract_path_text(profile, 'a'))")
	var evidence error
	if code := c.ask("CREATE INDEX ON riders (jsonb_extract_path_text(profile, VARIADIC ARRAY['a'::text]))"); code != "" {
		evidence = fmt.Errorf("the index was refused with %s", code)
	}
	knownbug.Always(t, "dump-with-variadic-does-not-load", evidence)
}
