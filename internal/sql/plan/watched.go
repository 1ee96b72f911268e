package plan

import (
	"cmp"
	"slices"
	"strings"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// A call of a built-in function cannot be stopped, and what it is charged is an estimate. Where no watchdog stands behind
// that estimate, a statement may use only these, whose time goes by the sizes of their arguments and results, or which pay as they go. It is given up when it
// comes to any other, so one that only makes the message of an error does no harm.
var predictable = strings.Fields(`+ - * / % = <> < <= > >= || & | # << >> -> ->> #> #>> ?
	abs sign mod round trunc floor ceil ceiling now transaction_timestamp statement_timestamp clock_timestamp date_trunc date_part extract
	timezone to_timestamp make_interval random gen_random_uuid uuid_generate_v4 length char_length octet_length lower upper left right substr
	btrim concat concat_ws md5 hashtext hashtextextended cardinality array_length array_upper array_append array_cat unnest generate_series
	to_jsonb jsonb_build_object jsonb_build_array jsonb_set jsonb_typeof jsonb_array_length jsonb_array_elements
	jsonb_array_elements_text jsonb_extract_path jsonb_extract_path_text jsonb_each jsonb_each_text jsonb_strip_nulls #-
	~~ !~~ starts_with ltrim rtrim array_lower array_prepend generate_subscripts
	@> <@ && ?| ?& array_position array_remove array_replace to_date to_number width_bucket string_to_array split_part strpos position lpad rpad to_char encode sha256 div
	format replace substring reverse decode to_hex array_to_string to_json row_to_json json_build_object json_build_array`)

func isPredictable(fn *builtin.Func) bool {
	// The numbers in a json are written out when it becomes a jsonb.
	expands := fn.Result == types.JSONB && slices.ContainsFunc(fn.Args, func(t types.Type) bool { return t == types.JSON || t.IsArray() && t.Elem() == types.JSON })
	if fn.Rows == nil && fn.Result.Len() >= 0 && !slices.ContainsFunc(fn.Args, func(t types.Type) bool { return t.Len() < 0 }) {
		return true // It computes with a few numbers or times.
	}
	takesPattern := fn.Name == "substring" && fn.Args[1] == types.Text
	return !expands && !takesPattern && slices.Contains(predictable, fn.Name)
}

func (u *Unit) noteSetFunction(fn *builtin.Func) {
	if u.unpredictable == "" && !isPredictable(fn) {
		u.unpredictable = fn.Name
	}
}

// maxUnwatched bounds the bytes of a value that a short text can stand for, as 1e99999 and char(10000000) do.
const maxUnwatched = 2 << 10

// noteConstant is needed because no run pays for making a constant. A text is no longer than its statement, and is quick to go through.
func (u *Unit) noteConstant(v types.Value) {
	if v.Kind() != types.KindText && v.Size() > maxUnwatched {
		u.unpredictable = cmp.Or(u.unpredictable, "a large constant")
	}
}

// notePadding is needed because the spaces of a char are made before they are paid for.
func (u *Unit) notePadding(t types.Type) {
	isArray := t.IsArray() && t.Elem().Kind() == types.KindPadded
	if isArray || t.Kind() == types.KindPadded && (t.Mod == 0 || t.MaxChars() > maxUnwatched) {
		u.unpredictable = cmp.Or(u.unpredictable, "the spaces of a char")
	}
}

// noteColumns returns the table, which may be nil.
func (u *Unit) noteColumns(t *exec.Table) *exec.Table {
	for i := 0; t != nil && i < len(t.Columns); i++ {
		u.notePadding(t.Columns[i].Type)
	}
	return t
}

// Unpredictable names a function, an operator or a kind of value for which the unit needs a watchdog, or is "". Like AllEffects, it must not be
// used while a function is being compiled.
func (u *Unit) Unpredictable() string {
	name := u.unpredictable
	for _, r := range reachable(u.calls) {
		if name = cmp.Or(name, r.unit.unpredictable); r.native != nil && !r.native.Predictable() && !r.needsGateway() {
			name = cmp.Or(name, r.Def.Name)
		}
	}
	return name
}

// watchedFor is Unpredictable, but also names what only some runs may come to.
func (u *Unit) watchedFor() string {
	name := cmp.Or(u.Unpredictable(), u.watchedCall)
	for _, r := range reachable(u.calls) {
		name = cmp.Or(name, r.unit.watchedCall)
	}
	return name
}

// Predictable reports whether the function takes a short time, whatever its arguments.
func (n *Native) Predictable() bool {
	return slices.Contains([]string{"current_user", "session_user", "nextval", "pg_notify", "pg_trigger_depth"}, strings.TrimPrefix(n.Name, "pg_catalog."))
}
