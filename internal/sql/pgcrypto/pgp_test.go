package pgcrypto

import (
	"slices"
	"testing"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
)

type zeros struct{}

func (zeros) Random(n int) []byte { return make([]byte, n) }
func (zeros) Spend(int)           {}

func TestDamagedMessageIsRefused(t *testing.T) {
	whole := Seal(zeros{}, []byte("fare"), true, "key", "compress-algo=2")
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 0x11
		for _, message := range [][]byte{whole[:i], flipped} {
			err := fail.Try(func() { Open(zeros{}, message, "key", "") })
			if err == nil || !slices.Contains([]pgerr.Code{badData, pgerr.NotSupported}, pgerr.From(err).Code) {
				t.Errorf("%x gave %v", message, err)
			}
		}
	}
}
