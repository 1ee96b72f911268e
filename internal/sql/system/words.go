package system

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// wordFunctions are what the functions of pg_trgm and unaccent call.
func wordFunctions() []plan.Native {
	const workPerByte = 100
	define := func(name string, result types.Type, compute func(args arguments) types.Value, args ...types.Type) plan.Native {
		n := scalar(name, result, func(f *exec.Frame) types.Value {
			for _, arg := range f.Slots[:len(args)] {
				f.Spend(workPerByte * arg.Size())
			}
			return f.Made(compute(f.Slots))
		}, args...)
		n.Volatility, n.OfFormat11 = "immutable", true
		return n
	}
	return []plan.Native{
		define("pg_similarity", types.Float4, similarity, types.Text, types.Text),
		define("pg_unaccent", types.Text, unaccent, types.Text),
	}
}

// trigrams returns those of a text's words, each of which has two spaces before it and one after.
func trigrams(text string) map[[3]rune]bool {
	found := map[[3]rune]bool{}
	for word := range strings.FieldsFuncSeq(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
		for padded := []rune("  " + word + " "); len(padded) >= 3; padded = padded[1:] {
			found[[3]rune(padded)] = true
		}
	}
	return found
}

func similarity(args arguments) types.Value {
	a, b, shared := trigrams(args[0].Text()), trigrams(args[1].Text()), 0
	for trigram := range a {
		if b[trigram] {
			shared++
		}
	}
	return types.NewFloat(float64(float32(shared) / float32(max(1, len(a)+len(b)-shared))))
}

// unmarked has the letters of Latin-1 and Latin Extended-A that are no plain letter with a mark, and the usual punctuation.
var unmarked = strings.NewReplacer(strings.Fields(`Æ AE æ ae Ð D ð d Ø O ø o Þ TH þ th ß ss Đ D đ d Ħ H ħ h ı i Ĳ IJ ĳ ij ĸ q Ŀ L ŀ l Ł L ł l
	ŉ 'n Ŋ N ŋ n Œ OE œ oe Ŧ T ŧ t ſ s Ё Е ё е ‘ ' ’ ' “ " ” " – - — - … ... « << » >> © (C) ® (R) × * ÷ / ¡ ! ¿ ?`)...)

// unaccent knows the alphabets of Europe's Latin languages, of Vietnamese and of Russian, and the scripts that have no accents to
// remove. It refuses any other character, for which PostgreSQL may have a rule of its own.
func unaccent(args arguments) types.Value {
	var plain []byte
	for _, r := range unmarked.Replace(args[0].Text()) {
		switch base := norm.NFD.String(string(r))[0]; {
		case r < utf8.RuneSelf, r == '€', r == '£', 'А' <= r && r <= 'я', unicode.In(r, unicode.Han, unicode.Hangul, unicode.Hiragana, unicode.Katakana):
			plain = utf8.AppendRune(plain, r)
		case base < utf8.RuneSelf && unicode.IsLetter(r) && r < 0x1f00:
			plain = append(plain, base)
		default:
			fail.Unsupported("unaccent of the character %q", r)
		}
	}
	return types.NewText(string(plain))
}
