package session

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/parse"
	"tidewater/internal/txn"
)

// definition describes a run-time parameter.
type definition struct {
	name, initial string
	// reported parameters are sent to the client whenever they change.
	reported bool
	// apply checks a value, puts it into effect, and returns it as SHOW gives it. It is nil for a
	// parameter that cannot be changed.
	apply func(in *settings, value string) (string, error)
}

// Some that are off here, such as jit and default_transaction_deferrable, are only remembered. Turning them on gains nothing.
var definitions = index([]definition{
	{"application_name", "", true, hint},
	{"array_nulls", "on", false, always(true)},
	{"backslash_quote", "safe_encoding", false, hint},
	{"block_size", "8192", false, nil},
	{"bytea_output", "hex", false, only("hex")},
	{"check_function_bodies", "on", false, booleanHint},
	{"client_connection_check_interval", "0", false, hint},
	{"client_encoding", "UTF8", true, setEncoding},
	{"client_min_messages", "notice", false, setMinMessages},
	{"constraint_exclusion", "partition", false, hint},
	{"cursor_tuple_fraction", "0.1", false, hint},
	{"DateStyle", "ISO, MDY", true, setDateStyle},
	{"deadlock_timeout", "1s", false, hint},
	{"default_statistics_target", "100", false, hint},
	{"default_table_access_method", "heap", false, only("heap")},
	{"default_tablespace", "", false, only("")},
	{"default_text_search_config", "pg_catalog.english", false, hint},
	{"default_toast_compression", "pglz", false, hint},
	{"default_transaction_deferrable", "off", false, booleanHint},
	// "repeatable read" is snapshot isolation, whose plain reads are not checked at the commit, and so cause no 40001. It is not
	// the default because it allows write skew. Choose it for transactions that read much, and need none of it to stay as it was.
	// The gain was not measured, and it has no journal entry; see docs/promises.md.
	{"default_transaction_isolation", "serializable", false, func(in *settings, v string) (_ string, err error) {
		in.isolation, err = parseIsolation(v)
		return isolationNames[in.isolation], err
	}},
	// This refuses writes, and so lets a plain BEGIN use tidewater.max_staleness. It is off as in PostgreSQL, since most clients
	// write. Turn it on for connections that only report. No gain was measured, and it has no journal entry; see
	// docs/applications.md.
	{"default_transaction_read_only", "off", true, func(in *settings, v string) (_ string, err error) {
		in.readOnly, err = parseBool(v)
		return onOff(in.readOnly), err
	}},
	{"default_with_oids", "off", false, always(false)},
	{"effective_cache_size", "4GB", false, hint},
	{"enable_bitmapscan", "on", false, booleanHint},
	{"enable_hashagg", "on", false, booleanHint},
	{"enable_hashjoin", "on", false, booleanHint},
	{"enable_indexonlyscan", "on", false, booleanHint},
	{"enable_indexscan", "on", false, booleanHint},
	{"enable_material", "on", false, booleanHint},
	{"enable_memoize", "on", false, booleanHint},
	{"enable_mergejoin", "on", false, booleanHint},
	{"enable_nestloop", "on", false, booleanHint},
	{"enable_seqscan", "on", false, booleanHint},
	{"enable_sort", "on", false, booleanHint},
	{"escape_string_warning", "on", false, booleanHint},
	{"extra_float_digits", "1", false, only("1", "2", "3")},
	{"from_collapse_limit", "8", false, hint},
	{"geqo", "on", false, booleanHint},
	// This timeout frees what a forgotten transaction holds. It is off as in PostgreSQL, and a transaction ends after 5 minutes
	// anyway. Set it where clients may leave transactions open. No gain was measured, and it has no journal entry;
	// docs/applications.md has the limits on a connection.
	{"idle_in_transaction_session_timeout", "0", false, duration(func(in *settings) *time.Duration { return &in.idleTimeout })},
	{"in_hot_standby", "off", true, nil},
	{"integer_datetimes", "on", true, nil},
	{"IntervalStyle", "postgres", true, setIntervalStyle},
	{"is_superuser", "off", true, nil},
	{"jit", "off", false, booleanHint},
	{"join_collapse_limit", "8", false, hint},
	{"lc_collate", "C", false, nil},
	{"lc_ctype", "C", false, nil},
	{"lc_messages", "C", false, hint},
	{"lc_monetary", "C", false, hint},
	{"lc_numeric", "C", false, hint},
	{"lc_time", "C", false, hint},
	// lock_timeout gives up a wait for a lock with 55P03. It is off as in PostgreSQL, and a wait for rows ends after 10 s anyway.
	// Set it where failing is better than waiting that long. No gain was measured. It has no journal entry of its own:
	// journal/wait-queue.md has the queue, and docs/locks.md the rules.
	{"lock_timeout", "0", false, duration(func(in *settings) *time.Duration { return &in.lockTimeout })},
	{"log_min_duration_statement", "-1", false, hint},
	{"log_min_messages", "warning", false, hint},
	{"log_statement", "none", false, hint},
	{"maintenance_work_mem", "64MB", false, hint},
	{"max_connections", "100", false, nil},
	{"max_function_args", "100", false, nil},
	{"max_identifier_length", "63", false, nil},
	{"max_index_keys", "32", false, nil},
	{"max_parallel_workers_per_gather", "0", false, hint},
	{"max_prepared_transactions", "0", false, nil},
	{"password_encryption", "scram-sha-256", false, only("scram-sha-256")},
	{"plan_cache_mode", "auto", false, hint},
	{"quote_all_identifiers", "off", false, always(false)},
	{"random_page_cost", "4", false, hint},
	{"role", "none", false, setRole},
	{"row_security", "on", false, booleanHint},
	{"search_path", engine.DefaultScope.SearchPath, false, setSearchPath},
	{"seq_page_cost", "1", false, hint},
	{"server_encoding", "UTF8", true, nil},
	{"server_version", "15.0 (Tidewater)", true, nil},
	{"server_version_num", "150000", false, nil},
	{"session_authorization", "", true, nil},
	{"session_replication_role", "origin", false, only("origin", "local")},
	{"standard_conforming_strings", "on", true, always(true)},
	// statement_timeout ends a statement that takes too long, with 57014. It is off as in PostgreSQL, since no one limit suits
	// both a fare and a report. Set it where a late answer is of no use. No gain was measured, and it has no journal entry; see
	// docs/applications.md.
	{"statement_timeout", "0", false, duration(func(in *settings) *time.Duration { return &in.statementTimeout })},
	{"synchronize_seqscans", "on", false, booleanHint},
	{"synchronous_commit", "on", false, hint},
	{"tcp_keepalives_count", "0", false, hint},
	{"tcp_keepalives_idle", "0", false, hint},
	{"tcp_keepalives_interval", "0", false, hint},
	{"temp_buffers", "8MB", false, hint},
	// max_staleness lets a read use its site's own snapshot, which saves the round trip to the nearest site: 70 or 110 ms on the
	// default links, and 5 or 6 more at p99 (87b39b2). How long a stale read takes was not measured. It is off because such a read
	// may miss acknowledged commits, the client's own too, and because a slow clock at a site that is cut off stretches the bound
	// (journal/bugs/slow-clock-stretches-staleness.md). Turn it on for connections that may show slightly old data, with at least
	// 270 ms on the default links. It has no journal entry of its own: journal/fresh-snapshots.md has what a fresh read costs, and
	// journal/timestamps.md how the bound is kept.
	{"tidewater.max_staleness", "0", false, duration(func(in *settings) *time.Duration { return &in.maxStaleness })},
	// replay runs an interactive transaction that conflicts again at COMMIT, in place of 40001. Without it a hot row takes about
	// 12 such transactions a second. With it, pgbench's tpcb-like on two branches made 1,942 to 2,272 a second, of which at most
	// 0.2% were retried (5426e81, journal/runs/tpc.md); that run was not repeated without it. It is off because it surprises: two
	// transactions that overlap on a row can both commit, the later one at a new start_ts. A connection must also keep its
	// statements until COMMIT. Turn it on where clients change a hot row without reading it first. See journal/replay.md.
	{"tidewater.replay", "off", false, func(in *settings, v string) (_ string, err error) {
		in.replay, err = parseBool(v)
		return onOff(in.replay), err
	}},
	{"TimeZone", "UTC", true, setZone},
	{"transform_null_equals", "off", false, always(false)},
	{"work_mem", "4MB", false, hint},
	{"xmloption", "content", false, hint},
})

var definitionNames = slices.Sorted(maps.Keys(definitions))

func index(list []definition) map[string]definition {
	byName := map[string]definition{}
	for _, d := range list {
		byName[strings.ToLower(d.name)] = d
	}
	return byName
}

// hint accepts any value for a parameter that changes no result.
func hint(_ *settings, value string) (string, error) { return value, nil }

func booleanHint(_ *settings, value string) (string, error) {
	on, err := parseBool(value)
	return onOff(on), err
}

// only accepts the values whose behaviour Tidewater has.
func only(values ...string) func(*settings, string) (string, error) {
	return func(_ *settings, value string) (string, error) {
		if value = strings.ToLower(value); !slices.Contains(values, value) {
			return "", pgerr.New(pgerr.NotSupported, "use %q", values[0])
		}
		return value, nil
	}
}

// always is only for a boolean.
func always(wanted bool) func(*settings, string) (string, error) {
	return func(_ *settings, value string) (string, error) {
		on, err := parseBool(value)
		if err == nil && on != wanted {
			err = pgerr.New(pgerr.NotSupported, "use %q", onOff(wanted))
		}
		return onOff(on), err
	}
}

func setEncoding(_ *settings, value string) (string, error) {
	switch strings.ToUpper(strings.NewReplacer("-", "", "_", "", "'", "").Replace(value)) {
	case "UTF8", "UNICODE":
		return "UTF8", nil
	case "SQLASCII": // which asks for no conversion
		return "SQL_ASCII", nil
	}
	return "", pgerr.New(pgerr.NotSupported, "use UTF8")
}

func setDateStyle(_ *settings, value string) (string, error) {
	for part := range strings.SplitSeq(strings.ToLower(value), ",") {
		if !slices.Contains([]string{"iso", "mdy", "us", "noneuropean", "default"}, strings.TrimSpace(part)) {
			return "", pgerr.New(pgerr.NotSupported, `use "ISO, MDY"`)
		}
	}
	return "ISO, MDY", nil
}

func setIntervalStyle(in *settings, value string) (string, error) {
	value, err := only("postgres", "iso_8601")(in, value)
	if err == nil {
		err = in.change(func(t *traits) { t.isoIntervals = value == "iso_8601" })
	}
	return value, err
}

// maxSearchPath bounds the length of search_path, which travels with every request.
const maxSearchPath = 4 << 10

func setSearchPath(in *settings, value string) (string, error) {
	if _, ok := parse.SplitNames(value, ','); !ok || len(value) > maxSearchPath {
		return "", fmt.Errorf("use a list of names, of at most %d bytes", maxSearchPath)
	}
	return value, in.change(func(t *traits) { t.scope.SearchPath = value })
}

func setZone(in *settings, value string) (string, error) {
	if strings.EqualFold(value, "UTC") {
		value = "UTC"
	}
	return value, in.change(func(t *traits) { t.zoneName = value })
}

// setRole checks nothing. Each statement does, by its own catalog: see runner.assume.
func setRole(in *settings, value string) (string, error) {
	role := value
	if role == "none" {
		role = ""
	}
	return cmp.Or(value, "none"), in.change(func(t *traits) { t.role = role })
}

var severities = []string{"debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning", "error"}

func setMinMessages(in *settings, value string) (string, error) {
	value = strings.ToLower(value)
	if in.minSeverity = slices.Index(severities, value); in.minSeverity < 0 {
		return "", fmt.Errorf("use one of %s", strings.Join(severities, ", "))
	}
	return value, nil
}

// shows reports whether the client wants notices of a severity. It always gets INFO.
func (in *settings) shows(severity string) bool {
	level := slices.Index(severities, strings.ToLower(severity))
	return level < 0 || level >= in.minSeverity
}

var isolationNames = [...]string{txn.Serializable: "serializable", txn.RepeatableRead: "repeatable read"}

func parseIsolation(value string) (txn.Isolation, error) {
	switch strings.ToLower(value) {
	case "serializable", "read committed", "read uncommitted":
		return txn.Serializable, nil
	case "repeatable read":
		return txn.RepeatableRead, nil
	}
	return 0, fmt.Errorf("use %q or %q", isolationNames[0], isolationNames[1])
}

func parseBool(value string) (bool, error) {
	switch strings.ToLower(value) {
	case "on", "true", "t", "yes", "y", "1":
		return true, nil
	case "off", "false", "f", "no", "n", "0":
		return false, nil
	}
	return false, fmt.Errorf("use %q or %q", "on", "off")
}

func onOff(on bool) string {
	if on {
		return "on"
	}
	return "off"
}

var timeUnits = []struct {
	name string
	size time.Duration
}{{"d", 24 * time.Hour}, {"h", time.Hour}, {"min", time.Minute}, {"s", time.Second}, {"ms", time.Millisecond}, {"us", time.Microsecond}}

// duration reads a time as PostgreSQL does, to the millisecond, which is also the unit if none is given.
func duration(field func(*settings) *time.Duration) func(*settings, string) (string, error) {
	return func(in *settings, value string) (string, error) {
		number, unit := strings.TrimSpace(value), time.Millisecond
		digits := strings.TrimRight(number, "dhminsu")
		for _, u := range timeUnits {
			if number[len(digits):] == u.name {
				number, unit = strings.TrimSpace(digits), u.size
				break
			}
		}
		n, err := strconv.ParseFloat(number, 64)
		millis := math.Round(n * float64(unit) / float64(time.Millisecond))
		if err != nil || !(n >= 0 && millis <= math.MaxInt32) {
			return "", fmt.Errorf("use a time from 0 to %d ms, such as '500ms' or '2s'", math.MaxInt32)
		}
		d := time.Duration(millis) * time.Millisecond
		*field(in) = d
		for _, u := range timeUnits {
			if d > 0 && d%u.size == 0 {
				return fmt.Sprint(int64(d/u.size), u.name), nil
			}
		}
		return "0", nil
	}
}

func inMilliseconds(value string) string {
	var d time.Duration
	if _, err := duration(func(*settings) *time.Duration { return &d })(nil, value); err != nil {
		return value
	}
	return strconv.FormatInt(d.Milliseconds(), 10)
}
