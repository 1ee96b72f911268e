// Package lab runs a whole cluster on this machine, with faults on demand.
//
// Each node is a process of its own, with real sockets and files. There is no supervisor: a lab is a
// folder, and any number of processes may open it and act on it at once.
//
//	lab.json        the nodes and how to reach them
//	cluster.toml    the cluster file
//	certs           the certificates of a secure lab
//	faults          the fault.Board
//	lock            held while nodes are started and stopped
//	east-1/data     all of a node's durable state
//	east-1/unsynced what a loss of power would undo in it
//	east-1/log      its output
//	east-1/pid      its process, which holds a lock on this file for as long as it lives
package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/shortcut"
	"tidewater/internal/harness/lab/fault"
)

// Sites are the names of a lab's sites.
var Sites = []string{"east", "central", "west"}

// All is the target that means every node. The other targets are the names of nodes and of sites.
const All = "all"

// Lab is an open lab. It is safe for concurrent use. Its exported fields are the content of lab.json.
type Lab struct {
	Nodes []Node `json:"nodes"`
	Seed  uint64 `json:"seed"`
	// RTT is in milliseconds: east to central, central to west, east to west.
	RTT [3]float64 `json:"rtt_ms"`
	// Cores is how many cores the nodes are confined to, or 0.
	Cores int `json:"cores"`
	// Shortcuts says which of the commit path's the nodes take.
	Shortcuts shortcut.Modes `json:"shortcuts,omitzero"`
	// FewSpotChecks is as in Options.
	FewSpotChecks bool `json:"few_spot_checks,omitzero"`
	// A secure lab has the Password of the user tidewater, and the file of the Authority to trust.
	Password  string `json:"password,omitempty"`
	Authority string `json:"authority,omitempty"`

	dir    string
	launch Launch
	board  *fault.Board
}

// Node says how to reach one node of a lab.
type Node struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// SQL and HTTP are URLs.
	SQL  string `json:"sql"`
	HTTP string `json:"http"`
	// Data, PIDFile and Log are absolute paths.
	Data    string `json:"data"`
	PIDFile string `json:"pid_file"`
	Log     string `json:"log"`

	client *http.Client
}

// Launch says how this process starts nodes.
type Launch struct {
	// Binary is the tidewater program. The default is the one that is running.
	Binary string
	// Tied nodes end when this process does, however it ends.
	Tied bool
}

const (
	labFile     = "lab.json"
	clusterFile = "cluster.toml"
	boardFile   = "faults"
	lockFile    = "lock"
)

// Open opens the lab that Up made in dir, whether or not it is running.
func Open(dir string) (*Lab, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(dir, labFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no lab in %s; make one with `tidewater lab up --dir %[1]s`", dir)
	} else if err != nil {
		return nil, err
	}
	l := &Lab{dir: dir}
	if err := json.Unmarshal(text, l); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", l.path(labFile), err)
	}
	client, err := l.newHTTPClient()
	if err != nil {
		return nil, err
	}
	for i := range l.Nodes {
		l.Nodes[i].client = client
	}
	if l.board, err = fault.OpenBoard(l.path(boardFile)); err != nil {
		return nil, err
	}
	return l, nil
}

// Exists reports whether dir holds a lab.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, labFile))
	return err == nil
}

// Close frees what Open took. The nodes run on.
func (l *Lab) Close() error { return l.board.Close() }

// Destroy kills the nodes, deletes the lab's folder and closes l.
func (l *Lab) Destroy() error { return errors.Join(l.Kill(All), os.RemoveAll(l.dir), l.Close()) }

// Install has the nodes that are started from now on run another program. No node may be starting meanwhile.
func (l *Lab) Install(binary string) { l.launch.Binary = binary }

// Dir returns the absolute path of the lab's folder.
func (l *Lab) Dir() string { return l.dir }

// ClusterFile returns the path of the lab's cluster file.
func (l *Lab) ClusterFile() string { return l.path(clusterFile) }

func (l *Lab) path(name ...string) string { return filepath.Join(l.dir, filepath.Join(name...)) }

func (l *Lab) ledgerDir(n Node) string { return l.path(n.Name, "unsynced") }

// Select returns the nodes that a target means, or none if it is no target.
func (l *Lab) Select(target string) []Node {
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(n Node) bool { return !n.is(target) })
}

func (n Node) is(target string) bool { return target == All || target == n.Site || target == n.Name }

// resolve returns the indexes of the nodes that a target means.
func (l *Lab) resolve(target string) ([]int, error) {
	var indexes []int
	for i, n := range l.Nodes {
		if n.is(target) {
			indexes = append(indexes, i)
		}
	}
	if len(indexes) == 0 {
		return nil, fmt.Errorf("this lab has no %q; give a node (%s to %s), a site (%s) or %s",
			target, l.Nodes[0].Name, l.Nodes[len(l.Nodes)-1].Name, strings.Join(Sites, ", "), All)
	}
	return indexes, nil
}

// linkEnds are the sites between which each element of RTT holds.
var linkEnds = [3][2]string{{"east", "central"}, {"central", "west"}, {"east", "west"}}

func milliseconds(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

// Floor returns the round trip from a site to the nearest other one, which no commit can beat.
func (l *Lab) Floor(site string) time.Duration {
	var trips []float64
	for i, ends := range linkEnds {
		if slices.Contains(ends[:], site) {
			trips = append(trips, l.RTT[i])
		}
	}
	return milliseconds(slices.Min(trips))
}
