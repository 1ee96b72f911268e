package exec

import (
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// A statement may be run many times, and far from its connection, so a function never changes the connection's settings itself.
// It wraps the Run's Env in one that has other values. Whoever runs the statement takes those afterwards. See journal/back-office-statements.md.

// Extent says for how long a function has changed a setting.
type Extent uint8

// The extents are those of a function's SET clause, of SET LOCAL, and of SET.
const (
	ForCall Extent = iota
	UntilCommit
	BeyondCommit
)

// Override is a value that a function has given to a run-time parameter.
type Override struct {
	// Name is in lower case, and Value is as SHOW gives it.
	Name, Value string
	Extent      Extent
	zone        *time.Location
}

// NewOverride takes a value that has been checked.
func NewOverride(name, value string, extent Extent, zones types.Zones) Override {
	o := Override{Name: strings.ToLower(name), Value: value, Extent: extent}
	if o.Name == "timezone" && value != "UTC" {
		o.zone = fail.Must(zones.Load(value))
	}
	return o
}

// maxOverrides bounds those that are in force, or hidden by later ones, at one time.
const maxOverrides = 256

// ofConnection begin the names of the parameters that take effect only between statements.
var ofConnection = []string{"role", "session_authorization", "transaction_", "default_transaction_", "client_encoding", "tcp_"}

// RequireOverridable refuses a parameter that no function may set.
func RequireOverridable(env Env, name string) {
	name = strings.ToLower(name)
	begins := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	if begins("tidewater.") || !strings.Contains(name, ".") && slices.ContainsFunc(ofConnection, begins) || env.PrivilegedSetting(name) {
		fail.With(pgerr.NotSupported, "setting %s in a function, or in a statement that uses tables, is not supported; set it by itself", name)
	}
}

// overridden is an Env with some Overrides, of which the last of a name counts. It never changes.
type overridden struct {
	Env
	list []Override
}

func (e *overridden) find(name string) *Override {
	for i := len(e.list) - 1; i >= 0; i-- {
		if e.list[i].Name == name {
			return &e.list[i]
		}
	}
	return nil
}

func (e *overridden) Setting(name string) (string, bool) {
	if o := e.find(strings.ToLower(name)); o != nil {
		return o.Value, true
	}
	return e.Env.Setting(name)
}

func (e *overridden) Zone() *time.Location {
	if o := e.find("timezone"); o != nil {
		return o.zone
	}
	return e.Env.Zone()
}

func (e *overridden) ISOIntervals() bool {
	if o := e.find("intervalstyle"); o != nil {
		return o.Value == "iso_8601"
	}
	return e.Env.ISOIntervals()
}

// Notice leaves what RAISE LOG and INFO say, which is for the log, or is always sent.
func (e *overridden) Notice(severity string, notice *pgerr.Error) {
	ranks := []string{"DEBUG", "NOTICE", "WARNING", "ERROR"}
	rank := slices.Index(ranks, severity)
	if o := e.find("client_min_messages"); o == nil || rank < 0 || rank >= slices.Index(ranks, strings.ToUpper(o.Value)) {
		e.Env.Notice(severity, notice)
	}
}

func (r *Run) overrides() (base Env, list []Override) {
	if e, ok := r.Env.(*overridden); ok {
		return e.Env, e.list
	}
	return r.Env, nil
}

func (r *Run) setOverrides(list []Override) {
	env, _ := r.overrides()
	if len(list) > 0 {
		env = &overridden{env, list}
	}
	r.RestoreEnv(env)
}

// RestoreEnv takes the settings back to when the Run had that Env.
func (r *Run) RestoreEnv(env Env) { r.Env, r.Builtin = env, env }

// Overridden returns the value that a function has given to a parameter, if one has.
func (r *Run) Overridden(name string) (value string, ok bool) {
	if e, some := r.Env.(*overridden); some && e.find(name) != nil {
		return e.Setting(name)
	}
	return "", false
}

// TakeOverrides follows a statement, and returns what its functions have left set, in order.
func (r *Run) TakeOverrides() []Override {
	base, list := r.overrides()
	if list != nil {
		r.RestoreEnv(base)
	}
	return list
}

// Override changes a setting, and forgets the earlier values that the new one will outlast.
func (r *Run) Override(o Override) {
	if o.Extent != ForCall {
		r.RefuseInRebuild("change a setting")
	}
	// Only the statements of a DO block are compiled after it, with no caller that would keep the old path.
	if o.Name == "search_path" && r.depth > 1 {
		fail.With(pgerr.NotSupported, "changing search_path while a function or a query runs is not supported; use SET in a DO block, or the function's SET clause")
	}
	_, list := r.overrides()
	r.Spend(slotBytes*len(list) + len(o.Value))
	list = slices.DeleteFunc(slices.Clone(list), func(old Override) bool { return old.Name == o.Name && old.Extent <= o.Extent })
	if len(list) >= maxOverrides {
		fail.With(pgerr.LimitExceeded, "the functions of a statement may change %d settings", maxOverrides)
	}
	r.setOverrides(append(list, o))
}

// WithOverrides gives a function's body the settings of its SET clauses. As in PostgreSQL, its end also takes back a SET LOCAL of
// those parameters, but not a SET.
func WithOverrides(clauses []Override, body func(*Frame)) func(*Frame) {
	return func(f *Frame) {
		_, before := f.overrides()
		defer func() { f.leaveClauses(clauses, before) }()
		for _, clause := range clauses {
			f.Override(clause)
		}
		if f.Take != nil {
			f.Outside(func() func() {
				f.leaveClauses(clauses, before)
				return func() {
					_, before = f.overrides()
					f.setOverrides(slices.Concat(before, clauses))
				}
			})
		}
		body(f)
	}
}

func (r *Run) leaveClauses(clauses, before []Override) {
	_, list := r.overrides()
	for _, clause := range clauses {
		list = restored(list, before, clause.Name)
	}
	r.setOverrides(list)
}

// restored returns a list in which a parameter is as it was before a call, unless the call has SET it.
func restored(list, before []Override, name string) []Override {
	other := func(o Override) bool { return o.Name != name }
	setSince := func(o Override) bool { return !other(o) && o.Extent == BeyondCommit && !slices.Contains(before, o) }
	if slices.ContainsFunc(list, setSince) {
		return list
	}
	list = slices.DeleteFunc(slices.Clone(list), func(o Override) bool { return !other(o) })
	return append(list, slices.DeleteFunc(slices.Clone(before), other)...)
}
