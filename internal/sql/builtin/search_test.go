package builtin

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

func TestSearchesAgreeWithPackageStrings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	words := []string{"a", "b", strings.Repeat("a", 40), strings.Repeat("ab", 20)}
	draw := func(most int) (text string) {
		for range 1 + random.IntN(most) {
			text += words[random.IntN(len(words))]
		}
		return text
	}
	for range 5000 {
		s, part := draw(60), draw(6)
		replaced := fail.Must(replace(nil, []value{types.NewText(s), types.NewText(part), types.NewText("-")})).Text()
		if indexOf(s, part) != strings.Index(s, part) || replaced != strings.ReplaceAll(s, part, "-") || !slices.Equal(fail.Must(split(s, part)), strings.Split(s, part)) {
			t.Fatalf("they differ for %q in %q", part, s)
		}
	}
}

// The Thue-Morse word has the rolling hash of a run of b. Each of these calls would take strings.Index half an hour.
func TestSearchForALongPartEnds(t *testing.T) {
	word := "c"
	for len(word) < 256 {
		word += strings.NewReplacer("a", "c", "c", "a").Replace(word)
	}
	run := strings.Repeat("b", 16<<20)
	args := []value{types.NewText(run), types.NewText(run[len(run)/2:] + word), types.NewText("")}
	if indexOf(run, args[1].Text()) >= 0 || fail.Must(replace(nil, args)).Text() != run || len(fail.Must(split(run, args[1].Text()))) != 1 {
		t.Error("a part was found that is not there")
	}
}
