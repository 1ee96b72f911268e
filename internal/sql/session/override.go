package session

import (
	"slices"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/types"
)

// What a function sets is a part of its attempt. The runner gives it to the program's later ops, and puts it in the answer.
// The session adopts it only as it delivers that, so an attempt that is thrown away leaves nothing.

// override is a setting that a function of an op has left.
type override struct {
	exec.Override
	by *op
}

// An answer has an override as a notice of one of these severities, with the name for its message and the value for its detail.
const severitySet, severitySetLocal = "SET", "SET LOCAL"

var (
	errSettingsUsedLater = pgerr.New(pgerr.NotSupported,
		"a function that changes a setting is not supported in a request that goes on to SET, SHOW, set_config or a savepoint; send those apart")
	errSetInReplay = pgerr.New("40001", "could not serialize access: the transaction conflicted, and cannot be replayed since a function changes a setting")
	errSetInCommit = pgerr.New(pgerr.NotSupported, "SET in a deferred trigger is not supported; use SET LOCAL")
)

// override is Configure for a statement that may be run again.
func (r *runner) override(name string, value types.Value, local bool) (shown string, err error) {
	defer fail.Catch(&err)
	if exec.RequireOverridable(r, name); r.session == nil {
		return "", r.sendBack()
	}
	text, extent := value.Text(), exec.BeyondCommit
	if value.IsNull() {
		text, _ = r.session.defaults.get(name)
	}
	if local {
		extent = exec.UntilCommit
	}
	shown = fail.Must(r.CheckSetting(name, text)).Value
	r.x.Override(exec.NewOverride(name, shown, extent, r.zones()))
	return shown, nil
}

// forgetOwnOverrides comes before an op is run, which may be for a second time in one attempt.
func (r *runner) forgetOwnOverrides() {
	if len(r.overrides) > 0 {
		r.overrides = slices.DeleteFunc(r.overrides, func(o override) bool { return o.by == r.op })
	}
}

// keepOverrides follows an op's statement, with its error.
func (r *runner) keepOverrides(err error) error {
	left := r.x.TakeOverrides()
	switch {
	case err != nil || len(left)+len(r.overrides) == 0:
		return err
	case r.program.replays:
		return errSetInReplay
	case r.op.precedesSettings:
		return errSettingsUsedLater
	}
	r.compactOverrides()
	in := r.op.settings
	for _, o := range left {
		// Once the transaction has committed, it would be too late to refuse one setting too many.
		if in, err = in.with(o.Name, o.Value); err != nil {
			return err
		}
		severity := severitySet
		if o.Extent == exec.UntilCommit {
			severity = severitySetLocal
		}
		r.overrides = append(r.overrides, override{o, r.op})
		r.out = appendReport(r.out, recordNotice, severity, &pgerr.Error{Message: o.Name, Detail: o.Value})
	}
	return r.drain()
}

// compactOverrides keeps the last value of each parameter, so that a long program's ops do not each go through all.
func (r *runner) compactOverrides() {
	var last []override
	for _, o := range slices.Backward(r.overrides) {
		if !slices.ContainsFunc(last, func(later override) bool { return later.Name == o.Name }) {
			last = append(last, o)
		}
	}
	r.overrides = last
}

// applyOverrides gives an op the settings that earlier ones have left, until restore is called.
func (r *runner) applyOverrides(o *op) (restore func()) {
	in, own := o.settings, &settings{values: map[string]string{}, identity: o.identity}
	for _, change := range r.overrides {
		if change.by != o {
			in, own = fail.Must(in.with(change.Name, change.Value)), fail.Must(own.with(change.Name, change.Value))
		}
	}
	oldSettings, oldIdentity := o.settings, o.identity
	o.settings, o.identity = in, own.identity
	return func() { o.settings, o.identity = oldSettings, oldIdentity }
}

// endOverrides follows the deferred triggers, with their error. What they have set has no statement to be the answer of.
func (r *runner) endOverrides(err error) error {
	if slices.ContainsFunc(r.x.TakeOverrides(), func(o exec.Override) bool { return o.Extent == exec.BeyondCommit }) && err == nil {
		return errSetInCommit
	}
	return err
}

// lockTimeout returns the lock_timeout of the running code.
func (r *runner) lockTimeout() time.Duration {
	if value, set := r.x.Overridden("lock_timeout"); set {
		return option.Duration(value)
	}
	return r.op.settings.lockTimeout
}

// noteSettingsUsed says that the session has gone by its settings, ahead of any statements that are waiting to run.
func (s *Session) noteSettingsUsed() {
	for i := len(s.program.ops) - 1; i >= 0 && !s.program.ops[i].precedesSettings; i-- {
		o := &s.program.ops[i]
		if o.precedesSettings = true; o.kind == opExecute {
			return
		}
	}
}

// adoptOverride reports whether a record is an override, and if so gives it to the session.
func (s *Session) adoptOverride(kind recordKind, body []byte) bool {
	if kind != recordNotice {
		return false
	}
	severity, setting := decodeReport(body)
	if severity != severitySet && severity != severitySetLocal {
		return false
	}
	s.dropTranscript() // A replay might compute another value, and the later statements would keep this one.
	if err := s.assign(setting.Message, setting.Detail, severity == severitySetLocal); err != nil {
		s.notInEffect = append(s.notInEffect, err)
	}
	return true
}
