package system

import (
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

var void = types.NewText("")

// signalFunctions are those by which connections tell each other things: notifications and advisory locks.
func signalFunctions() []plan.Native {
	send := scalar("pg_notify", types.Void, func(f *exec.Frame) types.Value {
		f.Notify(textOrEmpty(f.Slots[0]), textOrEmpty(f.Slots[1]))
		return void
	}, types.Text, types.Text)
	send.Volatility, send.Strict, send.Writes = "volatile", false, true

	channels := plan.Native{Local: true, Function: catalog.Function{
		Name: "pg_catalog.pg_listening_channels", Results: []catalog.Param{{Type: types.Text}}, Set: true, Volatility: "stable",
	}}
	channels.Run = func(_ *plan.Schema, f *exec.Frame) {
		for _, name := range f.Env.Channels() {
			f.Return(types.NewText(name))
		}
	}
	unlockAll := scalar("pg_advisory_unlock_all", types.Void, func(f *exec.Frame) types.Value {
		f.Env.UnlockAll()
		return void
	})
	unlockAll.Volatility, unlockAll.Local = "volatile", true

	list := []plan.Native{send, channels, unlockAll,
		scalar("pg_backend_pid", types.Int4, func(f *exec.Frame) types.Value { return types.NewInt(int64(int32(f.Env.ProcessID()))) })}
	for _, space := range []advisory.Space{advisory.OneKey, advisory.TwoKeys} {
		list = append(list, advisoryFunctions(space, advisory.Exclusive, "")...)
		list = append(list, advisoryFunctions(space, advisory.Share, "_shared")...)
	}
	return list
}

func textOrEmpty(v types.Value) string {
	if v.IsNull() {
		return ""
	}
	return v.Text()
}

func advisoryFunctions(space advisory.Space, mode advisory.Mode, suffix string) []plan.Native {
	args := []types.Type{types.Int8}
	if space == advisory.TwoKeys {
		args = []types.Type{types.Int4, types.Int4}
	}
	define := func(name string, result types.Type, run func(*exec.Frame, advisory.Claim) bool) plan.Native {
		n := scalar(name+suffix, result, func(f *exec.Frame) types.Value {
			id := f.Slots[0].Int()
			if space == advisory.TwoKeys {
				id = id<<32 | int64(uint32(f.Slots[1].Int()))
			}
			ok := run(f, advisory.Claim{Name: advisory.Name{Database: f.Env.Scope().Database, Space: space, ID: id}, Mode: mode})
			if result == types.Void {
				return void
			}
			return types.NewBool(ok)
		}, args...)
		n.Volatility, n.Local = "volatile", true
		return n
	}
	lock := func(name string, lifetime exec.Lifetime, result types.Type) plan.Native {
		n := define(name, result, func(f *exec.Frame, c advisory.Claim) bool { return f.Lock(c, lifetime, result == types.Void) })
		n.Writes, n.Locks = true, true
		return n
	}
	return []plan.Native{
		lock("pg_advisory_lock", exec.ForSession, types.Void),
		lock("pg_advisory_xact_lock", exec.ForTransaction, types.Void),
		lock("pg_try_advisory_lock", exec.ForSession, types.Bool),
		lock("pg_try_advisory_xact_lock", exec.ForTransaction, types.Bool),
		define("pg_advisory_unlock", types.Bool, unlock),
	}
}

func unlock(f *exec.Frame, c advisory.Claim) bool {
	if f.Env.Unlock(c) {
		return true
	}
	kind := "ExclusiveLock"
	if c.Mode == advisory.Share {
		kind = "ShareLock"
	}
	f.Env.Notice("WARNING", pgerr.New("01000", "you don't own a lock of type %s", kind))
	return false
}
