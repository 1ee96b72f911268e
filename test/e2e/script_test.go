package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/harness/lab"
)

// testScripts plays each script in testdata at both isolation levels.
//
// A script is paragraphs. Each names a site, gives a simple query for that site's connection, and after
// "----" what must come back. Where the levels differ, "---- serializable" and "---- repeatable read"
// each give theirs. The table cards begins with the cards 7 and 8, which hold 500 each.
func testScripts(t *testing.T, l *lab.Lab) {
	paths, err := filepath.Glob("testdata/*.script")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scripts, with %v", len(paths), err)
	}
	// Each play has a table of its own, and its own names that begin with cards. So the schema changes
	// that some make must not disturb the others.
	var setUp []string
	plays := map[string]func(*testing.T){}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		check(t, err)
		for _, level := range []string{"serializable", "repeatable read"} {
			table := fmt.Sprint("cards_", len(plays))
			setUp = append(setUp,
				"CREATE TABLE "+table+" (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))",
				"INSERT INTO "+table+" VALUES (7, 500), (8, 500)")
			plays[filepath.Base(path)+"/"+level] = func(t *testing.T) {
				play(t, l, strings.ReplaceAll(string(text), " cards", " "+table), level)
			}
		}
	}
	connect(t, l, "central").must("%s", strings.Join(setUp, ";"))
	var wg sync.WaitGroup
	for name, play := range plays {
		wg.Go(func() { t.Run(name, play) })
	}
	wg.Wait()
}

func play(t *testing.T, l *lab.Lab, script, level string) {
	clients := map[string]client{}
	for _, site := range lab.Sites {
		clients[site] = connect(t, l, site)
		clients[site].must("SET default_transaction_isolation = '%s'", level)
	}
	for paragraph := range strings.SplitSeq(strings.TrimSpace(script), "\n\n") {
		for strings.HasPrefix(paragraph, "#") {
			_, paragraph, _ = strings.Cut(paragraph, "\n")
		}
		parts := strings.Split(paragraph, "\n----")
		site, sql, _ := strings.Cut(parts[0], ": ")
		var wants []string
		for _, part := range parts[1:] {
			if at, want, _ := strings.Cut(part, "\n"); at == "" || at == " "+level {
				wants = append(wants, want)
			}
		}
		c, ok := clients[site]
		if !ok || len(wants) != 1 {
			t.Fatalf("this needs a site, and one answer for %s:\n%s", level, paragraph)
		}
		c.expect(wants[0], "%s", sql)
	}
}
