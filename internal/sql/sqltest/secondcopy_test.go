package sqltest

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// printedAfter returns the SQL that follows some words in the page on errors.
func printedAfter(t *testing.T, words string) string {
	guide, err := os.ReadFile("../../../docs/use/errors.md")
	_, rest, _ := strings.Cut(string(guide), words)
	_, rest, _ = strings.Cut(rest, "```sql\n")
	printed, _, found := strings.Cut(rest, "```")
	if !found {
		t.Fatalf("the guide has no SQL after %q: %v", words, err)
	}
	return printed
}

// withEmptyCard returns a connection for each copy of a request.
func withEmptyCard(t *testing.T) (first, second *client) {
	s := newServer(t)
	first, second = s.connect("tidewater", "tidewater"), s.connect("tidewater", "tidewater")
	first.must("CREATE TABLE cards (id int PRIMARY KEY, balance int CHECK (balance >= 0)); INSERT INTO cards VALUES (7, 0)")
	return first, second
}

const topUp, sameName = "UPDATE cards SET balance = balance + 5", "Give both copies the same name"

func TestDeclineOfANamedRequestStopsItsOtherCopy(t *testing.T) {
	printed := printedAfter(t, sameName)
	const deferred = `ALTER TABLE cards DROP CONSTRAINT cards_balance_check;
		CREATE FUNCTION decline() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'declined'; END$$;
		CREATE CONSTRAINT TRIGGER covered AFTER UPDATE ON cards INITIALLY DEFERRED FOR EACH ROW WHEN (new.balance < 0) EXECUTE FUNCTION decline()`
	for name, c := range map[string]struct {
		before        []string
		request, code string
	}{
		"check":              {nil, printed, "23514"},
		"interactive":        {[]string{"BEGIN"}, printed, "23514"},
		"deferred":           {[]string{deferred}, printed, "P0001"},
		"deadlock":           {[]string{strings.Replace(deferred, "'declined'", "deadlock_detected", 1)}, printed, "40P01"},
		"interactive commit": {[]string{deferred, "BEGIN", printed}, "COMMIT", "P0001"},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := withEmptyCard(t)
			first.must(c.before...)
			first.gives(c.request, "ERROR "+c.code)
			second.must(topUp)
			second.gives(printed, "ERROR 23505")
			second.gives("SELECT balance FROM cards", "| 5 |")
		})
	}
}

func TestOtherCopyOfAChargedRequestIsNotDeclined(t *testing.T) {
	printed := printedAfter(t, sameName)
	first, second := withEmptyCard(t)
	first.must(topUp, printed)
	for _, begin := range []string{"", "BEGIN; ", "BEGIN; SAVEPOINT a; "} {
		second.gives(begin+printed, "ERROR 23505")
		second.must("ROLLBACK")
	}
}

func TestNameOutlivesAnErrorThatIsNotFinal(t *testing.T) {
	printed := printedAfter(t, sameName)
	first, second := withEmptyCard(t)
	first.gives("BEGIN; SAVEPOINT a; "+printed, "ERROR 23514")
	first.must("ROLLBACK TO a", topUp)
	second.must("UPDATE cards SET balance = 5")
	first.gives("SELECT balance FROM cards; COMMIT", "ERROR 40001")
	first.must(printed)
}

func TestCopiesOfARecordedRequestAgree(t *testing.T) {
	first, second := withEmptyCard(t)
	first.must(printedAfter(t, "Or record every answer"))
	for request, want := range []string{"| f |", "| t |"} {
		charge := fmt.Sprintf("SELECT charge(%d, 7, 5)", request)
		first.gives(charge, want)
		first.must(topUp)
		second.gives(charge, want)
	}
	second.gives("SELECT balance FROM cards", "| 5 |")
}
