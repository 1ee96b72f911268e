package pgwire_test

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// The script's replies were recorded from PostgreSQL.
func TestLoopServesWhatStockDriversSend(t *testing.T) {
	script, err := os.ReadFile("testdata/postgres/drivers.txt")
	if err != nil {
		t.Fatal(err)
	}
	withAndWithoutTLS(t, func(t *testing.T, n *node) {
		c := connect(t, n.url)
		for i, text := range strings.Split(strings.TrimSpace(string(script)), "\n\n") {
			input, want, _ := strings.Cut(text, "\n----\n")
			messages := slices.DeleteFunc(strings.Split(input, "\n"), func(line string) bool { return line[0] == '#' })
			before := n.db.StartedCalls()
			eventually(t, "a loop serves "+input, func() bool {
				if got := c.exchange(messages...); got != want {
					t.Fatalf("%s\n---- got\n%s\n---- want\n%s", input, got, want)
				}
				return i == 0 || n.db.StartedCalls() > before
			})
		}
	})
}
