package session

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater/internal/pgerr"
	"tidewater/internal/sql/catalog"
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
	// values holds the text of those that have been set, by their names in lower case.
	values map[string]string
	// size estimates their memory.
	size int

	identity                      *identity
	isolation                     txn.Isolation
	readOnly, replay              bool
	maxStaleness                  time.Duration
	statementTimeout, idleTimeout time.Duration
	lockTimeout                   time.Duration
	minSeverity                   int
}

func startupSettings(login Login, parameters map[string]string) (in *settings, err error) {
	in = &settings{
		values:      map[string]string{"session_authorization": login.User, "is_superuser": onOff(login.Superuser)},
		minSeverity: slices.Index(severities, "notice"),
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
	// SET ROLE reads no catalog, so any other role than the login's counts as none, but for the founder.
	if id := in.identity; name == "is_superuser" && id.role != "" && id.role != id.user {
		return onOff(id.role == catalog.Founder), true
	}
	if value, ok := in.values[name]; ok {
		return value, true
	}
	d, ok := definitions[name]
	return d.initial, ok
}

// with returns the settings with one changed.
func (in *settings) with(name, value string) (*settings, error) {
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
	changed.values[strings.Clone(name)] = strings.Clone(shown)
	changed.size = 0
	for name, value := range changed.values {
		changed.size += settingCharge + len(name) + len(value)
	}
	if len(changed.values) > maxSettings || len(name)+len(value) > maxSettingBytes {
		return nil, pgerr.New(pgerr.LimitExceeded, "a connection may have %d settings, of %d bytes each", maxSettings, maxSettingBytes)
	}
	return &changed, nil
}

func errUnknownSetting(name string) error {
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
