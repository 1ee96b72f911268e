// Package system holds the functions and views through which SQL sees the database itself.
package system

import (
	"slices"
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
	return slices.Concat(tidewaterFunctions(), sessionFunctions(), describingFunctions(), sequenceFunctions())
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

func fixed(text string) func(*exec.Frame) types.Value {
	return func(*exec.Frame) types.Value { return types.NewText(text) }
}

func sessionFunctions() []plan.Native {
	user := func(f *exec.Frame) types.Value { return types.NewText(f.Env.User()) }
	setting := scalar("current_setting", types.Text, currentSetting, types.Text, types.Bool)
	setting.Args[1].Default, setting.Local = "false", true
	configure := scalar("set_config", types.Text, func(f *exec.Frame) types.Value {
		return types.NewText(fail.Must(f.Env.Configure(f.Slots[0].Text(), f.Slots[1].Text(), f.Slots[2].Bool())))
	}, types.Text, types.Text, types.Bool)
	configure.Volatility, configure.Local = "volatile", true
	sleep := scalar("pg_sleep", types.Void, sleep, types.Float8)
	sleep.Volatility, sleep.Local = "volatile", true
	return []plan.Native{
		scalar("current_user", types.Name, func(f *exec.Frame) types.Value { return types.NewText(f.User) }),
		scalar("session_user", types.Name, user),
		lookup("current_database", types.Name, func(s *plan.Schema, _ []types.Value) any { return s.Database.Name }, nil),
		lookup("current_schema", types.Name, func(s *plan.Schema, _ []types.Value) any {
			if path := s.SearchPath(false); len(path) > 0 {
				return path[0]
			}
			return nil
		}, nil),
		scalar("version", types.Text, fixed("PostgreSQL 15.0 (Tidewater)")),
		scalar("pg_is_in_recovery", types.Bool, func(*exec.Frame) types.Value { return types.NewBool(false) }),
		scalar("pg_trigger_depth", types.Int4, func(f *exec.Frame) types.Value { return types.NewInt(int64(f.Triggers)) }),
		setting,
		configure,
		sleep,
	}
}

// settingsView is pg_settings, in which drivers look up limits.
func settingsView() plan.Native {
	n := view("pg_settings", "name text, setting text, context text, source text, boot_val text, reset_val text", nil)
	n.Local, n.ReadsCatalog, n.Run = true, false, func(_ *plan.Schema, f *exec.Frame) {
		for _, s := range f.Env.Settings() {
			f.Return(arrayOf([]string{s.Name, s.Value, choose(s.Changeable, "user", "internal"), "default", s.Initial, s.Reset}).Array()...)
		}
	}
	return n
}

func currentSetting(f *exec.Frame) types.Value {
	name, missingOK := f.Slots[0].Text(), f.Slots[1].Bool()
	if value, ok := f.Env.Setting(name); ok {
		return types.NewText(value)
	}
	if !missingOK {
		fail.With("42704", "unrecognized configuration parameter %q", name)
	}
	return types.Null
}

// sleep wakes often, to see whether it has been cancelled.
func sleep(f *exec.Frame) types.Value {
	const nap = 5 * time.Millisecond
	for start := time.Now(); time.Since(start).Seconds() < f.Slots[0].Float(); time.Sleep(nap) {
		// Beside an adjudicator that is more than any allowance.
		f.Check(f.Tx.Step(int(nap / txn.StepWork)))
		f.Task.Pause()
	}
	return types.NewText("")
}
