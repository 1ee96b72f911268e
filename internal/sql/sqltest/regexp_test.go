//go:build postgres

package sqltest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestRandomRegularExpressions(t *testing.T) {
	p, g := newPair(t), &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}
	for range *statements / 10 {
		var text strings.Builder
		for range g.IntN(8) {
			text.WriteString(pick(g, []string{"a", "a", "b", "b", "é"}))
		}
		p.agree(fmt.Sprintf(`SELECT regexp_match(s, p), regexp_replace(s, p, '<\1,\2>', 'g'), regexp_split_to_array(s, p) FROM (VALUES ('%s', '%s')) v (s, p)`,
			text.String(), g.pattern(2)))
	}
}

func (g *generator) pattern(depth int) (pattern string) {
	for range 1 + g.IntN(3) {
		atom := pick(g, []string{"a", "b", "é", ".", "[ab]"})
		if depth > 0 && g.oneIn(2) {
			atom = pick(g, []string{"(", "(", "(", "(?:"}) + g.pattern(depth-1) + ")"
		}
		pattern += atom + pick(g, []string{"", "", "", "", "*", "+", "?", "{0,2}", "{2}"})
	}
	if g.oneIn(3) {
		pattern += "|" + g.pattern(depth)
	}
	return pattern
}

// The letters of later versions of Unicode are left out, since the two sides may have different ones.
func TestClassesOfRegularExpressions(t *testing.T) {
	p := newPair(t)
	for _, class := range strings.Fields("alpha alnum word upper lower space blank cntrl print graph punct digit xdigit ascii") {
		p.agree(fmt.Sprintf(`SELECT string_agg(to_hex(c), ' ' ORDER BY c) FILTER (WHERE chr(c) ~ '[[:%s:]]' <> (chr(c - 1) ~ '[[:%[1]s:]]'))
			FROM generate_series(2, 12543) c WHERE c < 768 OR c BETWEEN 896 AND 1535 OR c BETWEEN 8192 AND 8303 OR c >= 12288`, class))
	}
}

func TestRandomWordBoundaries(t *testing.T) {
	p, g := newPair(t), &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}
	for range *statements / 4 {
		var text, pattern string
		for range g.IntN(8) {
			text += pick(g, []string{"a", "a", "b", "é", " ", " "})
		}
		for _, r := range g.pattern(1) {
			if strings.ContainsRune("é.[|)", r) && g.oneIn(3) {
				pattern += pick(g, []string{`\y`, `\Y`, `\m`, `\M`})
			}
			pattern += string(r)
		}
		p.agree(fmt.Sprintf(`SELECT s ~ p, regexp_match(s, p), regexp_replace(s, p, '<\1,\2>', 'g'), regexp_split_to_array(s, p) FROM (VALUES ('%s', '%s')) v (s, p)`, text, pattern))
	}
}
