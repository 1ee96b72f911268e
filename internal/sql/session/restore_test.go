package session

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/txn/txntest"
)

// pg_restore --jobs may create the publication first, and sends these two in one message.
func TestPublishedTableGetsItsKeyAndIdentityInOneMessage(t *testing.T) {
	c := newClient(t, "CREATE TABLE fares (id int NOT NULL); INSERT INTO fares VALUES (1)")
	c.must("CREATE PUBLICATION everything FOR ALL TABLES")
	c.must("ALTER TABLE ONLY fares ADD CONSTRAINT fares_pkey PRIMARY KEY (id); ALTER TABLE ONLY fares REPLICA IDENTITY USING INDEX fares_pkey")
	if code := c.ask("TRUNCATE fares; INSERT INTO fares VALUES (2); ALTER TABLE fares REPLICA IDENTITY FULL"); code != "0A000" {
		t.Errorf("a change of the identity after a write got %q", code)
	}
}

// PostgreSQL dumps the first index as the second.
func TestDumpedCallWithVariadicLoads(t *testing.T) {
	c := newClient(t, "CREATE TABLE riders (profile jsonb)")
	c.must("CREATE INDEX ON riders (jsonb_extract_path_text(profile, 'a'))")
	c.must("CREATE UNIQUE INDEX ON riders (jsonb_extract_path_text(profile, VARIADIC ARRAY['a'::text, 'b'::text]))")
	if code := c.ask(`INSERT INTO riders VALUES ('{"a": {"b": 1}}'), ('{"a": {"b": 1, "c": 2}}')`); code != "23505" {
		t.Errorf("rows with the same value at the path got %q", code)
	}
}

// These are what an idle job of pg_restore sends while another loads a partition.
func TestPartitionIsLoadedWhileItsParentGetsAKey(t *testing.T) {
	for _, change := range []string{
		"ALTER TABLE ONLY days ADD PRIMARY KEY (id)",
		"CREATE INDEX ON ONLY days (id)",
		"CREATE PUBLICATION everything FOR ALL TABLES",
		"COMMENT ON TABLE early IS 'a'",
		"BEGIN; COMMENT ON TABLE days IS 'a'",
	} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			db := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
			loader, loaded := start(t, db)
			idle, changed := join(t, db)
			idle.Query([]byte(`CREATE TABLE days (id int NOT NULL) PARTITION BY RANGE (id); CREATE TABLE early PARTITION OF days (PRIMARY KEY (id)) FOR VALUES FROM (0) TO (9);
				CREATE SCHEMA other; CREATE TABLE other.early (id int); SET lock_timeout = 1`))
			changed.take()
			loader.Query([]byte("BEGIN"))
			loader.Query([]byte("TRUNCATE TABLE ONLY public.early"))
			loader.Query([]byte("INSERT INTO early VALUES (1)"))
			loaded.take()
			idle.Query([]byte("ALTER TABLE other.early ADD PRIMARY KEY (id)")) // A namesake neither waits, nor aborts it.
			changed.expect(t, "ALTER TABLE, I")
			idle.Query([]byte(change))
			if got := changed.take(); got != "55P03, I" && got != "BEGIN, 55P03, E" {
				t.Errorf("the change did not wait: %s", got)
			}
			idle.Query([]byte("ROLLBACK; SET lock_timeout = 0"))
			over := make(chan struct{})
			go func() {
				defer close(over)
				idle.Query([]byte("BEGIN; " + change))
			}()
			select {
			case <-over:
				t.Errorf("with no lock_timeout, the change did not wait: %s", changed.take())
			case <-time.After(100 * time.Millisecond): // A change that is not yet waiting by then passes too.
			}
			loader.Query([]byte("COMMIT"))
			loaded.expect(t, "COMMIT, I")
			<-over
			changed.take()
			idle.Query([]byte("COMMIT"))
			changed.expect(t, "COMMIT, I")
		})
	}
}

func TestFirstTableOfAClusterMayHaveVariadic(t *testing.T) {
	s, out := join(t, txntest.New(txntest.Options{}))
	s.Query([]byte("CREATE TABLE riders (id int PRIMARY KEY, profile jsonb, a text GENERATED ALWAYS AS (jsonb_extract_path_text(profile, VARIADIC ARRAY['a'::text])) STORED)"))
	out.expect(t, "CREATE TABLE, I")
}

// A lock of the session keeps its other state of locks from being reset.
func TestFormerLoaderWaitsForOthers(t *testing.T) {
	former := newClient(t, "")
	loader := former.another()
	for _, text := range []string{"SELECT pg_advisory_lock(1)", "BEGIN", "TRUNCATE ONLY log", "COMMIT", "SET lock_timeout = 1"} {
		former.must(text)
	}
	loader.must("BEGIN")
	loader.must("TRUNCATE ONLY log")
	if code := former.ask("ALTER TABLE log ADD m int"); code != "55P03" {
		t.Errorf("the change got %q", code)
	}
}

func TestLoaderHoldsUpNoChangeOfAnotherTable(t *testing.T) {
	idle := newClient(t, "")
	idle.must("CREATE TABLE sources (source regclass); SET lock_timeout = 1")
	loader := idle.another()
	loader.must("BEGIN")
	loader.must("TRUNCATE ONLY sources")
	var evidence error
	if code := idle.ask("ALTER TABLE log ADD m int"); code == "55P03" {
		evidence = errors.New("the change waited")
	}
	knownbug.Always(t, "loader-holds-up-all-schema-changes", evidence)
}
