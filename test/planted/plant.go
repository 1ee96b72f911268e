package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// plant writes the edited files to dir, and returns the path of their overlay.
func (b bug) plant(root, dir string) (string, error) {
	replaced := map[string]string{}
	for _, e := range b.edits {
		source, err := filepath.Abs(filepath.Join(root, "internal", e.file))
		if err != nil {
			return "", err
		}
		from := source
		if replaced[source] != "" {
			from = replaced[source]
		}
		text, err := os.ReadFile(from)
		if n := strings.Count(string(text), e.old); err != nil || n != 1 {
			return "", errors.Join(err, fmt.Errorf("%s has %q %d times, not once; bring the edit in test/planted/bugs.go up to date", e.file, e.old, n))
		}
		replaced[source] = filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		if err := os.WriteFile(replaced[source], []byte(strings.Replace(string(text), e.old, e.new, 1)), 0o644); err != nil {
			return "", err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	encoded, err := json.Marshal(map[string]any{"Replace": replaced})
	return overlay, errors.Join(err, os.WriteFile(overlay, encoded, 0o644))
}
