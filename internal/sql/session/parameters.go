package session

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/replication"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// definition describes a run-time parameter.
type definition struct {
	name, initial string
	typ           option.Type
	flags         parameterFlags
	// apply is nil for a parameter that cannot be changed.
	apply applier
}

// applier puts a canonical value of a parameter's type into effect, or refuses it. It returns the value as SHOW gives it.
type applier func(in *settings, value string) (string, error)

type parameterFlags uint8

const (
	// reported parameters are sent to the client whenever they change.
	reported parameterFlags = 1 << iota
	// privileged parameters may be changed only by a superuser, so that no role can escape its audit.
	privileged
)

// These are the parameters that some code reads, or of which only some values are true of Tidewater. inert.txt has the rest.
var definitions = index(inertDefinitions(), []definition{
	{"application_name", "", option.String, reported, remember},
	{"backslash_quote", "safe_encoding", option.Enum("safe_encoding", "on", "off"), 0, only("safe_encoding", "on")},
	{"block_size", "8192", option.String, 0, nil},
	{"check_function_bodies", "on", option.Bool, 0, remember},
	{"client_encoding", "UTF8", option.String, reported, setEncoding},
	{"client_min_messages", "notice", option.Enum(severities...), 0, threshold(func(in *settings, v string) { in.minSeverity = slices.Index(severities, v) })},
	{"data_directory_mode", "0700", option.String, 0, nil},
	{"DateStyle", "ISO, MDY", option.String, reported, setDateStyle},
	{"default_tablespace", "", option.String, 0, only("", "pg_default")},
	// "repeatable read" is snapshot isolation, whose plain reads are not checked at the commit, and so cause no 40001. It is not
	// the default because it allows write skew. Choose it for transactions that read much, and need none of it to stay as it was.
	// The gain was not measured, and it has no journal entry; see docs/promises.md.
	{"default_transaction_isolation", "serializable", option.String, 0, func(in *settings, v string) (_ string, err error) {
		in.isolation, err = parseIsolation(v)
		return isolationNames[in.isolation], err
	}},
	// This refuses writes, and so lets a plain BEGIN use tidewater.max_staleness. It is off as in PostgreSQL, since most clients
	// write. Turn it on for connections that only report. No gain was measured, and it has no journal entry; see
	// docs/applications.md.
	{"default_transaction_read_only", "off", option.Bool, reported, store(func(in *settings, v string) { in.readOnly = v == "on" })},
	{"extra_float_digits", "1", option.Integer("", -15, 3), 0, only("1", "2", "3")},
	// This timeout frees what a forgotten transaction holds. It is off as in PostgreSQL, and a transaction ends after 5 minutes
	// anyway. Set it where clients may leave transactions open. No gain was measured, and it has no journal entry;
	// docs/applications.md has the limits on a connection.
	{"idle_in_transaction_session_timeout", "0", option.Millis, 0, store(func(in *settings, v string) { in.idleInTransactionTimeout = option.Duration(v) })},
	// This timeout frees what a forgotten connection holds, such as an advisory lock. It is off as in PostgreSQL, since pools keep
	// idle connections on purpose. Set it for roles that people use by hand. See journal/options.md.
	{"idle_session_timeout", "0", option.Millis, 0, store(func(in *settings, v string) { in.idleSessionTimeout = option.Duration(v) })},
	{"in_hot_standby", "off", option.Bool, reported, nil},
	{"integer_datetimes", "on", option.Bool, reported, nil},
	{"IntervalStyle", "postgres", option.Enum("postgres", "postgres_verbose", "sql_standard", "iso_8601"), reported, setIntervalStyle},
	{"is_superuser", "off", option.Bool, reported, nil},
	{"lc_collate", "C", option.String, 0, nil},
	{"lc_ctype", "C.UTF-8", option.String, 0, nil},
	{"lc_messages", "C", option.String, 0, onlyEnglish},
	{"lc_monetary", "C", option.String, 0, onlyEnglish},
	{"lc_numeric", "C", option.String, 0, onlyEnglish},
	{"lc_time", "C", option.String, 0, onlyEnglish},
	// lock_timeout gives up a wait for a lock with 55P03. It is off as in PostgreSQL, and a wait for rows ends after 10 s anyway.
	// Set it where failing is better than waiting that long. No gain was measured. It has no journal entry of its own:
	// journal/wait-queue.md has the queue, and docs/locks.md the rules.
	{"lock_timeout", "0", option.Millis, 0, store(func(in *settings, v string) { in.lockTimeout = option.Duration(v) })},
	// These write statements, their times and their errors to the node's log. They are off because nothing then bounds how fast
	// the log grows. Turn them on for the roles that are audited, or to find slow statements. See journal/options.md.
	{"log_duration", "off", option.Bool, privileged, store(func(in *settings, v string) { in.log.durations = v == "on" })},
	{"log_min_duration_statement", "-1", option.Integer("ms", -1, math.MaxInt32), privileged, store(func(in *settings, v string) { in.log.slow = option.Duration(v) })},
	{"log_min_error_statement", "error", option.Enum(logLevels...), privileged, store(func(in *settings, v string) { in.log.minWithStatement = logLevelOf(v) })},
	{"log_min_messages", "log", option.Enum(logLevels...), privileged, threshold(func(in *settings, v string) { in.log.minMessage = logLevelOf(v) })},
	{"log_parameter_max_length", "-1", option.Bytes, privileged, store(func(in *settings, v string) { in.log.maxParameter, _ = strconv.Atoi(option.Bytes.WithoutUnit(v)) })},
	{"log_statement", "none", option.Enum(statementClasses...), privileged, store(func(in *settings, v string) {
		in.log.statements = statementClass(slices.Index(statementClasses, v))
	})},
	{"max_connections", "100", option.String, 0, nil},
	{"max_function_args", "100", option.String, 0, nil},
	{"max_identifier_length", "63", option.String, 0, nil},
	{"max_index_keys", "32", option.String, 0, nil},
	{"max_prepared_transactions", "0", option.String, 0, nil},
	{"max_replication_slots", strconv.Itoa(replication.MaxSlots), option.String, 0, nil},
	{"max_wal_senders", strconv.Itoa(replication.MaxSlots), option.String, 0, nil},
	{"pg_stat_statements.max", strconv.Itoa(monitor.MaxStatements), option.String, 0, nil},
	{"role", "none", option.String, 0, setRole},
	{"search_path", engine.DefaultScope.SearchPath, option.String, 0, setSearchPath},
	{"server_encoding", "UTF8", option.String, reported, nil},
	{"server_version", "15.0 (Tidewater)", option.String, reported, nil},
	{"server_version_num", "150000", option.String, 0, nil},
	{"session_authorization", "", option.String, reported, nil},
	{"session_replication_role", "origin", option.Enum("origin", "replica", "local"), 0, only("origin", "local")},
	{"shared_preload_libraries", "pg_stat_statements", option.String, 0, nil},
	{"standard_conforming_strings", "on", option.Bool, reported, only("on")},
	// statement_timeout ends a statement that takes too long, with 57014. It is off as in PostgreSQL, since no one limit suits
	// both a fare and a report. Set it where a late answer is of no use. No gain was measured, and it has no journal entry; see
	// docs/applications.md.
	{"statement_timeout", "0", option.Millis, 0, store(func(in *settings, v string) { in.statementTimeout = option.Duration(v) })},
	{"tcp_keepalives_count", "0", option.Integer("", 0, math.MaxInt32), 0, store(func(in *settings, v string) { in.keepalive.Count, _ = strconv.Atoi(v) })},
	{"tcp_keepalives_idle", "0", option.Seconds, 0, store(func(in *settings, v string) { in.keepalive.Idle = option.Duration(v) })},
	{"tcp_keepalives_interval", "0", option.Seconds, 0, store(func(in *settings, v string) { in.keepalive.Interval = option.Duration(v) })},
	{"tcp_user_timeout", "0", option.Millis, 0, store(func(in *settings, v string) { in.keepalive.Unacknowledged = option.Duration(v) })},
	// max_rights_age bounds how long a site that is cut off goes by roles and privileges that may have changed. At 0 it does so for
	// ever. Set that for a role whose old reads matter more than its dismissal. See journal/bugs/cut-off-site-keeps-old-rights.md.
	{rightsAgeSetting, "30s", option.Millis, privileged, store(func(in *settings, v string) { in.maxRightsAge = option.Duration(v) })},
	// max_staleness lets a read use its site's own snapshot, which saves the round trip to the nearest site: 70 or 110 ms on the
	// default links, and 5 or 6 more at p99 (87b39b2). How long a stale read takes was not measured. It is off because such a read
	// may miss acknowledged commits, the client's own too, and because a slow clock at a site that is cut off stretches the bound
	// (journal/bugs/slow-clock-stretches-staleness.md). Turn it on for connections that may show slightly old data, with at least
	// 270 ms on the default links. It has no journal entry of its own: journal/fresh-snapshots.md has what a fresh read costs, and
	// journal/timestamps.md how the bound is kept.
	{"tidewater.max_staleness", "0", option.Millis, 0, store(func(in *settings, v string) { in.maxStaleness = option.Duration(v) })},
	// replay runs an interactive transaction that conflicts again at COMMIT, in place of 40001. Without it a hot row takes about
	// 12 such transactions a second. With it, pgbench's tpcb-like on two branches made 1,942 to 2,272 a second, of which at most
	// 0.2% were retried (5426e81, journal/runs/tpc.md); that run was not repeated without it. It is off because it surprises: two
	// transactions that overlap on a row can both commit, the later one at a new start_ts. A connection must also keep its
	// statements until COMMIT. Turn it on where clients change a hot row without reading it first. See journal/replay.md.
	{"tidewater.replay", "off", option.Bool, 0, store(func(in *settings, v string) { in.replay = v == "on" })},
	{"TimeZone", "UTC", option.String, reported, setZone},
	{"wal_level", "logical", option.String, 0, nil},
	{"wal_sender_timeout", "1min", option.Millis, 0, remember},
})

var definitionNames = slices.Sorted(maps.Keys(definitions))

func index(lists ...[]definition) map[string]definition {
	byName := map[string]definition{}
	for _, d := range slices.Concat(lists...) {
		byName[strings.ToLower(d.name)] = d
	}
	return byName
}

// reservedPrefixes are not for an application to invent parameters under. Whoever sets one of pgaudit's expects a log of it.
var reservedPrefixes = []string{"tidewater", "plpgsql", "pgaudit", "auto_explain"}

// definitionOf is given a name in lower case.
func definitionOf(name string) (definition, error) {
	if d, known := definitions[name]; known {
		return d, nil
	}
	if prefix, _, dotted := strings.Cut(name, "."); dotted && !slices.Contains(reservedPrefixes, prefix) {
		return definition{name: name, apply: remember}, nil
	}
	return definition{}, errUnknownSetting(name)
}

// remember is for a parameter whose text is all that is ever read of it.
func remember(_ *settings, value string) (string, error) { return value, nil }

// store is for a parameter of which every value works.
func store(set func(in *settings, value string)) applier {
	return func(in *settings, value string) (string, error) {
		set(in, value)
		return value, nil
	}
}

// only accepts the values whose behaviour Tidewater has.
func only(values ...string) applier {
	return func(_ *settings, value string) (string, error) {
		i := slices.IndexFunc(values, func(v string) bool { return strings.EqualFold(v, value) })
		if i < 0 {
			return "", pgerr.New(pgerr.NotSupported, "use %q", values[0])
		}
		return values[i], nil
	}
}

// onlyEnglish accepts the locales whose words and numbers are those of C.
func onlyEnglish(_ *settings, value string) (string, error) {
	name, _, _ := strings.Cut(value, ".")
	if !slices.Contains([]string{"", "C", "POSIX"}, name) && !strings.HasPrefix(name, "en_") {
		return "", pgerr.New(pgerr.NotSupported, `use "C"`)
	}
	return value, nil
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
	return types.ZoneName(value), in.change(func(t *traits) { t.zoneName = value })
}

// setRole checks nothing. Whatever goes by the role does, by its own catalog: see identity.checkRole.
func setRole(in *settings, value string) (string, error) {
	role := value
	if role == "none" {
		role = ""
	}
	return cmp.Or(value, "none"), in.change(func(t *traits) { t.role = role })
}

var severities = []string{"debug5", "debug4", "debug3", "debug2", "debug1", "log", "info", "notice", "warning", "error"}

// threshold is store for the least severity that the client or the log is to get.
func threshold(set func(in *settings, value string)) applier {
	return func(in *settings, value string) (string, error) {
		set(in, value)
		return value, in.change(func(t *traits) { t.debugs = in.shows("DEBUG") || in.log.minMessage <= logLevelOf("DEBUG") })
	}
}

// shows reports whether the client wants notices of a severity. It always gets INFO.
func (in *settings) shows(severity string) bool {
	return severity == "INFO" || slices.Index(severities, logLevels[logLevelOf(severity)]) >= in.minSeverity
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
