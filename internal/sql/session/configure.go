package session

import (
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/exec"
)

// A statement that uses tables or functions may be run many times, and only its last run counts. So its
// set_config does not touch the connection. It goes into exec.Pending, which starts empty in each run and goes
// back with a savepoint. The connection takes what is left there when the transaction commits.

// configured is the connection's view of that.
type configured struct {
	// used says that some run of this transaction has called set_config. Until then none need look.
	used bool
	// latest is what the last statement left.
	latest *exec.List[exec.Configured]
	memo   overlay
}

// overlay is what settings.overlaid was last asked, and its answer.
type overlay struct {
	base   *settings
	calls  *exec.List[exec.Configured]
	result *settings
}

// Configure implements engine.Env.
func (r *runner) Configure(name, value string, local bool) (string, error) {
	name = strings.ToLower(name)
	if r.op.answeredLocally() { // It runs exactly once, and in its turn.
		err := r.session.assign(name, value, local)
		r.op.settings = r.session.settings
		value, _ = r.Setting(name)
		return value, err
	}
	if r.session == nil {
		return "", r.stray()
	}
	if shapesTransactions(name) {
		return "", pgerr.New(pgerr.NotSupported, "set_config of %s is not supported in a function, or in a statement that uses tables; call it by itself", name)
	}
	changed, err := r.settings().with(name, value)
	if err != nil {
		return "", err
	}
	// Each call so far will copy the settings once more.
	r.x.Spend(settingCharge * len(changed.values) * len(changed.values))
	entry := exec.Configured{Name: name, Local: local, Follows: r.op.settings.lastSet(name)}
	entry.Value, _ = changed.get(name)
	r.x.Configure(entry)
	r.session.configured.used = true
	return entry.Value, nil
}

func (o *op) answeredLocally() bool { return o.statement != nil && o.statement.local != nil }

// shapesTransactions reports whether a parameter is needed to compile a statement or to begin its transaction.
func shapesTransactions(name string) bool {
	switch name {
	case "role", "session_authorization", "search_path", "timezone", "intervalstyle":
		return true
	}
	return strings.HasPrefix(name, "tidewater.") || strings.HasPrefix(name, "transaction_")
}

// settings returns those that are in force for the running op.
func (r *runner) settings() *settings {
	if r.session == nil || !r.session.configured.used {
		return r.op.settings
	}
	calls := r.session.configured.latest
	if !r.op.answeredLocally() {
		calls = exec.PendingOf(r.tx).Settings
	}
	memo := &r.session.configured.memo
	if memo.base != r.op.settings || memo.calls != calls {
		*memo = overlay{r.op.settings, calls, r.op.settings.overlaid(calls)}
	}
	return memo.result
}

// noteConfigured follows each op that a connection runs in its transaction.
func (r *runner) noteConfigured() {
	if c := &r.session.configured; c.used && !r.op.answeredLocally() {
		c.latest = exec.PendingOf(r.tx).Settings
	}
}

// overlaid returns the settings as some calls of set_config have left them, unless a SET has followed.
func (in *settings) overlaid(calls *exec.List[exec.Configured]) *settings {
	result := in
	for _, call := range calls.Reversed() {
		if in.lastSet(call.Name) <= call.Follows {
			result = result.withValid(call.Name, call.Value)
		}
	}
	return result
}

// withValid is with for a value that has been checked. Beyond the limit on their number a setting is lost.
func (in *settings) withValid(name, value string) *settings {
	if changed, err := in.with(name, value); err == nil {
		return changed
	}
	return in
}

// keepConfigured ends a transaction that has called set_config.
func (s *Session) keepConfigured() {
	for _, call := range s.configured.latest.Reversed() {
		if !call.Local && s.ifCommit.lastSet(call.Name) <= call.Follows {
			s.ifCommit = s.ifCommit.withValid(call.Name, call.Value)
		}
	}
	s.configured = configured{}
}
