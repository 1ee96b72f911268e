package parse

import "testing"

func TestWithoutPasswords(t *testing.T) {
	for written, want := range map[string]string{
		"SELECT 'a' -- b": "SELECT 'a' -- b",
		"ALTER ROLE ann VALID UNTIL '2030' PassWord E'se\\'cret' -- secret":        "ALTER ROLE ann VALID UNTIL '...' PassWord '...'",
		"CREATE USER ann PASSWORD $x$my password$x$":                               "CREATE USER ann PASSWORD '...'",
		"SELECT run(format('ALTER ROLE ann PASSWORD %L', 'secret'))":               "SELECT run(format('...', '...'))",
		"SELECT crypt('secret', hash), 1 FROM users":                               "SELECT crypt('...', hash), 1 FROM users",
		"DO $$DECLARE p text := 'secret'; BEGIN ALTER ROLE a PASSWORD 's'; END $$": "DO $$DECLARE p text := '...'; BEGIN ALTER ROLE a PASSWORD '...'; END$$",
		"DO 'BEGIN ALTER ROLE ann PASSWORD ''secret''; END'":                       "DO '...'",
	} {
		if got := WithoutPasswords(written); got != want {
			t.Errorf("%s became %s, want %s", written, got, want)
		}
	}
}
