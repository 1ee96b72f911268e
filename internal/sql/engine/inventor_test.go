package engine

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
)

// inventor makes up tables, functions and statements. Its values are few, so that keys meet, and some are at the ends of their ranges.
type inventor struct {
	*rand.Rand
	tables []madeTable
	// stored is set within a definition, where no subquery may stand.
	stored bool
	// plain leaves out most of what a fused program gives up on.
	plain bool
}

type madeTable struct {
	name    string
	columns []named
	// The first keyColumns are its primary key.
	keyColumns int
}

// named is a column or a variable.
type named struct {
	name string
	*family
}

// family is some types that can be assigned to each other. In a form, @ is a value of the family, # an integer and ? a condition.
type family struct{ types, literals, forms []string }

func words(s string) []string { return strings.Split(s, ";") }

var (
	integers = &family{words("bigint;int;smallint"), words("0;1;2;-1;300;32767;2147483647;9223372036854775807;-9223372036854775807"),
		words("@ + @;@ - @;@ + @;@ * @;@ / @;@ % @;- @;abs(@);@::int;least(@, @);noisy(@);peek(@);twice(@, @);(random() * 3)::int;(SELECT n FROM log WHERE id = @)")}
	families = []*family{
		integers, integers, integers,
		{words("numeric;numeric(18,2);numeric(5,1)"), words("0.0;1.50;2.0;-0.005;1.5;99999999999999999.99;'NaN'::numeric"), words("@ + @;@ - @;@ * @;@ + #;- @;round(@, 1)")},
		{words("text;varchar(8);char(6)"), words("'a'::text;'b'::text;''::text;'a '::text;repeat('long', 200)"), words("@ || @;lower(@);#::text")},
		{words("uuid"), words("md5('1')::uuid;md5('2')::uuid;md5('3')::uuid"), words("gen_random_uuid()")},
		{words("timestamptz;timestamp(0);date"), words("date '2024-01-01';timestamptz '2024-02-02 00:00:00.5+00';now()"), words("@ + interval '1 day'")},
		{words("boolean"), words("true;false;true"), words("?")},
		{words("mood"), words("'sad'::mood;'glad'::mood;'sad'::mood"), words("greatest(@, @)")},
		{words("jsonb"), words(`'{"a": 1.50}'::jsonb;'[]'::jsonb;'{"b": "c"}'::jsonb`), words("@ || @;jsonb_build_object('n', #)")},
	}
)

func pick[T any](g *inventor, list ...T) T { return list[g.IntN(len(list))] }

func (g *inventor) oneIn(n int) bool { return g.IntN(n) == 0 }

func (g *inventor) maybe(n int, text string) string {
	if g.oneIn(n) {
		return text
	}
	return ""
}

// rarely is maybe for what a plain one leaves out.
func (g *inventor) rarely(n int, text string) string {
	if g.plain {
		return ""
	}
	return g.maybe(n, text)
}

func (g *inventor) fill(form string, f *family, scope []named, depth int) string {
	if (g.stored || g.plain) && strings.Contains(form, "SELECT") || g.plain && strings.Contains(form, "random") {
		form = "@"
	}
	var b strings.Builder
	for _, c := range form {
		switch c {
		case '@':
			b.WriteString(g.value(f, scope, depth-1))
		case '#':
			b.WriteString(g.value(integers, scope, depth-1))
		case '?':
			b.WriteString(g.condition(scope, depth-1))
		default:
			b.WriteRune(c)
		}
	}
	return "(" + b.String() + ")"
}

func (g *inventor) value(f *family, scope []named, depth int) string {
	switch {
	case depth > 0 && g.oneIn(3):
		return g.fill(pick(g, f.forms...), f, scope, depth)
	case depth > 0 && g.oneIn(12):
		return g.fill(pick(g, "CASE WHEN ? THEN @ ELSE @ END", "coalesce(@, @)"), f, scope, depth)
	case g.oneIn(25):
		return "NULL::" + f.types[0]
	}
	for _, i := range g.Perm(len(scope)) {
		if scope[i].family == f && !g.oneIn(3) {
			return scope[i].name
		}
	}
	if g.oneIn(5) {
		return "(" + pick(g, f.literals...) + ")"
	}
	return "(" + pick(g, f.literals[:2]...) + ")"
}

func (g *inventor) condition(scope []named, depth int) string {
	f := integers
	if len(scope) > 0 {
		f = pick(g, scope...).family
	}
	if depth > 0 && g.oneIn(2) {
		return g.fill(pick(g, "? AND ?", "? OR ?", "NOT ?", "? OR ? OR ?", "? AND ? AND ?"), f, scope, depth)
	}
	return g.fill(pick(g, "@ = @", "@ <> @", "@ < @", "@ <= @", "@ > @", "@ >= @", "@ IS NULL", "@ IS NOT NULL", "@ IN (@, @)", "@ BETWEEN @ AND @"), f, scope, depth)
}

func (g *inventor) table(name string) (sql string) {
	t := madeTable{name: name, keyColumns: pick(g, 1, 1, 1, 2, 2, 0)}
	g.stored = true
	defer func() { g.stored = false }()
	var parts []string
	for i := range 3 + g.IntN(9) {
		c := named{fmt.Sprint(name, "c", i), pick(g, families...)}
		t.columns = append(t.columns, c)
		parts = append(parts, c.name+" "+pick(g, c.types...)+g.maybe(8, " NOT NULL")+g.maybe(3, " DEFAULT "+g.value(c.family, nil, 1)))
		if c.family == integers && g.oneIn(6) && !g.plain {
			parts[i] += " REFERENCES log" + g.maybe(2, " ON DELETE CASCADE")
		}
	}
	if t.keyColumns > 0 {
		parts = append(parts, "PRIMARY KEY ("+namesOf(t.columns[:t.keyColumns])+")")
	}
	if g.oneIn(2) {
		parts = append(parts, "CHECK ("+g.condition(t.columns, 1)+" OR "+g.condition(t.columns, 2)+")")
	}
	sql = fmt.Sprintf("CREATE TABLE %s (%s%s%s);\n", name, strings.Join(parts, ", "), g.rarely(4, ", serial bigserial"),
		g.rarely(6, ", made boolean GENERATED ALWAYS AS ("+t.columns[2].name+" IS NULL) STORED"))
	for range g.IntN(3) {
		sql += fmt.Sprintf("CREATE INDEX ON %s (%s DESC, %s)%s;\n", name, pick(g, t.columns...).name, pick(g, t.columns...).name,
			g.rarely(3, " WHERE "+pick(g, t.columns...).name+" IS NOT NULL"))
	}
	if t.keyColumns == 0 || g.oneIn(3) {
		sql += fmt.Sprintf("CREATE UNIQUE INDEX ON %s (%s%s);\n", name, t.columns[2].name, g.maybe(2, " DESC"))
	}
	if g.oneIn(3) && !g.plain {
		var row []named
		for _, c := range t.columns {
			row = append(row, named{"NEW." + c.name, c.family}, named{"OLD." + c.name, c.family})
		}
		sql += fmt.Sprintf(`CREATE FUNCTION on_%[1]s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%% %%', OLD, NEW;
			%s := %s; IF %s THEN RETURN %s; END IF; RETURN NEW; END $$;
			CREATE TRIGGER g %s INSERT OR UPDATE%s OR DELETE ON %[1]s FOR EACH ROW EXECUTE FUNCTION on_%[1]s();`,
			name, row[4].name, g.value(row[4].family, row, 2), g.condition(row, 1), pick(g, "NULL", "OLD", "NEW"), pick(g, "BEFORE", "AFTER"),
			g.maybe(2, " OF "+pick(g, t.columns...).name))
	}
	g.tables = append(g.tables, t)
	return sql
}

func namesOf(list []named) string { return joined(list, ", ", func(n named) string { return n.name }) }

func joined(list []named, separator string, text func(named) string) string {
	var parts []string
	for _, n := range list {
		parts = append(parts, text(n))
	}
	return strings.Join(parts, separator)
}

// byKey returns a condition on a table's primary key, or on the column that may have a unique index.
func (g *inventor) byKey(t madeTable, scope []named) string {
	key := t.columns[:t.keyColumns]
	if len(key) == 0 || g.oneIn(6) {
		key = t.columns[2:3]
	}
	return joined(key, " AND ", func(c named) string { return c.name + " = " + g.value(c.family, scope, g.IntN(2)) })
}

// statement returns SQL that gives some columns.
func (g *inventor) statement(variables []named, insert bool) (sql string, gives []named) {
	t := pick(g, g.tables...)
	scope := append(variables[:len(variables):len(variables)], t.columns...)
	gives = []named{pick(g, t.columns...), pick(g, t.columns...)}
	list := func(scope []named) string {
		return joined(gives, ", ", func(c named) string { return g.value(c.family, scope, 1) })
	}
	where, first := " WHERE "+g.byKey(t, variables)+g.maybe(4, " AND "+g.condition(scope, 2)), g.IntN(len(t.columns))
	set := func(scope []named) string {
		return " SET " + joined(t.columns[first:min(first+1+g.IntN(3), len(t.columns))], ", ", func(c named) string { return c.name + " = " + g.value(c.family, scope, 2) })
	}
	switch n, other := g.IntN(12), pick(g, g.tables...); {
	case insert || n < 2:
		row := func() string {
			return joined(t.columns, ", ", func(c named) string { return g.value(c.family, variables, g.IntN(4)/3) })
		}
		values := row() + g.rarely(6, "), ("+row())
		conflict := g.rarely(2, " ON CONFLICT DO NOTHING")
		if t.keyColumns > 0 && g.oneIn(3) && !g.plain {
			conflict = " ON CONFLICT (" + namesOf(t.columns[:t.keyColumns]) + ") DO UPDATE" + set(variables)
		}
		return "INSERT INTO " + t.name + " VALUES (" + values + ")" + conflict + " RETURNING " + list(scope), gives
	case n < 8:
		return "UPDATE " + t.name + set(scope) + where + " RETURNING " + list(scope), gives
	case n == 8 && g.oneIn(2):
		return "DELETE FROM " + t.name + where + " RETURNING " + list(scope), gives
	case n == 10 && t.keyColumns == 2:
		where = " WHERE " + t.columns[0].name + " = " + g.value(t.columns[0].family, variables, 0)
	case n == 9 && other.name != t.name:
		return "SELECT " + list(append(scope, other.columns...)) + " FROM " + t.name + g.maybe(2, " LEFT") + " JOIN " + other.name + " ON " + g.byKey(other, scope) + where, gives
	}
	return "SELECT " + list(scope) + " FROM " + t.name + where + pick(g, "", "", " LIMIT 1", " LIMIT "+g.value(integers, variables, 0)+" OFFSET "+g.value(integers, variables, 0), " FOR UPDATE", " FOR KEY SHARE", " FOR UPDATE NOWAIT"), gives
}

// variables has one of each family, and more of integers. The first three are a function's parameters.
var variables = func() (list []named) {
	for i, f := range families {
		list = append(list, named{fmt.Sprint("v", i), f})
	}
	return list
}()

func (g *inventor) variableFor(c named) string {
	for {
		if v := pick(g, variables...); v.family == c.family {
			return v.name
		}
	}
}

func (g *inventor) body(depth int) (text string) {
	for range 1 + g.IntN(2+depth) {
		n := g.IntN(7 + 2*depth)
		if g.plain && n > 8 {
			n = 7
		}
		switch n {
		case 0, 1, 2:
			sql, gives := g.statement(variables, false)
			text += sql + " INTO" + g.maybe(12, " STRICT") + " " + cmp.Or(g.rarely(3, "r"), joined(gives, ", ", g.variableFor))
		case 3, 4:
			v := pick(g, variables...)
			text += v.name + " := " + g.value(v.family, variables, 4)
		case 5:
			sql, _ := g.statement(variables, true)
			sql, _, _ = strings.Cut(sql, " RETURNING")
			if g.plain {
				text += sql + "; v7 := FOUND"
				break
			}
			text += pick(g, "", "", sql+"; ", "PERFORM FROM few(v0) k WHERE noisy(k) > 0; ")
			text += "GET DIAGNOSTICS v2 = ROW_COUNT; RAISE NOTICE '% %', FOUND, v2"
		case 6:
			text += "UPDATE log SET n = n + " + g.value(integers, variables, 1) + " WHERE id = v0; IF FOUND AND " + g.condition(variables, 2) + " THEN RETURN v1; END IF"
		case 7, 8:
			text += "IF " + g.condition(variables, 3) + " THEN " + g.body(depth-1) + g.maybe(2, "ELSIF NOT FOUND THEN "+g.body(depth-1)) + g.maybe(2, "ELSE "+g.body(depth-1)) + "END IF"
		case 9:
			text += "DECLARE v1 int; BEGIN " + g.body(depth-1) + "EXCEPTION WHEN OTHERS THEN RAISE NOTICE '%', SQLERRM; " + g.body(0) + "END"
		default:
			text += "FOR v0 IN 0 .. 2 LOOP DECLARE v2 int; BEGIN " + g.body(depth-1) + pick(g, "EXIT", "CONTINUE") + " WHEN " + g.condition(variables, 1) + "; " + g.body(0) + "END; END LOOP"
		}
		text += ";\n"
	}
	return text
}

const madeFunctions = 6

func (g *inventor) schema() string {
	noisy, peek := "LANGUAGE sql AS 'UPDATE log SET n = n + 1 WHERE id = x; SELECT x'", "SECURITY DEFINER LANGUAGE sql AS 'SELECT n FROM log WHERE id = x'"
	if g.plain && g.oneIn(2) {
		peek = strings.TrimPrefix(peek, "SECURITY DEFINER ")
	} else if g.plain {
		noisy = "LANGUAGE plpgsql AS 'BEGIN UPDATE log SET n = n + 1 WHERE id = x; RETURN x; END'"
		peek = "LANGUAGE plpgsql AS 'DECLARE y bigint; BEGIN SELECT n INTO y FROM log WHERE id = x; RETURN y; END'"
	}
	sql := `CREATE TYPE mood AS ENUM ('sad', 'glad');
		CREATE TABLE log (id bigint PRIMARY KEY, n bigint); INSERT INTO log VALUES (0, 0), (1, 0), (2, 0);
		CREATE FUNCTION noisy(x bigint) RETURNS bigint ` + noisy + `;
		CREATE FUNCTION peek(x bigint) RETURNS bigint STABLE ` + peek + `;
		CREATE FUNCTION twice(x bigint, y bigint, OUT z bigint) STRICT LANGUAGE plpgsql AS
			'BEGIN z := noisy(x); IF y > 1 THEN RETURN; END IF; z := peek(y) + noisy(y); END';
		CREATE FUNCTION few(x bigint) RETURNS SETOF bigint STRICT LANGUAGE plpgsql AS
			'BEGIN IF x = 0 THEN RETURN; END IF; RETURN NEXT noisy(x); RETURN QUERY SELECT id FROM log WHERE id < x; END';` +
		g.table("t0") + g.table("t1")
	for i := range madeFunctions {
		declared := joined(variables[3:], "", func(v named) string { return v.name + " " + v.types[0] + " := " + g.value(v.family, nil, 0) + "; " })
		sql += fmt.Sprintf("CREATE FUNCTION f%d(v0 bigint, v1 int, v2 bigint) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; %s BEGIN\n%s RETURN concat_ws(',', FOUND, %s); END $$;\n",
			i, declared, g.body(2), namesOf(variables))
	}
	return sql
}

func (g *inventor) request(insert bool) string {
	if insert || g.oneIn(2) {
		sql, _ := g.statement(nil, insert)
		return sql
	}
	if g.oneIn(20) {
		return "SELECT k, n FROM few(" + g.value(integers, nil, 1) + ") k" + pick(g, " JOIN", " LEFT JOIN") + " log ON id = k" + g.maybe(2, " WHERE noisy(k) <> 1")
	}
	return fmt.Sprintf("SELECT %sf%d(%s, %d, %s)", g.maybe(2, "* FROM "), g.IntN(madeFunctions), g.value(integers, nil, 0), g.IntN(3), g.value(integers, nil, 0))
}
