package governor

import "testing"

func TestUncountedWorkNeedsASlotOnceItFillsTheProcessors(t *testing.T) {
	for before := range maxUncounted + 1 {
		var task Task
		if err := BeginUncounted(task.Attach(t.Context())); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(task.End)
		t.Cleanup(EndUncounted)
		if hasSlot := task.slot != nil; hasSlot != (before == maxUncounted) {
			t.Errorf("beside %d others on %d processors, a task has a slot: %v", before, maxUncounted, hasSlot)
		}
	}
}
