//go:build postgres

package sqltest

import (
	"fmt"
	"strings"
	"testing"
)

func TestEachDecryptsWhatTheOtherEncrypts(t *testing.T) {
	pair := [2]*client{tidewater(t), postgres(t)}
	for _, c := range pair {
		c.must("CREATE EXTENSION pgcrypto")
	}
	for _, options := range []string{"", "cipher-algo=aes256, compress-algo=1", "cipher-algo=aes192, compress-algo=2, compress-level=9"} {
		for _, size := range []int{0, 100, 5000, 100_000} {
			for i, from := range pair {
				answer := from.run(fmt.Sprintf("SELECT encode(pgp_sym_encrypt(repeat('é', %d), 'key', '%s'), 'hex')", size, options))
				message := strings.Trim(answer[1], "| ")
				pair[1-i].gives(fmt.Sprintf("SELECT pgp_sym_decrypt(decode('%s', 'hex'), 'key') = repeat('é', %d)", message, size), "| t |")
			}
		}
	}
}
