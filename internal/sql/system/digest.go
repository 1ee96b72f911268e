package system

import (
	"crypto"
	_ "crypto/md5" // for crypto.MD5, as are the others for theirs
	_ "crypto/sha1"
	_ "crypto/sha256"
	_ "crypto/sha512"
	"io"
	"strings"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

var digests = map[string]crypto.Hash{
	"md5": crypto.MD5, "sha1": crypto.SHA1, "sha224": crypto.SHA224, "sha256": crypto.SHA256, "sha384": crypto.SHA384, "sha512": crypto.SHA512,
}

// digestFunction is what the extension pgcrypto's digest calls.
func digestFunction() plan.Native {
	const workPerByte = 3
	n := scalar("pg_digest", types.Bytea, func(f *exec.Frame) types.Value {
		data, algorithm := f.Slots[0].Text(), digests[strings.ToLower(f.Slots[1].Text())]
		if algorithm == 0 {
			fail.With("22023", "Cannot use %q: No such hash algorithm", f.Slots[1].Text())
		}
		f.Spend(workPerByte * len(data))
		h := algorithm.New()
		fail.Must(io.WriteString(h, data))
		return types.NewBytes(string(h.Sum(nil)))
	}, types.Bytea, types.Text)
	n.Volatility = "immutable"
	return n
}
