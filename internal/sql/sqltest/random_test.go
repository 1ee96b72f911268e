//go:build postgres

package sqltest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	seed       = flag.Uint64("seed", 1, "the seed of the random statements")
	statements = flag.Int("statements", 20000, "how many random statements each test runs")
	// Off, since a mutant with two mistakes may be refused for either; give it to look for wrong codes. It has no journal entry.
	sameCodes = flag.Bool("same-codes", false, "also compare the SQLSTATEs of mutants")
)

// pair is both databases, which have been sent the same statements.
type pair struct {
	*testing.T
	ours, theirs *client
	mistakes     int
	outcomes     map[string]int
	known        *knownMutants
}

func newPair(t *testing.T) *pair { return pairWith(t, tidewater(t)) }

func pairWith(t *testing.T, ours *client) *pair {
	p := &pair{T: t, ours: ours, theirs: postgres(t), outcomes: map[string]int{}}
	t.Cleanup(func() { t.Logf("statements by PostgreSQL's SQLSTATE: %v", p.outcomes) })
	return p
}

func (p *pair) run(sql string) (got, want []string) {
	got, want = withoutModifiers(p.ours.run(sql)), withoutModifiers(p.theirs.run(sql))
	p.outcomes[sqlstate(want)]++
	return got, want
}

var modifier = regexp.MustCompile(`\([\d,]+\)`)

// withoutModifiers drops what PostgreSQL knows of a computed column's type only from folding constants. It
// also drops the type that it has for each table's rows, which here are all of the type record.
func withoutModifiers(answer []string) []string {
	for i, line := range answer {
		if strings.HasPrefix(line, "(") {
			answer[i] = strings.ReplaceAll(modifier.ReplaceAllString(line, ""), " record", " user-defined")
		}
	}
	return answer
}

func (p *pair) report(sql string, got, want []string) {
	p.Errorf("%s\ngot:  %.300s %s\nwant: %.300s %s", sql, strings.Join(got, " "), p.ours.message, strings.Join(want, " "), p.theirs.message)
	if p.mistakes++; p.mistakes == 25 {
		p.FailNow()
	}
}

func (p *pair) agree(sql string) bool {
	got, want := p.run(sql)
	if !slices.Equal(got, want) {
		p.report(sql, got, want)
	}
	return slices.Equal(got, want)
}

func TestRandomStatements(t *testing.T) {
	newPair(t).agreeAtRandom(randomSchema, *statements, (*generator).read)
}

// agreeAtRandom mixes queries with writes and transactions.
func (p *pair) agreeAtRandom(schema string, count int, read func(*generator) string) {
	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}
	p.agree(schema)
	for i := range count {
		// Inside a transaction, reads must merge its own writes with the snapshot.
		switch i % 200 {
		case 100:
			p.agree("BEGIN")
		case 199:
			p.agree(pick(g, []string{"COMMIT", "COMMIT", "ROLLBACK"}))
		}
		switch {
		case i < 150 || g.oneIn(5):
		case g.oneIn(15):
			p.attempt(g.readWhileWriting())
			continue
		case g.oneIn(3):
			p.attempt(prepared(read(g)))
			continue
		default:
			p.attempt(read(g))
			continue
		}
		changed := pick(g, tables)
		if !p.attempt(g.write(changed)) || !p.agree(fmt.Sprintf("SELECT * FROM %s ORDER BY 1, 2, 3, 4", changed.name)) {
			p.Fatalf("the databases differ after statement %d", i)
		}
		if changed.key == "" && g.oneIn(10) {
			p.agree("DELETE FROM " + changed.name + " WHERE i % 3 = " + fmt.Sprint(g.IntN(3)) + " OR i IS NULL OR i < 0")
		}
	}
}

var typedLiteral = regexp.MustCompile(`('[^']*'|NULL)::(text|date|int|numeric|boolean)|[=<>] (\d+)[ )]`)

// prepared turns a query's literals into parameters, whose values the planner cannot see.
func prepared(query string) string {
	values := []string{"0"}
	query = typedLiteral.ReplaceAllStringFunc(query, func(match string) string {
		parts := typedLiteral.FindStringSubmatch(match)
		values = append(values, parts[1]+parts[3])
		if parts[3] != "" {
			return fmt.Sprintf("%c $%d::int%c", match[0], len(values), match[len(match)-1])
		}
		return fmt.Sprintf("$%d::%s", len(values), parts[2])
	})
	return fmt.Sprintf("DEALLOCATE ALL; PREPARE q (int) AS %s; EXECUTE q(%s)", query, strings.Join(values, ", "))
}

// attempt is agree that leaves an open transaction usable after an error.
func (p *pair) attempt(sql string) bool {
	if p.theirs.conn.TxStatus() == 'I' {
		return p.agree(sql)
	}
	p.agree("SAVEPOINT attempt")
	agreed := p.agree(sql)
	if p.theirs.conn.TxStatus() == 'E' || p.ours.conn.TxStatus() == 'E' {
		p.agree("ROLLBACK TO attempt")
	}
	return p.agree("RELEASE attempt") && agreed
}

// unordered matches statements, or random uuids in their answers, that may depend on the order of rows, or on more than SQL.
var unordered = regexp.MustCompile(`(?i)\b(limit|offset|fetch|distinct on|\w+_agg|now|random|gen_random_\w+|gen_salt|uuid_generate_v1\w*|pgp_sym_encrypt\w*|current_\w+|localtimestamp|clock_timestamp|explain|show|bump)\b|\$\$.*SELECT.*INTO|` +
	`[0-9a-f]{8}-[0-9a-f]{4}-4`)

var (
	positional = regexp.MustCompile(`(?i)\b(?:row_number|lag|lead|\w+st_value) ?\(.*?OVER (\w+|\(.*?\))`)
	byKey      = regexp.MustCompile(`(?i)ORDER BY (- ?)?id( DESC)? ?(\)|,|ROWS)`)
)

// tied reports whether a window function goes by the places of rows that its window may leave tied.
// Ordered by the key, it has only one right answer.
func tied(sql string) bool {
	return slices.ContainsFunc(positional.FindAllStringSubmatch(sql, -1), func(call []string) bool {
		window := call[1]
		if window[0] != '(' {
			window = regexp.MustCompile(`\b` + window + ` AS \(.*?\)`).FindString(sql)
		}
		return !byKey.MatchString(window)
	})
}

// lenient matches PostgreSQL's complaints about what Tidewater ignores, or allows.
var lenient = regexp.MustCompile(`fillfactor|unrecognized parameter|cannot run inside a transaction block|is not unique|` +
	`structure of query|invalid reference to FROM`)

// strict matches the odd statements that only Tidewater refuses, followed by its messages. Whether
// an UPDATE of many keys collides on the way depends on the order of the rows. PostgreSQL 15's
// make_interval overflows unnoticed.
var strict = regexp.MustCompile(`IF EXISTS.*type .* does not exist|DROP TABLE (\w+) ,.*table .* does not exist|DEFAULT.*value too long|` +
	`unequal number of entries|column \w+\.count does not|ALTER .* TYPE .*operator does not|time zone .* not recognized|` +
	`:= ;.*missing expression|RENAME.*is an index|^UPDATE.*SET id = .*duplicate key|` +
	`make_interval \( '-?214748364.*interval out of range`)

// TestMutants looks for clauses that are ignored, and for mistakes that are let through. Before each step
// of a script it tries mutants of the step, each followed by the next steps, and rolls them back.
// A statement with two mistakes may be refused for either, so here any error equals any other.
func TestMutants(t *testing.T) {
	known := readKnownMutants(t)
	for _, path := range scripts(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			p, steps := newPair(t), readScript(t, path)
			p.known = known
			m := newMutator(steps, *seed)
			for i, s := range steps {
				for range *statements / 1000 {
					if p.theirs.conn.TxStatus() == 'I' && !hazardous(s.sql) {
						p.try(m.mutate(s.sql), steps[i+1:min(i+3, len(steps))])
					}
				}
				if !s.unsupported() {
					p.run(s.sql)
				}
			}
		})
	}
}

func (p *pair) try(mutant string, following []step) {
	p.run("BEGIN; SET LOCAL statement_timeout = '1s'")
	defer p.run("ROLLBACK")
	var history string
	for _, s := range append([]step{{sql: mutant}}, following...) {
		if hazardous(s.sql) {
			return
		}
		history += s.sql + ";\n"
		got, want := p.run(s.sql)
		ours, theirs := sqlstate(got), sqlstate(want)
		if ours == "0A000" || ours == "57014" || theirs == "57014" || ours != "" && theirs != "" && ours != "XX000" && !*sameCodes {
			return
		}
		record := len(want) > 0 && strings.Contains(want[0], "???") // which Tidewater sends as text
		if record || lenient.MatchString(p.theirs.message) || ours != "" && ours != "XX000" && theirs == "" && strict.MatchString(s.sql+p.ours.message) {
			return
		}
		slices.Sort(got)
		slices.Sort(want)
		if ours == "" && theirs == "" && tied(history) {
			isRow := func(line string) bool { return strings.HasPrefix(line, "|") }
			got, want = slices.DeleteFunc(got, isRow), slices.DeleteFunc(want, isRow)
		}
		if ours != theirs || ours == "" && !slices.Equal(got, want) && !unordered.MatchString(history+strings.Join(want, " ")) {
			if ours == "XX000" && theirs != ours || !p.known.has(history) { // No reason excuses an internal error.
				p.report(history, got, want)
			}
			return
		}
		if ours != "" || strings.HasPrefix(mutant, "SELECT") {
			return
		}
	}
}

// hazard matches what would end the transaction that a trial runs in, or outlast it, or wait for data.
var hazard = regexp.MustCompile(`(?i)(^|;|\n)\s*(begin|start|commit|end|rollback|abort|prepare|deallocate|discard|vacuum|set|reset|copy|describe)\b`)

func hazardous(sql string) bool {
	outsideBody, _, _ := strings.Cut(sql, "$$")
	return hazard.MatchString(outsideBody)
}
