package lint

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/printer"
	"go/scanner"
	"go/token"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/wire"
)

var update = flag.Bool("update", false, "rewrite "+formatsFile)

const formatsFile = "testdata/formats.golden"

// notFormats encode only for clients, for the kernel, or for their own process.
var notFormats = []string{
	"harness/", "server/pgwire/", "sql/builtin/", "sql/copyio/", "sql/types/binary.go", "sql/session/messages.go", "sql/session/copy.go",
	"txn/txntest/", "transport/nowait/", "storage/store/cache.go", "base/recent/",
}

var (
	encodes   = regexp.MustCompile(`\*(wire\.)?Codec\b|\bwire\.(Int|Fixed|Bytes|String|Flags|Bool|Slice|Each|Len)\(|\bbinary\.|\btransport\.Register\[`)
	isVersion = regexp.MustCompile(`^(! )?\w+ \. Since \( wire \. (\w+) \)$`)
)

// A rolling upgrade rests on each version's formats staying as they were released. This test keeps a hash of all code
// that lays out bytes, as each version runs it. So it passes a change that is made under Codec.Since, and fails one that is
// not. It also fails a mere rename there, and cannot see a change of meaning: CONTRIBUTING.md says what to do about each.
func TestFormatsChangeOnlyWithTheVersion(t *testing.T) {
	present := map[string]string{}
	for version := wire.Spoken.Oldest; version <= wire.Spoken.Newest; version++ {
		for name, code := range encoders(t, version) {
			present[fmt.Sprint(name, " ", version)] = fmt.Sprintf("%.4x", sha256.Sum256([]byte(code)))
		}
	}
	if *update {
		writeFormats(t, present)
	}
	released, newest := readFormats(t)
	const advice = "If bytes have changed, add a version; otherwise, or after that, run: go test ./test/lint -run Formats -update"
	for _, key := range slices.Sorted(maps.Keys(released)) {
		if name, version, _ := strings.Cut(key, " "); present[key] != released[key] {
			t.Errorf("%s has changed, or gone, in version %s", name, version)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(present)) {
		if name, ok := strings.CutSuffix(key, fmt.Sprint(" ", newest)); ok && released[key] == "" && newest == wire.Spoken.Newest {
			t.Errorf("%s is new, and version %d is not", name, newest)
		}
	}
	if newest != wire.Spoken.Newest {
		t.Errorf("%s lacks version %d", formatsFile, wire.Spoken.Newest)
	}
	if t.Failed() {
		t.Log(advice)
	}
}

// encoders returns, by name, each function that encodes or registers a message, and each type of the stored catalog.
func encoders(t *testing.T, version wire.Version) map[string]string {
	all, found := sources(t), map[string]string{}
	versions := versionNames(t, all["internal/base/wire/version.go"])
	for _, file := range slices.Sorted(maps.Keys(all)) {
		inner, ok := strings.CutPrefix(file, "internal/")
		if !ok || strings.HasSuffix(file, "_test.go") || slices.ContainsFunc(notFormats, func(p string) bool { return strings.HasPrefix(inner, p) }) {
			continue
		}
		pkg := path.Dir(inner)
		for _, decl := range parse(t, all[file]).Decls {
			switch decl := decl.(type) {
			case *ast.FuncDecl:
				if encodes.MatchString(source(decl)) {
					prune(decl, func(name string) bool { return version >= versions[name] })
					addFunction(found, pkg, decl)
				}
			case *ast.GenDecl:
				if pkg == "sql/catalog" && decl.Tok == token.TYPE && strings.Contains(source(decl), "`json:") {
					found[pkg+"."+decl.Specs[0].(*ast.TypeSpec).Name.Name] = tokens(decl)
				}
			}
		}
	}
	return found
}

func addFunction(found map[string]string, pkg string, f *ast.FuncDecl) {
	name := pkg + "." + f.Name.Name
	if f.Recv != nil {
		name = pkg + "." + strings.Trim(source(f.Recv.List[0].Type), "*") + "." + f.Name.Name
	}
	if f.Name.Name != "init" {
		found[strings.ReplaceAll(name, " ", "")] += tokens(f.Body)
		return
	}
	for _, registration := range f.Body.List {
		if _, message, ok := strings.Cut(source(registration), "transport.Register["); ok {
			message, kind, _ := strings.Cut(message, "]")
			found[pkg+"."+message+":kind"] = kind
		}
	}
}

// versionNames numbers the constants of wire.Version, which follow each other from wire.First.
func versionNames(t *testing.T, text []byte) map[string]wire.Version {
	versions := map[string]wire.Version{}
	for _, decl := range parse(t, text).Decls {
		if constants, ok := decl.(*ast.GenDecl); ok && constants.Tok == token.CONST {
			for i, spec := range constants.Specs {
				versions[spec.(*ast.ValueSpec).Names[0].Name] = wire.First + wire.Version(i)
			}
		}
	}
	return versions
}

// prune replaces each `if c.Since(…)`, or its negation, by the branch that is taken.
func prune(f *ast.FuncDecl, has func(version string) bool) {
	ast.Inspect(f, func(node ast.Node) bool {
		block, ok := node.(*ast.BlockStmt)
		for i := 0; ok && i < len(block.List); i++ {
			switch s := block.List[i].(type) {
			case *ast.ReturnStmt:
				if block.List = block.List[:i+1]; block == f.Body && len(s.Results) == 0 {
					block.List = block.List[:i]
				}
			case *ast.IfStmt:
				if gate := isVersion.FindStringSubmatch(tokens(s.Cond)); gate != nil {
					block.List = slices.Replace(block.List, i, i+1, branch(s, has(gate[2]) == (gate[1] == ""))...)
					i--
				}
			}
		}
		return true
	})
}

func branch(s *ast.IfStmt, holds bool) []ast.Stmt {
	if holds {
		return s.Body.List
	}
	switch other := s.Else.(type) {
	case *ast.BlockStmt:
		return other.List
	case *ast.IfStmt:
		return []ast.Stmt{other}
	}
	return nil
}

func parse(t *testing.T, text []byte) *ast.File {
	file, err := parser.ParseFile(token.NewFileSet(), "", text, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func source(node ast.Node) string {
	var text strings.Builder
	_ = printer.Fprint(&text, token.NewFileSet(), node) // It was parsed, so it prints.
	return text.String()
}

// tokens is source without its layout, which might differ between releases of Go.
func tokens(node ast.Node) string {
	var words []string
	var s scanner.Scanner
	text := []byte(source(node))
	s.Init(token.NewFileSet().AddFile("", -1, len(text)), text, nil, 0)
	for _, tok, literal := s.Scan(); tok != token.EOF; _, tok, literal = s.Scan() {
		if tok.IsLiteral() {
			words = append(words, literal)
		} else if tok != token.SEMICOLON && tok != token.COMMA {
			words = append(words, tok.String())
		}
	}
	return strings.Join(words, " ")
}

// The file has a line for each name, with its hash in each version.
func writeFormats(t *testing.T, hashes map[string]string) {
	var text strings.Builder
	last := ""
	for _, key := range slices.Sorted(maps.Keys(hashes)) {
		name, version, _ := strings.Cut(key, " ")
		if name != last {
			last = name
			text.WriteString("\n" + name)
		}
		fmt.Fprintf(&text, " %s=%s", version, hashes[key])
	}
	if err := os.WriteFile(formatsFile, []byte(text.String()[1:]+"\n"), 0o644); err != nil {
		t.Fatal(err)
	}
}

func readFormats(t *testing.T) (hashes map[string]string, newest wire.Version) {
	text, err := os.ReadFile(formatsFile)
	if err != nil {
		t.Fatal(err)
	}
	hashes = map[string]string{}
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		for _, field := range fields[1:] {
			var version wire.Version
			var hash string
			if _, err := fmt.Sscanf(field, "%d=%s", &version, &hash); err != nil {
				t.Fatalf("%s has the line %q", formatsFile, line)
			}
			if newest = max(newest, version); version >= wire.Spoken.Oldest {
				hashes[fmt.Sprint(fields[0], " ", version)] = hash
			}
		}
	}
	return hashes, newest
}
