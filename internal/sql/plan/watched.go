package plan

import (
	"cmp"
	"slices"
	"strings"
)

// A call of a built-in function cannot be stopped, and what it is charged is an estimate. Where no watchdog stands behind
// that estimate, a statement may use only these, whose time goes by the sizes of their arguments and results.
var predictable = strings.Fields(`+ - * / % = <> < <= > >= || & | # << >> -> ->> #> #>> ?
	abs sign mod round trunc floor ceil ceiling now transaction_timestamp statement_timestamp clock_timestamp date_trunc date_part extract
	timezone to_timestamp make_interval random gen_random_uuid uuid_generate_v4 length char_length octet_length lower upper left right substr
	btrim concat concat_ws md5 cardinality array_length array_upper array_append array_cat unnest generate_series
	to_jsonb jsonb_build_object jsonb_build_array jsonb_set jsonb_typeof jsonb_array_length jsonb_array_elements`)

func (u *Unit) noteBuiltin(name string) {
	if u.unpredictable == "" && !slices.Contains(predictable, name) {
		u.unpredictable = name
	}
}

// Unpredictable names a function or an operator for which the unit needs a watchdog, or is "". Like AllEffects, it must not be
// used while a function is being compiled.
func (u *Unit) Unpredictable() string {
	name := u.unpredictable
	for _, r := range reachable(u.calls) {
		if name = cmp.Or(name, r.unit.unpredictable); r.native != nil && !r.native.Predictable() {
			name = cmp.Or(name, r.Def.Name)
		}
	}
	return name
}

// Predictable reports whether the function takes a short time, whatever its arguments.
func (n *Native) Predictable() bool {
	return slices.Contains([]string{"current_user", "session_user", "pg_notify", "pg_trigger_depth"}, strings.TrimPrefix(n.Name, "pg_catalog."))
}
