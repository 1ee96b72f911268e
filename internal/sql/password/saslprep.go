package password

import (
	"strings"
	"unicode/utf8"

	"github.com/xdg-go/stringprep"
	"golang.org/x/text/unicode/norm"
)

// permitted has the checks of SASLprep, without its mapping and normalization.
var permitted = stringprep.Profile{Prohibits: stringprep.SASLprep.Prohibits, CheckBiDi: true}

// mongolianSoftHyphen is in table B.1 of RFC 3454, and missing from the library's copy.
const mongolianSoftHyphen = '\u1806'

// prepare returns the bytes that libpq hashes for a password. That is SASLprep (RFC 4013) with three differences: a zero-width
// space counts as a space, the checks come before the normalization, and a password that fails them is taken as it is.
func prepare(password string) string {
	mapped := strings.Map(func(r rune) rune {
		if stringprep.TableC1_2.Contains(r) {
			return ' '
		}
		if _, dropped := stringprep.TableB1.Map(r); dropped || r == mongolianSoftHyphen {
			return -1
		}
		return r
	}, password)
	if _, err := permitted.Prepare(mapped); err != nil || mapped == "" || !utf8.ValidString(password) {
		return password
	}
	return norm.NFKC.String(mapped)
}
