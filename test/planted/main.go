// Planted shows that the checks can fail. It builds Tidewater with one bug at a time, through an
// overlay that leaves the source alone, and prints which checks catch it. From the module's root:
//
//	go run ./test/planted                      the scripts and the simulator, on every bug
//	go run ./test/planted -lab skip-the-sync   one bug, and `tidewater check` on a lab as well
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	seeds   = flag.String("seeds", "1000", "how many seeds to simulate at most")
	workers = flag.String("workers", "4", "how many to simulate at a time")
	// These two show whether real processes catch a bug too, and are off since they are slow. Give one after a change to the
	// check. They have no journal entry; docs/testing.md has the results.
	lab     = flag.Bool("lab", false, "also run `tidewater check`, which takes about a minute a bug")
	labOnly = flag.Bool("lab-only", false, "run only `tidewater check`")

	failedTest    = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	failedSeed    = regexp.MustCompile(`(?m)^seed \d+: ([a-z ]+):`)
	seedCount     = regexp.MustCompile(`\d+ seeds clean and \d+ failed`)
	brokenPromise = regexp.MustCompile(`(?m)^BROKEN: ([^,]+),`)
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	for _, name := range flag.Args() {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name }) {
			log.Fatalf("there is no bug %q; test/planted/bugs.go has their names, and flags must come before them", name)
		}
	}
	missed := false
	for _, b := range bugs {
		if flag.NArg() == 0 && (b.lab != "" || !*labOnly) || slices.Contains(flag.Args(), b.name) {
			caught, err := try(b)
			if err != nil {
				log.Fatalf("%s: %v", b.name, err)
			}
			missed = missed || !caught
		}
	}
	if missed {
		log.Fatal("a bug was caught by no check")
	}
}

func try(b bug) (caught bool, err error) {
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(dir)
	overlay, err := b.plant(".", dir)
	if err != nil {
		return false, err
	}
	binary := filepath.Join(dir, "tidewater")
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", binary, "./cmd/tidewater").CombinedOutput(); err != nil {
		return false, fmt.Errorf("it does not build:\n%s", out)
	}
	fmt.Println(b.name)
	run := func(what string, finding *regexp.Regexp, command ...string) {
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Env = append(os.Environ(), "TMPDIR="+dir) // A check that fails keeps its lab.
		out, _ := cmd.CombinedOutput()
		var names []string
		for _, match := range finding.FindAllSubmatch(out, -1) {
			names = append(names, string(match[1]))
		}
		slices.Sort(names)
		fmt.Printf("  %-10s %q %s\n", what, slices.Compact(names), seedCount.Find(out))
		caught = caught || len(names) > 0
	}
	if !*labOnly {
		run("scripts", failedTest, "go", "test", "-vet=off", "-overlay", overlay, "-skip", "Seed|Fuzz", "./internal/harness/sim", "./internal/storage/commitlog", "./internal/control/...", "./internal/storage/store", "./internal/adjudicator/...", "./internal/server/pgwire")
		if strings.HasPrefix(b.edits[0].file, "sql/") {
			run("SQL", failedTest, "go", "test", "-vet=off", "-overlay", overlay, "-short", "./internal/sql/sqltest")
		}
		if strings.HasPrefix(b.edits[0].file, "server/backup/") {
			run("backups", failedTest, "go", "test", "-vet=off", "-overlay", overlay, "./internal/server/backup/...")
		}
		if strings.HasPrefix(b.name, "stream-") { // That test builds its nodes itself.
			run("streams", failedTest, "env", "GOFLAGS=-overlay="+overlay, "go", "test", "-vet=off", "-count=1", "-run", "TestStreamGivesATrueCopy", "./test/e2e")
		}
		run("simulator", failedSeed, binary, "simulate", "--seeds", *seeds, "--workers", *workers, "--max-failures", "20")
	}
	if (*lab || *labOnly) && b.lab != "" {
		run("lab", brokenPromise, append([]string{binary}, strings.Fields("check --seed 1 --nodes-per-site 1 --duration 45s --hold 4s "+b.lab)...)...)
	}
	return caught, nil
}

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
