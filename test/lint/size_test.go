package lint

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A built program that is committed by mistake stays in every clone for good.
func TestNoLargeFileIsTracked(t *testing.T) {
	const maxBytes = 4 << 20
	listed, err := exec.Command("git", "-C", root, "ls-files", "-z").Output()
	if err != nil {
		t.Skipf("git cannot list this tree's files: %v", err)
	}
	for path := range strings.SplitSeq(string(listed), "\x00") {
		if info, err := os.Stat(filepath.Join(root, path)); err == nil && info.Size() > maxBytes {
			t.Errorf("%s has %d bytes, where the limit is %d", path, info.Size(), maxBytes)
		}
	}
}
