// Package system holds the functions and views through which SQL sees the database itself.
package system

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// Functions returns the functions.
func Functions() []plan.Native {
	return slices.Concat(tidewaterFunctions(), sessionFunctions(), describingFunctions(), activityFunctions(), aliasFunctions(), privilegeFunctions(),
		sequenceFunctions(), signalFunctions(), addressFunctions(), extensionFunctions(), wordFunctions(), sizeFunctions(), publicationFunctions(), slotFunctions(),
		transactionFunctions(), originFunctions())
}

func param(name string, t types.Type) catalog.Param { return catalog.Param{Name: name, Type: t} }

// scalar defines a strict function of pg_catalog.
func scalar(name string, result types.Type, value func(f *exec.Frame) types.Value, args ...types.Type) plan.Native {
	n := plan.Native{Function: catalog.Function{Name: "pg_catalog." + name, Results: []catalog.Param{{Type: result}}, Strict: true, Volatility: "stable"}}
	for _, t := range args {
		n.Args = append(n.Args, catalog.Param{Type: t})
	}
	n.Run = func(_ *plan.Schema, f *exec.Frame) { f.Slots[len(args)] = value(f) }
	return n
}

// ofPath defines a function of the search path. Its argument, if it has one, asks for the implicit schemas too.
func ofPath(name string, result types.Type, value func(path []string) any, args ...types.Type) plan.Native {
	n := scalar(name, result, nil, args...)
	n.ReadsCatalog, n.Run = true, func(s *plan.Schema, f *exec.Frame) {
		path := append([]string{}, s.ShownPath(len(args) > 0 && f.Slots[0].Bool())...)
		if i := slices.Index(path, catalog.TempSchema); i >= 0 { // which is the alias of a schema that has no name yet
			path[i] = f.Env.TempSchema()
		}
		f.Slots[len(args)] = valueOf(value(path))
	}
	return n
}

// ofScope defines a function that tells where the connection looks names up.
func ofScope(name string, result types.Type, value func(s *plan.Schema, args arguments) any, args ...types.Type) plan.Native {
	n := scalar(name, result, nil, args...)
	n.ReadsCatalog, n.Run = true, func(s *plan.Schema, f *exec.Frame) { f.Slots[len(args)] = valueOf(value(s, f.Slots)) }
	return n
}

func fixed(text string) func(*exec.Frame) types.Value {
	return func(*exec.Frame) types.Value { return types.NewText(text) }
}

func sessionFunctions() []plan.Native {
	user := func(f *exec.Frame) types.Value { return types.NewText(f.Env.User()) }
	setting := scalar("current_setting", types.Text, nil, types.Text, types.Bool)
	setting.Args[1].Default, setting.ReadsSettings, setting.ReadsScope = "false", true, true
	setting.Run = func(s *plan.Schema, f *exec.Frame) { f.Slots[2] = currentSetting(s, f) }
	configure := scalar("set_config", types.Text, func(f *exec.Frame) types.Value {
		if f.Slots[0].IsNull() {
			fail.With("22004", "SET requires parameter name")
		}
		return types.NewText(fail.Must(f.Env.Configure(f.Slots[0].Text(), f.Slots[1], f.Slots[2].Bool())))
	}, types.Text, types.Text, types.Bool)
	configure.Volatility, configure.Local, configure.Strict = "volatile", true, false
	sleep := scalar("pg_sleep", types.Void, sleep, types.Float8)
	sleep.Volatility, sleep.Local = "volatile", true
	return []plan.Native{
		scalar("current_user", types.Name, func(f *exec.Frame) types.Value { return types.NewText(f.User) }),
		scalar("session_user", types.Name, user),
		ofScope("current_database", types.Name, func(s *plan.Schema, _ arguments) any { return s.Database.Name }),
		ofPath("current_schema", types.Name, func(path []string) any { return orNull(cmp.Or(path...)) }),
		ofPath("current_schemas", fail.Must(types.ArrayOf(types.Name)), func(path []string) any { return path }, types.Bool),
		scalar("getdatabaseencoding", types.Name, fixed("UTF8")),
		scalar("pg_client_encoding", types.Name, fixed("UTF8")),
		scalar("version", types.Text, fixed("PostgreSQL 15.0 (Tidewater)")),
		scalar("pg_is_in_recovery", types.Bool, func(*exec.Frame) types.Value { return types.NewBool(false) }),
		scalar("pg_trigger_depth", types.Int4, func(f *exec.Frame) types.Value { return types.NewInt(int64(f.Triggers)) }),
		setting,
		configure,
		sleep,
	}
}

func currentSetting(s *plan.Schema, f *exec.Frame) types.Value {
	name, missingOK := f.Slots[0].Text(), f.Slots[1].Bool()
	if path := s.Scope().SearchPath; strings.EqualFold(name, "search_path") && path != f.Env.Scope().SearchPath {
		return types.NewText(path) // It is a function's own.
	}
	if value, ok := f.Env.Setting(name); ok {
		return types.NewText(value)
	}
	if !missingOK {
		fail.Raise(f.Env.NoSuchSetting(name))
	}
	return types.Null
}

// sleep wakes often, to see whether it has been cancelled.
func sleep(f *exec.Frame) types.Value {
	const nap = 5 * time.Millisecond
	f.Check(f.Tx.NeedLocks())
	for start := time.Now(); time.Since(start).Seconds() < f.Slots[0].Float(); time.Sleep(nap) {
		// Beside an adjudicator that is more than any allowance.
		f.Check(f.Tx.Step(int(nap / txn.StepWork)))
		f.Task.Pause()
	}
	return types.NewText("")
}
