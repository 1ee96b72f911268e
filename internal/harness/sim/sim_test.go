package sim

import (
	"bytes"
	"testing"
)

func TestSeeds(t *testing.T) {
	t.Parallel()
	report := Batch{First: 1, Seeds: 150, Workers: 2}.Run(t.Context(), t.Output())
	for _, failure := range report.Failures {
		t.Errorf("seed %d: %v", failure.Seed, failure.Violation)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := uint64(1000); seed < 1020; seed++ {
		var first, second bytes.Buffer
		a, b, quiet := Run(seed, Trace{To: &first}), Run(seed, Trace{To: &second}), Run(seed, Trace{})
		if a.Digest != b.Digest || a.Digest != quiet.Digest || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d ran differently each time", seed)
		}
		if digests[a.Digest] {
			t.Errorf("seed %d ran as an earlier one did", seed)
		}
		digests[a.Digest] = true
	}
}
