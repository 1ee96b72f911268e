package main

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// All of the simulator's scripts take a quarter of an hour of one core. So those whose words are most like a bug's go first.
// That changes only how soon a verdict comes.

const likelyCount = 30

var (
	testWithComment = regexp.MustCompile(`(?m)^(?://.*\n)*func (Test\w+)\(t `)
	word            = regexp.MustCompile(`[A-Za-z][a-z]{2,}|R\d+`)
)

func stemsOf(text string) (stems []string) {
	for _, w := range word.FindAllString(text, -1) {
		stems = append(stems, strings.ToLower(w[:min(len(w), 4)]))
	}
	slices.Sort(stems)
	return slices.Compact(stems)
}

var scriptsByStem = sync.OnceValue(func() map[string][]string {
	scripts := map[string][]string{}
	files, _ := filepath.Glob(filepath.Join(simPackage, "*_test.go"))
	for _, file := range files {
		text, _ := os.ReadFile(file) // The build reports a file that cannot be read.
		for _, m := range testWithComment.FindAllStringSubmatch(string(text), -1) {
			for _, stem := range slices.Concat(stemsOf(m[1]), stemsOf(filepath.Base(file)+" "+m[0])) { // A name's words count twice.
				scripts[stem] = append(scripts[stem], m[1])
			}
		}
	}
	return scripts
})

// likelyScripts returns a pattern for their names. A rare word counts for more.
func (b bug) likelyScripts() string {
	likeness := map[string]float64{}
	for _, stem := range stemsOf(b.name + " " + b.edits[0].file) {
		scripts := scriptsByStem()[stem]
		for _, name := range scripts {
			likeness[name] += 1 / float64(len(scripts)+likelyCount)
		}
	}
	names := slices.SortedFunc(maps.Keys(likeness), func(a, b string) int {
		return cmp.Or(cmp.Compare(likeness[b], likeness[a]), cmp.Compare(a, b))
	})
	return "(" + strings.Join(names[:min(len(names), likelyCount)], "|") + ")"
}
