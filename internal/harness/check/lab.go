package check

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// commandLimit ends a lab command that hangs.
const commandLimit = 2 * time.Minute

// node is one entry of lab.json, and what the check has learned about it.
type node struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	SQL     string `json:"sql"`
	HTTP    string `json:"http"`
	Data    string `json:"data"`
	PIDFile string `json:"pid_file"`
	Log     string `json:"log"`
	// peer is where it listens for other nodes, if the hostile client has asked.
	peer string

	// incarnation changes when the node is started again.
	incarnation atomic.Int64
	// served is when the latest probe that committed there began.
	served atomic.Int64
}

// lab drives a cluster as any user would: through the lab commands and lab.json.
type lab struct {
	executable string
	dir        string
	nodes      []*node
	sites      []string
	// files, if not 0, limits the open files of the nodes that it starts.
	files int
}

// command runs `tidewater lab` with args. It is not interrupted with the check, so that it never
// leaves a fault half made or half undone.
func (l *lab) command(args ...string) error {
	_, err := l.output(args...)
	return err
}

// output is command, and returns what that has printed.
func (l *lab) output(args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandLimit)
	defer cancel()
	line := slices.Concat([]string{l.executable, "lab"}, args, []string{"--dir", l.dir})
	if l.files != 0 {
		// If the limit cannot be set, it is lower already.
		line = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d; exec "$@"`, l.files), "sh"}, line...)
	}
	cmd := exec.CommandContext(ctx, line[0], line[1:]...)
	cmd.WaitDelay = time.Second
	output, err := cmd.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("tidewater lab %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(output))
	}
	return output, nil
}

var failedSpotCheck = regexp.MustCompile(`(a commit differs from its spot check|spot checks have met a bug).*`)

// judgeSpotChecks returns an error if a node has run a commit again, and found it to differ. Only its log outlasts a node's restarts.
func (l *lab) judgeSpotChecks(out io.Writer) error {
	var found [][]byte
	for _, n := range l.nodes {
		log, _ := os.ReadFile(n.Log) // A node on another machine has none here.
		found = append(found, failedSpotCheck.FindAll(log, -1)...)
	}
	if len(found) == 0 {
		return nil
	}
	fmt.Fprintf(out, "BROKEN: spot checks, %d times\n  %s\n", len(found), found[0])
	return errors.New("a commit has failed its spot check")
}

// clockBound is how far the contract lets a clock be from true time.
const clockBound = 40 * time.Millisecond

// showsWrongClock reports whether a table of `tidewater lab clock` has a clock that is out of its bound.
func showsWrongClock(table []byte) bool {
	for line := range strings.Lines(string(table)) {
		var name string
		var offset float64
		if _, err := fmt.Sscanf(line, "%s %f ms", &name, &offset); err == nil && math.Abs(offset) > float64(clockBound.Milliseconds()) {
			return true
		}
	}
	return false
}

func (l *lab) load() error {
	path := filepath.Join(l.dir, "lab.json")
	text, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("%w; start a lab there with `tidewater lab up --dir %s`, or leave out --dir", err, l.dir)
	}
	var file struct {
		Nodes []*node `json:"nodes"`
	}
	if err := json.Unmarshal(text, &file); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	l.nodes = file.Nodes
	for _, n := range l.nodes {
		if !slices.Contains(l.sites, n.Site) {
			l.sites = append(l.sites, n.Site)
		}
	}
	if len(l.sites) != 3 {
		return fmt.Errorf("%s lists %d sites; the check needs three", path, len(l.sites))
	}
	return nil
}

// within returns the nodes of a target: a node, a site, or "all".
func (l *lab) within(target string) []*node {
	return slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool {
		return target != "all" && target != n.Site && target != n.Name
	})
}

func (l *lab) names(targets ...string) []string {
	var names []string
	for _, target := range targets {
		for _, n := range l.within(target) {
			names = append(names, n.Name)
		}
	}
	return names
}
