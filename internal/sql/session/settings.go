package session

import (
	"cmp"
	_ "embed"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
)

const (
	invalidValue pgerr.Code = "22023"

	// The limits on the settings that an application invents, such as app.user.
	maxSettings     = 256
	maxSettingBytes = 64 << 10
	settingCharge   = 64
)

// settings are a session's run-time parameters. They never change: SET makes new ones.
type settings struct {
	// values holds those that have been set, by their names in lower case.
	values map[string]settingValue
	// resetBy is the number of the last RESET ALL.
	resetBy uint64
	// size estimates their memory.
	size int

	identity                      *identity
	isolation                     txn.Isolation
	readOnly, replay              bool
	maxStaleness                  time.Duration
	statementTimeout, idleTimeout time.Duration
	lockTimeout                   time.Duration
	// logAfter is log_min_duration_statement, which is negative if it is off.
	logAfter    time.Duration
	minSeverity int
}

type settingValue struct {
	text string
	// setBy is the number of the last SET of it, among all of the connection's, or 0.
	setBy uint64
}

func startupSettings(login Login, parameters map[string]string) (in *settings, err error) {
	in = &settings{
		values:      map[string]settingValue{"session_authorization": {text: login.User}, "is_superuser": {text: onOff(login.Superuser)}},
		minSeverity: slices.Index(severities, "notice"),
		logAfter:    -1,
	}
	who := traits{user: login.User, userOID: login.UserOID, trusted: login.Trusted, scope: engine.DefaultScope, zoneName: "UTC"}
	who.scope.Database = cmp.Or(login.Database, who.scope.Database)
	if in.identity, err = newIdentity(who); err != nil {
		return nil, err
	}
	for _, stored := range login.Settings {
		// One that is no longer valid, such as a zone that has gone, must not lock its role out.
		if changed, err := in.with(strings.ToLower(stored.Name), stored.Value); err == nil {
			in = changed
		}
	}
	for name, value := range parameters {
		if in, err = in.with(strings.ToLower(name), value); err != nil {
			return nil, err
		}
	}
	return in, nil
}

func (in *settings) get(name string) (string, bool) {
	if value, ok := in.values[name]; ok {
		return value.text, true
	}
	d, ok := definitions[name]
	return d.initial, ok
}

// lastSet returns the number of the last SET or RESET that concerned a parameter.
func (in *settings) lastSet(name string) uint64 { return max(in.values[name].setBy, in.resetBy) }

// with returns the settings with one changed.
func (in *settings) with(name, value string) (*settings, error) {
	return in.withSet(name, value, in.values[name].setBy)
}

// withSet is with for the SET that has a number.
func (in *settings) withSet(name, value string, number uint64) (*settings, error) {
	d, known := definitions[name]
	switch {
	case known && d.apply == nil:
		return nil, pgerr.New("55P02", "parameter %q cannot be changed", name)
	case known:
	case strings.Contains(name, ".") && !strings.HasPrefix(name, "tidewater."):
		d.apply = hint
	default:
		return nil, errUnknownSetting(name)
	}
	changed := *in
	shown, err := d.apply(&changed, value)
	if err != nil {
		return nil, errBadSetting(name, value, err)
	}
	changed.values = maps.Clone(in.values)
	changed.values[strings.Clone(name)] = settingValue{strings.Clone(shown), number}
	changed.size = 0
	for name, value := range changed.values {
		changed.size += settingCharge + len(name) + len(value.text)
	}
	if len(changed.values) > maxSettings || len(name)+len(value) > maxSettingBytes {
		return nil, pgerr.New(pgerr.LimitExceeded, "a connection may have %d settings, of %d bytes each", maxSettings, maxSettingBytes)
	}
	return &changed, nil
}

// absentParameters names those of PostgreSQL's that Tidewater lacks.
//
//go:embed absent.txt
var absentParameters string

func errUnknownSetting(name string) error {
	if slices.Contains(strings.Fields(absentParameters), strings.ToLower(name)) {
		return pgerr.New(pgerr.NotSupported, "the configuration parameter %q is not supported", name)
	}
	return pgerr.New("42704", "unrecognized configuration parameter %q", name)
}

func errBadSetting(name, value string, why error) error {
	e := pgerr.From(why)
	if e.Code == pgerr.NotSupported {
		return pgerr.New(e.Code, "the value %q for parameter %q is not supported: %s", value, name, e.Message)
	}
	return pgerr.New(invalidValue, "invalid value for parameter %q: %q: %s", name, value, e.Message)
}

// report sends the reported parameters that differ from before, or all if before is nil.
func (in *settings) report(before *settings, out Output) {
	for _, name := range definitionNames {
		if d := definitions[name]; d.reported {
			value, _ := in.get(name)
			if before != nil {
				if old, _ := before.get(name); old == value {
					continue
				}
			}
			out.ParameterStatus(d.name, value)
		}
	}
}
