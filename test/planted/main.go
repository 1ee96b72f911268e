// Planted shows that the checks can fail. It builds Tidewater with one bug at a time, through an
// overlay that leaves the source alone, and prints the first check that catches it. From the module's root:
//
//	go run ./test/planted -log verdicts.txt     the tests and the simulator, on every bug that has no verdict in that file
//	go run ./test/planted -lab skip-the-sync    one bug, and `tidewater check` on a lab as well
//	go run ./test/planted -only simulator NAME  whether random runs find a bug, without the tests that were written for it
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	seeds   = flag.Int("seeds", 1000, "how many seeds to simulate at most")
	workers = flag.Int("workers", 4, "how many seeds or tests of one bug to run at a time")
	jobs    = flag.Int("jobs", 1, "how many bugs to try at a time")
	logPath = flag.String("log", os.DevNull, "a file to which each verdict is added; a bug that it has as caught or escaped is not tried again")
	only    = flag.String("only", "", "run one kind of check: tests, simulator or lab")
	// This shows whether real processes catch a bug too, and is off since it is slow. Give it after a change to the
	// check. It has no journal entry; journal/runs/simulator.md has the results.
	lab = flag.Bool("lab", false, "also run `tidewater check`, which takes about a minute a bug")
)

type verdict string

const (
	caught  verdict = "caught"
	escaped verdict = "ESCAPED"
	// untried is a bug that could not be planted, built or run.
	untried verdict = "UNTRIED"
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	for _, name := range flag.Args() {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name }) {
			log.Fatalf("there is no bug %q; test/planted/bugs.go has their names, and flags must come before them", name)
		}
	}
	if !slices.Contains([]kind{"", tests, simulator, realLab}, kind(*only)) {
		log.Fatalf("-only takes %s, %s or %s", tests, simulator, realLab)
	}
	if err := tryAll(); err != nil {
		log.Fatal(err)
	}
}

func tryAll() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	record, err := openRecord(*logPath)
	if err != nil {
		return err
	}
	defer record.file.Close()
	chosen := slices.DeleteFunc(slices.Clone(bugs), func(b bug) bool { return !b.isChosen() })
	due := slices.DeleteFunc(slices.Clone(chosen), record.isSettled)

	sound, err := newSoundBuild(ctx)
	if err != nil {
		return err
	}
	defer sound.remove()
	queue := make(chan bug, len(due))
	for _, b := range due {
		queue <- b
	}
	close(queue)
	var running sync.WaitGroup
	for range *jobs {
		running.Go(func() {
			for b := range queue {
				began := time.Now()
				v, detail := try(ctx, b, sound)
				if ctx.Err() != nil {
					return
				}
				record.add(b, v, fmt.Sprintf("%v\t%s", time.Since(began).Round(time.Second), detail))
			}
		})
	}
	running.Wait()
	return errors.Join(ctx.Err(), record.sumUp(chosen))
}

func (b bug) isChosen() bool {
	if flag.NArg() > 0 {
		return slices.Contains(flag.Args(), b.name)
	}
	return b.lab != "" || kind(*only) != realLab
}

// try runs a bug's checks until one fails. That counts only if the same test or seed passes without the bug.
func try(ctx context.Context, b bug, sound *build) (_ verdict, detail string) {
	planted, err := sound.with(b)
	if err != nil {
		return untried, err.Error()
	}
	defer planted.remove()
	var unsound []string
	needsTheBug := func(f *failure) bool {
		without, err := sound.run(ctx, f.again, func(*failure) bool { return true })
		if err != nil {
			unsound = append(unsound, err.Error())
		} else if without != nil {
			unsound = append(unsound, f.what)
		}
		return err == nil && without == nil
	}
	for _, c := range b.checks() {
		if failure, err := planted.run(ctx, c, needsTheBug); err != nil {
			return untried, err.Error()
		} else if failure != nil {
			return caught, failure.what
		}
	}
	if len(unsound) > 0 {
		return escaped, "these fail without it too: " + strings.Join(unsound, "; ")
	}
	return escaped, ""
}
