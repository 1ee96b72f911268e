package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
)

// record has the verdicts of this run, and of those that it resumes. Its file has a line for each: the verdict, the name, and the details.
type record struct {
	file *os.File

	mu       sync.Mutex
	verdicts map[string]verdict
	err      error
}

func openRecord(path string) (*record, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	r := &record{file: file, verdicts: map[string]verdict{}}
	text, err := io.ReadAll(file)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 2 {
			r.verdicts[fields[1]] = verdict(fields[0])
		}
	}
	return r, err
}

func (r *record) isSettled(b bug) bool {
	return r.verdicts[b.name] == caught || r.verdicts[b.name] == escaped
}

func (r *record) add(b bug, v verdict, detail string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.verdicts[b.name] = v
	_, err := fmt.Fprintf(io.MultiWriter(r.file, os.Stdout), "%s\t%s\t%s\n", v, b.name, strings.ReplaceAll(detail, "\n", " "))
	r.err = errors.Join(r.err, err)
}

// sumUp returns an error unless all these bugs have been caught.
func (r *record) sumUp(all []bug) error {
	var missed []string
	for _, b := range all {
		if r.verdicts[b.name] != caught {
			missed = append(missed, b.name)
		}
	}
	if fmt.Printf("%d of %d bugs were caught\n", len(all)-len(missed), len(all)); len(missed) > 0 {
		return errors.Join(r.err, fmt.Errorf("not caught: %s", strings.Join(missed, " ")))
	}
	return r.err
}
