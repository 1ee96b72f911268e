//go:build postgres

// These tests compare every built-in with PostgreSQL 15, in a database whose locale is C.UTF-8:
//
//	POSTGRES_URL=postgres://… go test -tags postgres ./internal/sql/...

package builtin

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
	"tidewater/internal/sql/types/typestest"
)

// oracle is a connection to PostgreSQL, and an Env in the same time zone.
type oracle struct {
	*testing.T
	conn   *pgconn.PgConn
	zone   *time.Location
	random *rand.Rand
	// reported keeps one mistake from filling the output.
	reported map[string]int
}

func (o *oracle) TransactionTime() int64 { return time.Now().UnixNano() }
func (o *oracle) StatementTime() int64   { return time.Now().UnixNano() }
func (o *oracle) ClockTime() int64       { return time.Now().UnixNano() }
func (o *oracle) Zone() *time.Location   { return o.zone }
func (o *oracle) Random() uint64         { return o.random.Uint64() }

func connect(t *testing.T) *oracle {
	t.Parallel()
	config, err := pgconn.ParseConfig(os.Getenv("POSTGRES_URL"))
	if err != nil {
		t.Fatal(err)
	}
	const zone = "America/New_York"
	config.RuntimeParams["timezone"] = zone
	o := &oracle{T: t, random: rand.New(rand.NewPCG(1, 2)), reported: map[string]int{}}
	if o.conn, err = pgconn.ConnectConfig(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { o.conn.Close(t.Context()) })
	if o.zone, err = types.OwnZones.Load(zone); err != nil {
		t.Fatal(err)
	}
	return o
}

func (o *oracle) differ(topic, sql, got, want string) {
	if o.reported[topic]++; o.reported[topic] <= 3 {
		o.Errorf("%.200s: got %.120s, want %.120s", sql, got, want)
	}
}

// ask returns the type and the rows of a query of one column, or its SQLSTATE.
func (o *oracle) ask(sql string, format int16) (typ, [][]byte, string) {
	reader := o.conn.ExecParams(o.Context(), sql, nil, nil, nil, []int16{format})
	var t typ
	if fields := reader.FieldDescriptions(); len(fields) > 0 {
		t.OID = fields[0].DataTypeOID
	}
	result := reader.Read()
	if err, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
		return t, nil, "error " + err.Code
	} else if result.Err != nil {
		o.Fatal(result.Err)
	}
	return t, slices.Concat(result.Rows...), ""
}

func failure(err error) string { return "error " + string(pgerr.From(err).Code) }

// compare checks rows or an error against sql. Refusing as unsupported or too large is no mistake.
func (o *oracle) compare(topic, sql string, t typ, rows []value, err error) {
	if err != nil && (pgerr.From(err).Code == pgerr.NotSupported || pgerr.From(err).Code == pgerr.LimitExceeded) {
		return
	}
	_, theirs, want := o.ask(sql, 0)
	var got string
	for _, row := range theirs {
		want += fmt.Sprintf("%q%v ", row, row == nil)
	}
	for _, row := range rows {
		if row.IsNull() || err != nil {
			got += `""true `
		} else {
			got += fmt.Sprintf("%qfalse ", types.Format(t, row, o.zone))
		}
	}
	if err != nil {
		got = failure(err)
	}
	// PostgreSQL complains of an unknown zone before it misses the time.
	if t == types.Time && got == "error 22007" && want == "error 22023" {
		return
	}
	if got != want && !knownDifference.MatchString(sql) {
		o.differ(topic, sql, got, want)
	}
}

// knownDifference matches the calls in which PostgreSQL 15 overflows unnoticed, takes nonsense for a
// POSIX zone, or lets the steps of its algorithm show. It also breaks lines between aggregated arrays.
var knownDifference = regexp.MustCompile(`"age"\(.*infinity|"(make_interval|right)"\(.*(214748364|'1e)|"date_trunc"\(.*infinity|` +
	`"(timezone|date_trunc)"\(.*(\\1x|base64)|"json_agg".*\[\]|"avg"\(.*'(-0|1e308)'|"width_bucket"\(.*(1e308'::double|double precision, '2147483647')`)

func literal(t typ, text value) string {
	if t == types.Unknown {
		return quoteLiteral(text)
	}
	if t == types.BPChar || t.Elem() == types.BPChar {
		return quoteLiteral(text) + "::" + t.Name()
	}
	return quoteLiteral(text) + "::" + t.String()
}

// words are the texts that functions give a meaning to.
var words = strings.Fields(`year quarter month week day hours minute second milliseconds microseconds decade century
	millennium epoch dow isodow doy isoyear julian timezone timezone_hour hex base64 escape utf8 UTC PST Asia/Kolkata +3 i g
	YYYY-MM-DD"T"HH24:MI:SS.US FMDay,FMMonth_DD_HH12:MI_am_TZ Dy.MON.YY.IW.Q %2$s%1$-5I%% 9,999.99 FM990.09 000`)

// sample returns a random value of a type, and its SQL.
func (o *oracle) sample(t typ, withWords bool) (value, string) {
	texts := typestest.Samples(t)
	if withWords && (t == types.Text || t == types.Name) && o.random.IntN(2) == 0 {
		texts = words
	}
	if texts == nil || o.random.IntN(25) == 0 {
		return null, literal(t, null)
	}
	text := texts[o.random.IntN(len(texts))]
	v, err := types.ParseText(t, text, o.zone)
	if err != nil {
		o.Fatal(err)
	}
	return v, literal(t, types.NewText(text))
}

var sampledTypes = sync.OnceValue(func() []typ {
	return slices.DeleteFunc(slices.Collect(types.All()), func(t typ) bool {
		return typestest.Samples(t) == nil || t.IsArray() && !slices.Contains([]typ{types.Int4, types.Text, types.Numeric}, t.Elem())
	})
})

// callable is an operator or a function.
type callable struct {
	name       string
	isOperator bool
	overloads  []*overload
}

func callables() (list []callable) {
	for i, c := range []catalog{operators, functions} {
		for _, name := range slices.Sorted(maps.Keys(c)) {
			list = append(list, callable{name, i == 0, c[name]})
		}
	}
	return list
}

func (c callable) resolve(args []typ) (*Func, error) {
	if !c.isOperator {
		return Function(c.name, args)
	}
	args = append([]typ{{}}, args...)
	return Operator(c.name, args[len(args)-2], args[len(args)-1])
}

func (c callable) sql(args []string) string {
	switch {
	case c.isOperator:
		return strings.Join(args[:len(args)-1], "") + " " + c.name + " " + args[len(args)-1]
	case c.name == expandArray:
		return "information_schema." + c.name + "(" + strings.Join(args, ", ") + ")"
	case c.name == "count" && len(args) == 0:
		return "count(*)"
	}
	return `"` + c.name + `"(` + strings.Join(args, ", ") + ")"
}

func TestOverloadsResolveAsInPostgreSQL(t *testing.T) {
	o := connect(t)
	all := append(slices.Clone(sampledTypes()), types.Unknown)
	for _, c := range callables() {
		for _, a := range all {
			for _, b := range append([]typ{{}}, all...) {
				args := slices.DeleteFunc([]typ{a, b}, func(t typ) bool { return t.OID == 0 })
				var nulls []string
				for _, arg := range args {
					nulls = append(nulls, literal(arg, null))
				}
				f, err := c.resolve(args)
				result, _, want := o.ask("SELECT "+c.sql(nulls), 0)
				if _, known := types.ByOID(result.OID); !known && want == "" || err != nil && pgerr.From(err).Code == pgerr.NotSupported {
					continue
				}
				// Types that Tidewater lacks make some of PostgreSQL's calls ambiguous, and the grammar refuses others.
				if want == "error 42725" && slices.Contains(args, types.Unknown) || want == "error 42601" || want == "error 42704" {
					continue
				}
				if !strings.HasPrefix(want, "error 42") {
					want = result.String()
				}
				if err != nil && failure(err) != want {
					o.differ(c.name, c.sql(nulls), failure(err), want)
				} else if err == nil && f.Result != result && want != "???" && len(f.Fields) < 2 {
					o.differ(c.name, c.sql(nulls), f.Result.String(), want)
				}
			}
		}
	}
}

func TestResultsAreThoseOfPostgreSQL(t *testing.T) {
	o := connect(t)
	for _, c := range callables() {
		for _, overload := range c.overloads {
			if slices.Contains(overload.Args, anyEnum) { // The scripts cover these, which need a catalog.
				continue
			}
			for range min(1+40*len(overload.Args)*len(overload.Args), 500) {
				f, err := c.resolve(o.argumentTypes(overload))
				if err == nil && len(f.Fields) < 2 && (len(f.Args) > 0 || f.Volatility == Immutable) {
					o.call(c, f)
				}
			}
		}
	}
}

func (o *oracle) argumentTypes(overload *overload) []typ {
	all := sampledTypes()
	array := all[o.random.IntN(len(all))]
	for !array.IsArray() {
		array = all[o.random.IntN(len(all))]
	}
	args := slices.Clone(overload.Args)
	for overload.variadic && o.random.IntN(3) > 0 {
		args = append(args, args[len(args)-1])
	}
	for i, t := range args {
		switch t {
		case anyArray, anyCompatibleArray:
			args[i] = array
		case anyCompatible:
			args[i] = array.Elem()
		case anyType, anyElement, anyNonArray:
			args[i] = all[o.random.IntN(len(all))]
		}
	}
	return args
}

func (o *oracle) arguments(f *Func) (args []value, literals []string, skipped bool) {
	for _, t := range f.Args {
		v, sql := o.sample(t, true)
		args, literals = append(args, v), append(literals, sql)
	}
	return args, literals, f.Strict && slices.ContainsFunc(args, value.IsNull)
}

func (o *oracle) call(c callable, f *Func) {
	topic := describeCall(c.name, f.Args[:min(1, len(f.Args))])
	if f.Aggregate != nil {
		o.aggregate(topic, c, f)
		return
	}
	args, literals, skipped := o.arguments(f)
	var rows []value
	var err error
	switch {
	case f.Rows == nil:
		if rows = []value{null}; !skipped {
			rows[0], err = f.Call(o, args)
		}
	case !skipped:
		err = f.Rows(o, args, func(v value) error {
			if rows = append(rows, v); len(rows) > 300 {
				return checkLen(math.MaxInt)
			}
			return nil
		})
	}
	o.compare(topic, "SELECT "+c.sql(literals), f.Result, rows, err)
}

func (o *oracle) aggregate(topic string, c callable, f *Func) {
	accumulator, columns := f.Aggregate(), []string{"a", "b"}[:len(f.Args)]
	var rows []string
	var errs []error
	for range 1 + o.random.IntN(4) {
		args, literals, skipped := o.arguments(f)
		if rows = append(rows, "("+strings.Join(append(literals, "0"), ", ")+")"); !skipped {
			errs = append(errs, accumulator.Add(o, args))
		}
	}
	result, err := null, errors.Join(errs...)
	if err == nil {
		result, err = accumulator.Result()
	}
	sql := fmt.Sprintf("SELECT %s FROM (VALUES %s) v(%s)", c.sql(columns), strings.Join(rows, ", "), strings.Join(append(columns, "c"), ", "))
	o.compare(topic, sql, f.Result, []value{result}, err)
}

func TestCastsAreThoseOfPostgreSQL(t *testing.T) {
	o := connect(t)
	targets := slices.Clone(sampledTypes())
	for _, modified := range []struct {
		name string
		mods []int32
	}{{"numeric", []int32{5, 2}}, {"numeric", []int32{3, -2}}, {"varchar", []int32{2}}, {"bpchar", []int32{3}},
		{"timestamp", []int32{0}}, {"timestamptz", []int32{2}}, {"interval", []int32{8}}, {"interval", []int32{0x7fff, 1}}} {
		to, err := types.Lookup(modified.name, modified.mods, false)
		if err != nil {
			t.Fatal(err)
		}
		targets = append(targets, to)
	}
	for _, from := range sampledTypes() {
		for _, to := range targets {
			conversion, ok := Cast(from, to, Explicit)
			for range 60 {
				v, sql := o.sample(from, false)
				var err error
				if !ok {
					err = pgerr.New("42846", "cannot cast")
				} else if !v.IsNull() && conversion.Convert != nil {
					v, err = conversion.Convert(o, v)
				}
				o.compare(from.String()+to.String(), "SELECT "+sql+strings.TrimPrefix(literal(to, null), "NULL"), to, []value{v}, err)
			}
		}
	}
}

func TestFormatsAreThoseOfPostgreSQL(t *testing.T) {
	o := connect(t)
	unusual := strings.Split(`| 1 |+1|1.|.5|1e3|1e|- 1|1e400|1e-400|tr|o|yes |inf|\x1|\x 61|\a|{a,}|{ 1 , "2" }|{a b}|{"a"b}|`+
		`2020-1-2|20200102|1/2/20|13/1/2020|2020-02-30|0000-01-01|Jan 2, 2020|2-january-2020 3:04 pm|Thu Jan 2 2020|2020-01-02 24:00|`+
		`2020-01-02 25:00|2020-01-02 03:04:60|2020-01-02 03:04:05.1234567|2020-01-02 +02|2020-01-02 03:04 -0530|2020-01-02T030405Z|`+
		`2020-01-02 03:04+16|2020-07-02 03:04 Europe/London|2020-01-02 03:04 Mars/Base|2020-01-02 03:04 pst|2020-01-02 x|epoch|`+
		`1.5 years|1.5 mons|1h30m|@ 1 day 2 mins ago|1-2|-1-2 3 4:05|1:2.5|1 day 1 day|P1Y2M3DT4H5M6.5S|PT0.5H|@ 3000000000 days|1 eon|`+
		`{"a":1,"a":2}|"\u0000"|"\ud83d"|"\ud83d\ude00"|[,]|01|-0.0|1 2`, "|")
	for _, to := range sampledTypes() {
		for _, text := range append(typestest.Samples(to), unusual...) {
			sql := "SELECT " + literal(to, types.NewText(text))
			v, err := types.ParseText(to, text, o.zone)
			o.compare(sql, sql, to, []value{v}, err)
			if to.Name() == "_numeric" || to == types.Numeric && err == nil && !finite(v.Numeric()) {
				continue // PostgreSQL sends an infinity with a scale that means nothing
			}
			if _, rows, _ := o.ask(sql, 1); err == nil && rows != nil && !bytes.Equal(rows[0], types.AppendBinary(nil, to, v)) {
				o.differ(sql, sql, fmt.Sprintf("%x", types.AppendBinary(nil, to, v)), fmt.Sprintf("%x", rows[0]))
			}
		}
	}
}
