package builtin

import (
	"errors"
	"strings"
	"testing"
)

// Compiling cannot be cancelled, and each of these would take seconds or gigabytes.
func TestPatternsThatGrowWhenTheyAreCompiledAreRefused(t *testing.T) {
	for _, pattern := range []string{strings.Repeat(`\w`, 100_000), strings.Repeat("[B-\U0010ffff]", 500), strings.Repeat(`[B-\x10ffff]`, 500)} {
		if _, err := compile(pattern, "i"); !errors.Is(err, errComplexRegexp) {
			t.Errorf("%.20s…: got %v, want that it is too complex", pattern, err)
		}
	}
}
