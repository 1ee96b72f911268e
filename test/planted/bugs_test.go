package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestEveryBugCanStillBePlanted(t *testing.T) {
	for _, b := range bugs {
		if _, err := b.plant("../..", t.TempDir()); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}

func TestOwnTestsExist(t *testing.T) {
	for name, own := range ownTests {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name }) {
			t.Errorf("there is no bug %s", name)
		}
		files, _ := filepath.Glob(filepath.Join("../..", own.pkg, "*_test.go"))
		if !slices.ContainsFunc(files, func(file string) bool {
			text, _ := os.ReadFile(file)
			return strings.Contains(string(text), "func "+own.name+"(")
		}) {
			t.Errorf("%s: there is no %s in %s", name, own.name, own.pkg)
		}
	}
}
