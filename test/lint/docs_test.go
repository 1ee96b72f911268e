package lint

import (
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codeBlock = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpan  = regexp.MustCompile("`[^`\n]*`")
	link      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInSlug = regexp.MustCompile(`[^\p{L}\p{N}_ -]`)
)

// anchors returns a page's headings as GitHub spells them in links.
func anchors(page []byte) (slugs []string) {
	for _, found := range heading.FindAllSubmatch(codeBlock.ReplaceAll(page, nil), -1) {
		title := strings.ToLower(string(link.ReplaceAll(found[1], nil)))
		slugs = append(slugs, strings.ReplaceAll(notInSlug.ReplaceAllString(title, ""), " ", "-"))
	}
	return slugs
}

func TestLinksResolve(t *testing.T) {
	pages := files(t, ".md")
	for from, text := range pages {
		for _, found := range link.FindAllSubmatch(codeSpan.ReplaceAll(codeBlock.ReplaceAll(text, nil), nil), -1) {
			target := string(found[1])
			if strings.Contains(target, "://") {
				continue
			}
			file, anchor, _ := strings.Cut(target, "#")
			to := from
			if file != "" {
				to = path.Join(path.Dir(from), file)
			}
			if _, err := os.Stat(path.Join(root, to)); err != nil || strings.HasPrefix(to, "..") {
				t.Errorf("%s links to %s, which is not in the repository", from, target)
			} else if anchor != "" && !slices.Contains(anchors(pages[to]), anchor) {
				t.Errorf("%s links to %s, which has no such heading", from, target)
			}
		}
	}
}

func TestManualNamesTestsThatExist(t *testing.T) {
	tests, named := captured(t, `(?m)^func (Test\w+)`), regexp.MustCompile("`(Test\\w+)`")
	for page, text := range files(t, ".md") {
		if !strings.HasPrefix(page, "docs/") {
			continue
		}
		for _, found := range named.FindAllSubmatch(text, -1) {
			if !slices.Contains(tests, string(found[1])) {
				t.Errorf("%s names %s, which is gone", page, found[1])
			}
		}
	}
}

func TestReadmeListsEveryPage(t *testing.T) {
	pages := files(t, ".md")
	for page := range pages {
		if strings.HasPrefix(page, "docs/") && !strings.Contains(section(string(pages["README.md"]), "Documents"), "("+page+")") {
			t.Errorf("the README's table of documents does not list %s", page)
		}
	}
}

func TestJournalListsEveryEntry(t *testing.T) {
	pages := files(t, ".md")
	for page := range pages {
		entry, inJournal := strings.CutPrefix(page, "journal/")
		if inJournal && entry != "README.md" && !strings.Contains(entry, "/") && !strings.Contains(string(pages["journal/README.md"]), "("+entry+")") {
			t.Errorf("journal/README.md does not list %s", entry)
		}
	}
}

// The front pages tell the present. What was measured at which commit belongs in journal/.
func TestFrontPagesNameNoCommit(t *testing.T) {
	word := regexp.MustCompile(`\b[0-9a-f]{7,8}\b`)
	for _, page := range []string{"README.md", "bench/README.md"} {
		for _, found := range word.FindAllString(readFile(t, path.Join(root, page)), -1) {
			if strings.ContainsAny(found, "abcdef") && strings.ContainsAny(found, "0123456789") {
				t.Errorf("%s names the commit %s", page, found)
			}
		}
	}
}
