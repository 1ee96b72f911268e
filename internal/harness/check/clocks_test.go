package check

import "testing"

func TestOnlyAClockOutOfItsBoundExcusesAFall(t *testing.T) {
	for offset, wrong := range map[string]bool{"+3.3": false, "-40.0": false, "-40.2": true, "+86400000.0": true} {
		table := "NODE    CLOCK    SQL\neast-1  +1.8 ms  postgres://a\neast-2  " + offset + " ms  postgres://b\n"
		if showsWrongClock([]byte(table)) != wrong {
			t.Errorf("a clock that is %s ms off is wrong: %v", offset, !wrong)
		}
	}
}
