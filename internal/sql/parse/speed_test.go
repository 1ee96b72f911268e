package parse

import (
	"fmt"
	"strings"
	"testing"
)

func BenchmarkParse(b *testing.B) {
	for _, text := range []string{
		"UPDATE accounts SET balance = balance + 17 WHERE id = 42",
		"INSERT INTO t VALUES (1, 'a')" + strings.Repeat(", (1, 'a')", 100),
	} {
		b.Run(fmt.Sprint(len(text), " bytes"), func(b *testing.B) {
			for b.Loop() {
				if _, err := Parse(text); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
