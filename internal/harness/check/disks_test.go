package check

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestDamageHitsWhatWasWritten(t *testing.T) {
	written, zeros, rng := bytes.Repeat([]byte("entry"), 100), make([]byte, 1<<20), rand.New(rand.NewPCG(1, 2))
	for _, harm := range []damage{tear, corrupt, tear, corrupt} {
		dir := t.TempDir()
		log := filepath.Join(dir, "log")
		err := errors.Join(os.WriteFile(log, append(written, zeros...), 0o600), os.WriteFile(filepath.Join(dir, "spare"), zeros, 0o600))
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, "probe"), []byte("probe\n"), 0o600))
		files, listErr := listFiles(dir)
		if err := errors.Join(err, listErr); err != nil {
			t.Fatal(err)
		}
		how, err := harm(rng, files)
		if left, _ := os.ReadFile(log); err != nil || bytes.HasPrefix(left, written) {
			t.Errorf("nothing is lost by: %s (%v)", how, err)
		}
	}
}
