package lint

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Off, so that a stale index fails the test; give it after a change in journal/bugs. It has no journal entry.
var rewrite = flag.Bool("rewrite", false, "write the index of journal/bugs anew")

const bugsDir = root + "/journal/bugs"

var (
	// bugKinds are in the order of their harm.
	bugKinds = []string{"lost data", "wrong answer", "security", "hang", "promise", "test"}
	// graveKinds are those that the README itself must list.
	graveKinds = bugKinds[:3]
	// A limit is a bug that no design can mend.
	bugStates = []string{"open", "limit", "mended", "not a bug"}
	bugHead   = regexp.MustCompile(`^# (.+)\n\n- \*\*Kind:\*\* (.+)\n- \*\*State:\*\* (.+)\n- \*\*Test:\*\* ((?:.+\n)+)- \*\*Found by:\*\* .+\n`)
)

type bug struct{ name, title, kind, state, tests string }

func readFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func readBugs(t *testing.T) (bugs []bug) {
	paths, _ := filepath.Glob(bugsDir + "/[a-z]*.md")
	for _, path := range paths {
		head := bugHead.FindStringSubmatch(readFile(t, path))
		if head == nil || !slices.Contains(bugKinds, head[2]) || !slices.Contains(bugStates, head[3]) {
			t.Errorf("%s must begin with a title, a Kind of %q, a State of %q, a Test and Found by", path, bugKinds, bugStates)
			continue
		}
		bugs = append(bugs, bug{strings.TrimSuffix(filepath.Base(path), ".md"), head[1], head[2], head[3], head[4]})
	}
	return bugs
}

// captured returns what a pattern's group matches in all the sources.
func captured(t *testing.T, pattern string) (found []string) {
	re := regexp.MustCompile(pattern)
	for _, text := range sources(t) {
		for _, match := range re.FindAllSubmatch(text, -1) {
			found = append(found, string(match[1]))
		}
	}
	return found
}

func TestBugsNameTestsThatExist(t *testing.T) {
	tests, named := captured(t, `(?m)^func (Test\w+)`), regexp.MustCompile(`\bTest\w+`)
	for _, b := range readBugs(t) {
		for _, test := range named.FindAllString(b.tests, -1) {
			if !slices.Contains(tests, test) {
				t.Errorf("the bug %s names %s, which is gone", b.name, test)
			}
		}
	}
}

// section returns what stands under a heading of the second level.
func section(page, title string) string {
	_, text, _ := strings.Cut(page, "\n## "+title+"\n")
	text, _, _ = strings.Cut(text, "\n## ")
	return text
}

// Each bug that still shows stands under its state, in the README or on the page of known issues, and not in both.
func TestOpenBugsAreMarkedAndListed(t *testing.T) {
	marked := captured(t, `knownbug\.(?:Always|Sometimes)\(t, "([^"]+)"`)
	open, limits, _ := strings.Cut(section(readFile(t, root+"/README.md"), "Known issues"), "\n### Shown to have no fix\n")
	page := readFile(t, root+"/docs/known-issues.md")
	front := map[string]string{"open": open, "limit": limits}
	others := map[string]string{"open": section(page, "Open bugs") + section(page, "Seen, with no test yet"), "limit": section(page, "Shown to have no fix")}
	for _, b := range readBugs(t) {
		if hasMark := slices.Contains(marked, b.name); hasMark != (b.state == "open" || b.state == "limit") {
			t.Errorf("the state of the bug %s is %q; a test is expected to fail for it: %v", b.name, b.state, hasMark)
		}
		file := "journal/bugs/" + b.name + ".md"
		for state := range front {
			inFront, inOthers := strings.Contains(front[state], file), strings.Contains(others[state], file)
			switch listed := inFront || inOthers; {
			case listed != (b.state == state):
				t.Errorf("the state of the bug %s is %q; the README or docs/known-issues.md lists it as %q: %v", b.name, b.state, state, listed)
			case inOthers && slices.Contains(graveKinds, b.kind):
				t.Errorf("the bug %s is of the kind %q, so it belongs in the README and not in docs/known-issues.md", b.name, b.kind)
			case inFront && inOthers:
				t.Errorf("the bug %s stands both in the README and in docs/known-issues.md", b.name)
			}
		}
		marked = slices.DeleteFunc(marked, func(name string) bool { return name == b.name })
	}
	for _, name := range marked {
		t.Errorf("a test is expected to fail for %s, which has no file in journal/bugs", name)
	}
}

func TestIndexOfBugs(t *testing.T) {
	bugs := readBugs(t)
	slices.SortStableFunc(bugs, func(a, b bug) int { return cmp.Compare(slices.Index(bugKinds, a.kind), slices.Index(bugKinds, b.kind)) })
	index := "# Bugs\n\nEach file says who found a bug, how it showed, what caused it, how it was mended, what that cost, and which test shows it.\n" +
		"`go test ./test/lint -run Index -rewrite` makes this page.\n"
	for _, state := range bugStates {
		index += fmt.Sprintf("\n## %s\n\n| kind | bug |\n| --- | --- |\n", strings.ToUpper(state[:1])+state[1:])
		for _, b := range bugs {
			if b.state == state {
				index += fmt.Sprintf("| %s | [%s](%s.md) |\n", b.kind, b.title, b.name)
			}
		}
	}
	const path = bugsDir + "/README.md"
	if *rewrite {
		if err := os.WriteFile(path, []byte(index), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if readFile(t, path) != index {
		t.Error("the index of journal/bugs is out of date; run this test with -rewrite")
	}
}
