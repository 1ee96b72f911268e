package main

import (
	"bufio"
	"context"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

type kind string

const (
	tests     kind = "tests"
	simulator kind = "simulator"
	realLab   kind = "lab"
)

// check is one run of the binary, or of a package's tests.
type check struct {
	kind      kind
	pkg, args string
}

const (
	simPackage = "internal/harness/sim"
	sqlPackage = "internal/sql/sqltest"
	logPackage = "internal/storage/commitlog"
	// firstSeeds come before most scripts. They cost less, and most bugs of the commit path fail one.
	firstSeeds = 100
)

func someTests(pkg, args string) check {
	return check{tests, pkg, fmt.Sprintf("-test.v -test.timeout 30m -test.parallel %d %s", *workers, args)}
}

func oneTest(pkg, name string) check { return someTests(pkg, "-test.run ^"+name+"$") }

func someSeeds(first string, count int) check {
	return check{simulator, mainPackage, fmt.Sprintf("simulate --seed %s --seeds %d --workers %d --max-failures 0", first, count, *workers)}
}

// checks returns those that may catch a bug, the cheapest and likeliest first.
func (b bug) checks() (all []check) {
	if own, named := ownTests[b.name]; named {
		all = append(all, oneTest(own.pkg, own.name))
	}
	for _, e := range b.edits {
		all = append(all, someTests(path.Join("internal", path.Dir(e.file)), "-test.short"))
	}
	inSQL := strings.HasPrefix(b.edits[0].file, "sql/")
	if inSQL {
		all = append(all, someTests(sqlPackage, "-test.short"))
	}
	all = append(all, oneTest(simPackage, b.likelyScripts()), someSeeds("1", min(firstSeeds, *seeds)), someTests(simPackage, "-test.skip Seed|Fuzz"))
	for _, pkg := range []string{"storage/commitlog", "storage/store", "control", "adjudicator", "txn", "server/pgwire"} {
		all = append(all, someTests("internal/"+pkg, ""))
	}
	if inSQL {
		all = append(all, someTests("internal/sql/engine", ""), someTests("internal/sql/session", ""))
	}
	if strings.HasPrefix(b.edits[0].file, "server/backup/") {
		all = append(all, someTests("internal/server/backup", ""))
	}
	if *seeds > firstSeeds {
		all = append(all, someSeeds(fmt.Sprint(firstSeeds+1), *seeds-firstSeeds))
	}
	if b.lab != "" && (*lab || kind(*only) == realLab) {
		all = append(all, check{realLab, mainPackage, "check --seed 1 --nodes-per-site 1 --duration 45s --hold 4s " + b.lab})
	}
	return slices.DeleteFunc(slices.Compact(all), func(c check) bool { return *only != "" && c.kind != kind(*only) || !c.exists() })
}

func (c check) exists() bool {
	files, _ := filepath.Glob(filepath.Join(c.pkg, "*_test.go"))
	return c.kind != tests || len(files) > 0
}

// startsNoNode reports whether a check can be killed at its first failure, and leave no process behind.
func (c check) startsNoNode() bool { return c.kind == simulator || c.pkg == simPackage }

// failure is what a check has found. again is the least that shows it.
type failure struct {
	what  string
	again check
}

var (
	failedTest    = regexp.MustCompile(`^--- FAIL: (\w+)`)
	failedSeed    = regexp.MustCompile(`^(?:panic: )?(seed (\d+)(: [a-z ]+| has run for \w+))`)
	brokenPromise = regexp.MustCompile(`^BROKEN: [^,]+`)
	crash         = regexp.MustCompile(`^(panic|fatal error): .{0,100}`)
)

// read returns the failure that a line of a check's output tells of, or nil.
func (c check) read(line string) *failure {
	if m := failedTest.FindStringSubmatch(line); m != nil {
		return &failure{m[1] + " in " + c.pkg, oneTest(c.pkg, m[1])}
	}
	if m := failedSeed.FindStringSubmatch(line); m != nil && c.kind == simulator {
		return &failure{m[1], someSeeds(m[2], 1)}
	}
	if found := brokenPromise.FindString(line); found != "" && c.kind == realLab {
		return &failure{"the lab: " + found, c}
	}
	if found := crash.FindString(line); found != "" {
		return &failure{found + " in " + c.pkg, c}
	}
	return nil
}

// run returns the first of a check's failures that counts, or nil.
func (b *build) run(ctx context.Context, c check, counts func(*failure) bool) (first *failure, _ error) {
	program, err := b.program(ctx, c.pkg)
	if err != nil {
		return nil, err
	}
	ctx, kill := context.WithCancel(ctx)
	defer kill()
	cmd := b.command(ctx, program, strings.Fields(c.args)...)
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	cmd.Dir, cmd.Stderr = c.pkg, cmd.Stdout
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	last, failed := "", false
	for lines := bufio.NewReader(out); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			break
		}
		last = line
		if f := c.read(line); f != nil && first == nil {
			if failed = true; counts(f) {
				first = f
			}
		}
		if first != nil && c.startsNoNode() {
			kill()
		}
	}
	if err := cmd.Wait(); err != nil && !failed {
		return nil, fmt.Errorf("%s %s: %w: %s", c.pkg, c.args, err, last)
	}
	return first, nil
}
