package demo

import (
	"context"
	"fmt"
	"os"

	"tidewater/internal/harness/drill"
)

// Drill starts a lab, loads it, runs trials of faults under traffic and audits it. It fails if any missed its row.
func Drill(ctx context.Context, o Options, trials drill.Options, out *os.File) error {
	if err := trials.Validate(); err != nil {
		return err
	}
	var parts []*drill.Part
	err := onStage(ctx, o, out, func(s *stage) error {
		records, judged, err := drill.Table(ctx, s.lab, s.traffic, trials, out)
		if parts = judged; err != nil {
			return err
		}
		_, err = s.judge(context.WithoutCancel(ctx), records, out)
		return err
	})
	if len(parts) == 0 {
		return err
	}
	fmt.Fprintln(out)
	if misses := drill.Summarize(parts, out); err == nil && misses > 0 {
		return fmt.Errorf("%d trials missed their limits", misses)
	}
	return err
}
