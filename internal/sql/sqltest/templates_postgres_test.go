//go:build postgres

package sqltest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestRandomTemplatesOfDates(t *testing.T) {
	p, g := newPair(t), &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}
	numbers := []string{"0", "1", "2", "7", "02", "07", "11", "12", "29", "31", "53", "70", "366", "520", "1999", "2024", "-3", "+4", "x"}
	words := map[string][]string{"Mon": {"feb", "DEC"}, "MONTH": {"May", "june", "Jun"}, "Dy": {"Sun", "tue"}, "day": {"Monday"}, "AM": {"am", "PM"}, "b.c.": {"B.C.", "a.d."}, "FX": {""}}
	patterns := strings.Fields("YYYY YYYY YYYY YYY YY Y MM MM FMMM DD DD DDth DDD D W WW Q J HH HH24 MI SS SSSS MS US FF1 FF3 TZH TZM Mon MONTH Dy day AM b.c. FX")
	gaps := []string{"", "", " ", " ", "-", "-", "  ", "/ ", "x", "é"}
	for range *statements / 4 {
		choices := patterns
		if g.oneIn(8) {
			choices = strings.Fields("IYYY IYYY IY IW IW ID Dy")
		}
		var text, template string
		for range 1 + g.IntN(4) {
			pattern, gap := pick(g, choices), pick(g, gaps)
			field := pick(g, numbers)
			if words[pattern] != nil {
				field = pick(g, words[pattern])
			}
			text += field + gap
			template += pattern + pick(g, []string{gap, gap, gap, `"` + gap + `"`, pick(g, gaps)})
		}
		p.agree(fmt.Sprintf("SELECT %s('%s', '%s')", pick(g, []string{"to_date", "to_timestamp"}), text, template))
	}
}

func TestRandomTemplatesOfNumbers(t *testing.T) {
	p, g := newPair(t), &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}
	some := func(most int, parts ...string) (text string) {
		for range g.IntN(most + 1) {
			text += pick(g, parts)
		}
		return text
	}
	for range *statements / 4 {
		text := some(9, "0", "1", "2", "3", "4", "5", ",", ".", " ", "-", "+", "<", "$", "€")
		digits := some(1, "L", " ") + some(5, "9", "9", "9", "0", ",", "G", " ") + some(1, ".", "D") + some(3, "9", "0")
		template := some(1, "FM") + pick(g, []string{some(1, "S", "MI", "SG") + digits, digits + some(1, "S", "MI", "PL", "PR", "L")})
		p.agree(fmt.Sprintf("SELECT to_number('%s', '%s')", text, template))
		p.agree(fmt.Sprintf("SELECT to_char(%s, '%s9%s%sMI')", pick(g, []string{"0", "-0.04", "0.5", "-7", "12.345", "-1234.5"}), some(1, "FM"), some(3, "9", "0", ",9"), some(1, ".9", ".00", ".09")))
	}
}
