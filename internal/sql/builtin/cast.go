package builtin

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// Context says how freely a value may be cast. Each allows all that those before it do.
type Context uint8

// The contexts. PLAssignment is Assignment that falls back on the text form, as PL/pgSQL does.
const (
	Implicit Context = iota
	Assignment
	PLAssignment
	Explicit
)

// Conversion is a resolved cast.
type Conversion struct {
	// Convert is nil if values need no change. It must not be given NULL.
	Convert    Unary
	Volatility Volatility
}

// Cast resolves a cast, to's modifier included. Unknown casts to anything. If ok is false the caller
// reports 42846 for an explicit cast, and 42804 otherwise.
func Cast(from, to types.Type, context Context) (c Conversion, ok bool) {
	if from == types.Unknown && to.Is(types.Interval) {
		// The modifier says what a bare number means, as in interval '3' day.
		return viaText(from, to), true
	}
	if c, ok = castBase(from.Base(), to.Base(), context); !ok || to.Mod == 0 || from == to {
		return c, ok
	}
	c.Convert = then(c.Convert, func(_ Env, v value) (value, error) { return types.Conform(to, v, context == Explicit) })
	return c, true
}

func castsImplicitly(from, to typ) bool {
	if to == types.Regclass && (from.Is(types.Text) || from.Is(types.Varchar)) {
		return true // The planner makes that cast, which needs the catalog.
	}
	_, ok := castBase(from.Base(), to.Base(), Implicit)
	return ok
}

func castBase(from, to typ, context Context) (Conversion, bool) {
	if from == to {
		return Conversion{}, true
	}
	if known, ok := casts[[2]typ{from, to}]; ok && known.context <= context {
		return known.Conversion, true
	}
	if from.IsArray() && to.IsArray() {
		c, ok := castBase(from.Elem(), to.Elem(), context)
		if convert := c.Convert; convert != nil {
			c.Convert = func(env Env, array value) (value, error) {
				return types.MapArray(array, func(elem value) (value, error) { return convert(env, elem) })
			}
		}
		return c, ok
	}
	return viaText(from, to), from == types.Unknown || context == PLAssignment ||
		to.Category() == 'S' && context >= Assignment || from.Category() == 'S' && context == Explicit
}

func viaText(from, to typ) Conversion {
	c := Conversion{Volatility: max(textVolatility(from), textVolatility(to))}
	c.Convert = func(env Env, v value) (value, error) {
		zone := zoneOf(env)
		return zonesOf(env).ParseText(to, types.Format(from, v, zone), zone)
	}
	return c
}

// textVolatility says whether a type's text form depends on the time zone.
func textVolatility(t typ) Volatility {
	if t.Is(types.Timestamptz) || t.Elem().Is(types.Timestamptz) || t == types.Record {
		return Stable
	}
	return Immutable
}

func zoneOf(env Env) *time.Location {
	if env == nil {
		return nil
	}
	return env.Zone()
}

// then chains two conversions, of which either may be nil.
func then(first, second unaryCode) unaryCode {
	if first == nil {
		return second
	}
	if second == nil {
		return first
	}
	return func(env Env, v value) (value, error) {
		v, err := first(env, v)
		if err != nil || v.IsNull() {
			return null, err
		}
		return second(env, v)
	}
}

type knownCast struct {
	Conversion
	context Context
}

// casts is PostgreSQL's pg_cast, for Tidewater's types.
var casts = map[[2]typ]knownCast{}

func addCast(from, to typ, context Context, volatility Volatility, code any) {
	var f Func
	f.setCode(code)
	casts[[2]typ{from, to}] = knownCast{Conversion{f.Unary, volatility}, context}
}

func init() {
	addNumberCasts()
	addStringCasts()
	addDatetimeCasts()

	addCast(types.Int4, types.Bool, Explicit, Immutable, func(v value) value { return types.NewBool(v.Int() != 0) })
	addCast(types.Bool, types.Int4, Explicit, Immutable, func(v value) value { return types.NewInt(v.Int()) })
	addCast(types.JSON, types.JSONB, Assignment, Immutable, unaryCode(viaText(types.JSON, types.JSONB).Convert))
	addCast(types.JSONB, types.JSON, Assignment, Immutable, unaryCode(viaText(types.JSONB, types.JSON).Convert))
	addCast(types.JSONB, types.Bool, Explicit, Immutable, scalarOf(types.JSONBoolean, types.Bool))

	for _, t := range append([]typ{types.OID}, types.Aliases...) {
		wrap := func(v value) value { return types.NewInt(int64(uint32(v.Int()))) }
		addCast(types.Int2, t, Implicit, Immutable, wrap)
		addCast(types.Int4, t, Implicit, Immutable, wrap)
		addCast(types.Int8, t, Implicit, Immutable, narrowInt(t))
		addCast(t, types.Int4, Assignment, Immutable, func(v value) value { return types.NewInt(int64(int32(v.Int()))) })
		addCast(t, types.Int8, Assignment, Immutable, nil)
		addCast(t, types.OID, Implicit, Immutable, nil)
		addCast(types.OID, t, Implicit, Immutable, nil)
	}
	addCast(types.Regproc, types.Regprocedure, Implicit, Immutable, nil)
	addCast(types.Regprocedure, types.Regproc, Implicit, Immutable, nil)
	addCast(types.NodeTree, types.Text, Implicit, Immutable, nil)
}

func addNumberCasts() {
	// A cast up this list is implicit, and one down it is for assignments.
	numbers := []typ{types.Int2, types.Int4, types.Int8, types.Numeric, types.Float4, types.Float8}
	for i, from := range numbers {
		for j, to := range numbers {
			if i < j {
				addCast(from, to, Implicit, Immutable, numberCast(from, to))
			} else if i > j {
				addCast(from, to, Assignment, Immutable, numberCast(from, to))
			}
		}
		code := scalarOf(types.JSONNumber, from)
		if from != types.Numeric {
			code = then(code, numberCast(types.Numeric, from))
		}
		addCast(types.JSONB, from, Explicit, Immutable, code)
	}
	for _, widening := range [][2]typ{{types.Int2, types.Int4}, {types.Int2, types.Int8}, {types.Int4, types.Int8}, {types.Float4, types.Float8}} {
		addCast(widening[0], widening[1], Implicit, Immutable, nil)
	}
}

func numberCast(from, to typ) unaryCode {
	switch {
	case from.IsInteger() && to.IsInteger():
		return narrowInt(to)
	case from.IsInteger() && to == types.Numeric:
		return func(_ Env, v value) (value, error) { return numericOf(v.Int()), nil }
	case from.IsInteger() && to == types.Float4:
		return func(_ Env, v value) (value, error) { return types.NewFloat(float64(float32(v.Int()))), nil }
	case from.IsInteger():
		return func(_ Env, v value) (value, error) { return types.NewFloat(float64(v.Int())), nil }
	case from == types.Numeric && to.IsInteger():
		return then(func(_ Env, v value) (value, error) { return numericToInt(v.Numeric(), to) }, narrowInt(to))
	case from == types.Numeric:
		return viaText(from, to).Convert
	case to.IsInteger():
		return then(func(_ Env, v value) (value, error) {
			if f := math.RoundToEven(v.Float()); f >= math.MinInt64 && f < -math.MinInt64 {
				return types.NewInt(int64(f)), nil
			}
			return null, outOfRange(to)
		}, narrowInt(to))
	case to == types.Numeric:
		digits := map[typ]int{types.Float4: 6, types.Float8: 15}[from]
		return func(_ Env, v value) (value, error) {
			return types.ParseText(to, strconv.FormatFloat(v.Float(), 'g', digits, 64), nil)
		}
	}
	return func(_ Env, v value) (value, error) {
		return checkFloat(to, v.Float(), math.IsInf(v.Float(), 0), v.Float() == 0)
	}
}

func narrowInt(to typ) unaryCode {
	least, greatest := to.IntRange()
	return func(_ Env, v value) (value, error) {
		if v.Int() < least || v.Int() > greatest {
			return null, outOfRange(to)
		}
		return v, nil
	}
}

func numericToInt(d *apd.Decimal, to typ) (value, error) {
	if d.Form != apd.Finite {
		return null, pgerr.New(pgerr.NotSupported, "cannot convert %s to %s", d, to)
	}
	n, err := types.Rescale(d, 0, apd.RoundHalfUp).Int64()
	if err != nil {
		return null, outOfRange(to)
	}
	return types.NewInt(n), nil
}

func scalarOf(shape types.Shape, to typ) unaryCode {
	return func(_ Env, v value) (value, error) {
		if v.JSON().Shape != shape {
			return null, pgerr.New(codeBadParameter, "cannot cast jsonb %s to type %s", v.JSON().Shape, to)
		}
		return v.JSON().Scalar, nil
	}
}

func unpad(v value) value { return types.NewText(strings.TrimRight(v.Text(), " ")) }

func addStringCasts() {
	text, varchar, bpchar, name, char := types.Text, types.Varchar, types.BPChar, types.Name, types.QChar
	pad := func(v value) value { return types.NewPadded(v.Text()) }
	for _, t := range []typ{text, varchar} {
		addCast(t, bpchar, Implicit, Immutable, pad)
		addCast(t, name, Implicit, Immutable, unaryCode(viaText(t, name).Convert))
		addCast(bpchar, t, Implicit, Immutable, unpad)
		addCast(types.Bool, t, Assignment, Immutable, func(v value) value { return types.NewText(strconv.FormatBool(v.Bool())) })
	}
	addCast(types.Bool, bpchar, Assignment, Immutable, func(v value) value { return types.NewPadded(strconv.FormatBool(v.Bool())) })
	addCast(bpchar, name, Implicit, Immutable, then(casts[[2]typ{bpchar, text}].Convert, viaText(text, name).Convert))
	addCast(text, varchar, Implicit, Immutable, nil)
	for _, t := range []typ{varchar, name, char} {
		addCast(t, text, Implicit, Immutable, nil)
	}
	for _, t := range []typ{text, varchar, bpchar} {
		addCast(t, char, Assignment, Immutable, unaryCode(viaText(t, char).Convert))
	}
}

func addDatetimeCasts() {
	date, local, instant := types.Date, types.Timestamp, types.Timestamptz
	addCast(date, local, Implicit, Immutable, startOfDate)
	addCast(date, instant, Implicit, Stable, then(startOfDate, toInstant))
	addCast(local, instant, Implicit, Stable, toInstant)
	addCast(local, date, Assignment, Immutable, dateOf)
	addCast(instant, local, Assignment, Stable, toLocal)
	addCast(instant, date, Assignment, Stable, then(toLocal, dateOf))
}

func startOfDate(_ Env, v value) (value, error) {
	if !v.Finite() {
		return types.NewTimestamp(v.Int()), nil
	}
	return types.TimestampAt(v.Int(), 0)
}

func dateOf(_ Env, v value) (value, error) {
	if !v.Finite() {
		return types.NewDate(v.Int()), nil
	}
	days, _ := types.SplitDays(v.Int())
	return types.NewDate(days), nil
}

func toInstant(env Env, v value) (value, error) { return shift(types.FromLocal, v, env.Zone()) }
func toLocal(env Env, v value) (value, error)   { return shift(types.ToLocal, v, env.Zone()) }

// shift moves a timestamp between a zone's clocks and UTC.
func shift(direction func(int64, *time.Location) int64, v value, zone *time.Location) (value, error) {
	if !v.Finite() {
		return v, nil
	}
	return types.MakeTimestamp(direction(v.Int(), zone))
}
