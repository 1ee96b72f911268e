package sim

import (
	"fmt"
	"io"
	"testing"

	"tidewater/internal/base/knownbug"
)

// failureOf returns how a batch of one seed fails, or nil. Any change to the cores' timing may give a seed another story.
func failureOf(t *testing.T, b Batch) error {
	b.Seeds, b.Workers = 1, 1
	if failures := b.Run(t.Context(), io.Discard).Failures; len(failures) > 0 {
		return fmt.Errorf("seed %d: %v", failures[0].Seed, failures[0].Violation)
	}
	return nil
}

func TestNodeThatWasCutOffCatchesUpWhileASiteIsAway(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, "node-stays-behind-while-a-site-is-away", failureOf(t, Batch{First: 42107090, Operator: true}))
}

func TestRefusalAfterASlowPreloadComesInTime(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, "refusal-after-a-preload-comes-late", failureOf(t, Batch{First: 42074350}))
}
