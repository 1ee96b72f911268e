// Package lint holds the tests that read the source instead of running it.
package lint

import (
	"bytes"
	"go/format"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const root = "../.."

// layers lists the folders of internal/ from the top down, as docs/internals/style.md does. A package may
// import from its own folder and from those below. So the database cannot import its harness.
var layers = []string{"harness", "server", "sql", "txn", "control", "adjudicator", "storage", "transport", "base"}

func sources(t *testing.T) map[string][]byte { return files(t, ".go") }

// files returns the module's files of one kind, by their path from its root. Reading them also tells the
// test cache what these tests depend on.
func files(t *testing.T, extension string) map[string][]byte {
	files := map[string][]byte{}
	module := os.DirFS(root)
	err := fs.WalkDir(module, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && slices.Contains([]string{".git", "node_modules", "testdata"}, entry.Name()):
			return fs.SkipDir
		case filepath.Ext(path) == extension:
			files[path], err = fs.ReadFile(module, path)
		}
		return err
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("found %d files that end in %s, with %v", len(files), extension, err)
	}
	return files
}

func TestFormat(t *testing.T) {
	for path, text := range sources(t) {
		if formatted, err := format.Source(text); err != nil || !bytes.Equal(formatted, text) {
			t.Errorf("%s is not formatted; run gofmt -w on it", path)
		}
	}
}

// allTags brings in the tests that need PostgreSQL, its clients or a quiet machine.
const allTags = "-tags=postgres,clients,quiet"

func TestVet(t *testing.T)          { runGo(t, "vet", allTags, "./...") }
func TestStaticcheck(t *testing.T)  { runGo(t, "tool", "staticcheck", allTags, "./...") }
func TestModuleIsTidy(t *testing.T) { runGo(t, "mod", "tidy", "-diff") }

func runGo(t *testing.T, args ...string) {
	if testing.Short() {
		t.Skip("it loads every package and its dependencies")
	}
	sources(t)
	files(t, ".mod")
	cmd := exec.Command("go", args...)
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%s: %v\n%s", cmd, err, out)
	}
}

// A client's text can end the process in which the C parser runs.
func TestTheCParserRunsOnlyInChildren(t *testing.T) {
	call := regexp.MustCompile(`\b(pg|pgquery|pg_query|parser)\.(Parse|Deparse|Normalize|Fingerprint|Split|Summary)\w*\(`)
	for path, text := range sources(t) {
		if found := call.Find(text); found != nil && !strings.HasSuffix(path, "_test.go") {
			t.Errorf("%s calls %s; use package parse", path, found)
		}
	}
}

func TestImportsPointDown(t *testing.T) {
	layerOf := func(path string) int {
		folder, _, _ := strings.Cut(path, "/")
		return slices.Index(layers, folder)
	}
	for path, text := range sources(t) {
		inner, ok := strings.CutPrefix(path, "internal/")
		if !ok || strings.HasSuffix(path, "_test.go") {
			continue
		}
		if layerOf(inner) < 0 {
			t.Errorf("%s is in no layer; add its folder to layers, and to docs/internals/style.md", path)
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, text, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			if other, ok := strings.CutPrefix(imported, "tidewater/internal/"); ok && layerOf(other) < layerOf(inner) {
				t.Errorf("%s imports %s, which is not below it", path, imported)
			}
		}
	}
}
