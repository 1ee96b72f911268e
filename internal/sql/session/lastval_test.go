package session

import "testing"

func TestOnlyNextvalChoosesTheSequenceOfLastval(t *testing.T) {
	for _, step := range []struct {
		queries []string
		want    string
	}{
		{[]string{"SELECT setval('b', 500)"}, "55000"},
		{[]string{"SELECT nextval('a')", "SELECT setval('b', 500)"}, "1"},
		{[]string{"SELECT nextval('a'), setval('b', 500)"}, "1"},
		{[]string{"SELECT nextval('a')", "SELECT setval('a', 500)"}, "500"},
		{[]string{"SELECT nextval('a')", "BEGIN", "SELECT setval('b', 500)"}, "1"},
		{[]string{"SELECT nextval('a')", "BEGIN", "SELECT setval('a', 500)"}, "500"},
		{[]string{"BEGIN", "SELECT nextval('a'), setval('b', 500)"}, "1"},
		{[]string{"SELECT nextval('b')", "BEGIN", "DISCARD SEQUENCES", "SELECT setval('b', 500)"}, "55000"},
	} {
		c := newClient(t, "CREATE SEQUENCE a; CREATE SEQUENCE b")
		for _, query := range step.queries {
			c.ask(query)
		}
		c.gives("SELECT lastval()", step.want)
	}
}
