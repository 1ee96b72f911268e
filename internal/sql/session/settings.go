package session

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/option"
	"tidewater/internal/transport/nowait"
	"tidewater/internal/txn"
)

const (
	invalidValue pgerr.Code = "22023"

	// The limits on the settings that an application invents, such as app.user.
	maxSettings     = 256
	maxSettingBytes = 64 << 10
	settingCharge   = 64
	// maxUndoneName keeps small what a connection can never get rid of.
	maxUndoneName = 128
)

// settings are a session's run-time parameters. They never change: SET makes new ones.
type settings struct {
	// values holds the text of those that have been set, by their names in lower case.
	values map[string]string
	// undone has the latest of the invented ones that have been set and taken back. As in PostgreSQL they are empty, not unknown.
	undone []string
	// size estimates their memory.
	size int

	identity                                     *identity
	isolation                                    txn.Isolation
	readOnly, replay                             bool
	maxStaleness, maxRightsAge                   time.Duration
	statementTimeout, lockTimeout                time.Duration
	idleInTransactionTimeout, idleSessionTimeout time.Duration
	minSeverity                                  int
	log                                          logSettings
	keepalive                                    nowait.Keepalive
}

// startupSettings also returns why any of the role's or the database's were left out.
func startupSettings(login Login, parameters map[string]string) (in *settings, leftOut []error, err error) {
	in = &settings{
		values:       map[string]string{"session_authorization": login.User, "is_superuser": option.OnOff(login.Superuser)},
		minSeverity:  slices.Index(severities, "notice"),
		log:          initialLogSettings,
		maxRightsAge: option.Duration(definitions[rightsAgeSetting].initial),
	}
	if login.CharacterType != "" {
		in.values["lc_ctype"] = login.CharacterType
	}
	who := traits{user: login.User, userOID: login.UserOID, trusted: login.Trusted, scope: engine.DefaultScope, zoneName: "UTC"}
	who.scope.Database = cmp.Or(login.Database, who.scope.Database)
	if in.identity, err = newIdentity(who); err != nil {
		return nil, nil, err
	}
	for _, stored := range login.Settings {
		// One that is no longer valid, such as a zone that has gone or a value that an older release took, must not lock its role out.
		if changed, err := in.with(strings.ToLower(stored.Name), stored.Value); err == nil {
			in = changed
		} else {
			leftOut = append(leftOut, err)
		}
	}
	for name, value := range parameters {
		if name = strings.ToLower(name); definitions[name].flags&privileged != 0 && !login.Superuser {
			return nil, nil, errPrivilegedSetting(name)
		}
		if in, err = in.with(name, value); err != nil {
			return nil, nil, err
		}
	}
	return in, leftOut, nil
}

func (in *settings) get(name string) (string, bool) {
	if value, ok := in.values[name]; ok {
		return value, true
	}
	d, ok := definitions[name]
	return d.initial, ok || slices.Contains(in.undone, name)
}

// after returns the settings as they are when a session goes back to them from later ones.
func (in *settings) after(later *settings) *settings {
	if in == later {
		return in
	}
	var added []string
	for _, name := range slices.Concat(later.undone, slices.Sorted(maps.Keys(later.values))) {
		if _, known := in.get(name); !known && len(name) <= maxUndoneName && !slices.Contains(added, name) {
			added = append(added, name)
		}
	}
	if added == nil {
		return in
	}
	changed := *in
	changed.undone = slices.Concat(in.undone, added)
	changed.undone = changed.undone[max(0, len(changed.undone)-maxSettings):]
	changed.measure()
	return &changed
}

func (in *settings) measure() {
	in.size = len(in.undone) * maxUndoneName
	for name, value := range in.values {
		in.size += settingCharge + len(name) + len(value)
	}
}

// with returns the settings with one changed.
func (in *settings) with(name, value string) (*settings, error) {
	d, err := definitionOf(name)
	if err != nil {
		return nil, err
	}
	if d.apply == nil {
		return nil, pgerr.New("55P02", "parameter %q cannot be changed", name)
	}
	changed := *in
	shown, err := d.typ.Canonical(value)
	if err == nil {
		shown, err = d.apply(&changed, shown)
	}
	if err != nil {
		return nil, errBadSetting(name, value, err)
	}
	changed.values = maps.Clone(in.values)
	changed.values[strings.Clone(name)] = strings.Clone(shown)
	changed.measure()
	// Invented parameters must not crowd out one of the others, such as the log_statement that audits their role.
	if _, known := definitions[name]; !known && len(changed.values) > maxSettings || len(name)+len(value) > maxSettingBytes {
		return nil, pgerr.New(pgerr.LimitExceeded, "a connection may have %d settings, of %d bytes each", maxSettings, maxSettingBytes)
	}
	return &changed, nil
}

func errUnknownSetting(name string) error {
	if slices.Contains(strings.Fields(absentSettings), strings.ToLower(name)) {
		return pgerr.New(pgerr.NotSupported, "the parameter %q is not supported: a node has a configuration of its own", name)
	}
	return pgerr.New("42704", "unrecognized configuration parameter %q", name)
}

func errPrivilegedSetting(name string) error {
	return pgerr.New("42501", "permission denied to set parameter %q: only a superuser may", name)
}

func errBadSetting(name, value string, why error) error {
	e := pgerr.From(why)
	if e.Code == pgerr.NotSupported {
		return pgerr.New(e.Code, "the value %q for parameter %q is not supported: %s", value, name, e.Message)
	}
	return pgerr.New(invalidValue, "invalid value for parameter %q: %q: %s", name, value, e.Message)
}

var reportedNames = slices.DeleteFunc(slices.Clone(definitionNames), func(name string) bool { return definitions[name].flags&reported == 0 })

// report tells the client, its socket and the other sessions of the settings that have changed since the last call.
func (s *Session) report() {
	for _, name := range reportedNames {
		value, _ := s.setting(s.settings, name)
		if s.reported != nil {
			if old, _ := s.setting(s.reported, name); old == value {
				continue
			}
		}
		s.out.ParameterStatus(definitions[name].name, value)
	}
	if k := s.settings.keepalive; s.setKeepalive != nil && k != cmp.Or(s.reported, &settings{}).keepalive {
		if err := s.setKeepalive(k); err != nil {
			s.notInEffect = append(s.notInEffect, err)
		}
	}
	for _, err := range s.notInEffect {
		why := pgerr.From(err)
		s.out.Notice("WARNING", pgerr.New(why.Code, "a setting of this connection is not in effect: %s", why.Message))
	}
	s.reported, s.notInEffect = s.settings, nil
}
