package check

import (
	"context"
	"os"
	"regexp"
	"strconv"
	"strings"
)

var (
	residentPages = regexp.MustCompile(`^\d+ (\d+)`)
	fileLimit     = regexp.MustCompile(`Max open files +(\d+)`)
)

// watchProcesses returns the most memory that any node has resident until ctx ends, and whether one ran
// out of files. It sees nothing of a node that is down, or where there is no /proc.
func (r *run) watchProcesses(ctx context.Context) (peakMemory int, outOfFiles bool) {
	for sleep(ctx, visitEvery) {
		for _, n := range r.lab.nodes {
			pid, _ := os.ReadFile(n.PIDFile)
			dir := "/proc/" + strings.TrimSpace(string(pid))
			peakMemory = max(peakMemory, figureIn(dir+"/statm", residentPages)*os.Getpagesize())
			if limit := figureIn(dir+"/limits", fileLimit); limit > 0 && countEntries(dir+"/fd") >= limit {
				outOfFiles = true
			}
		}
	}
	return peakMemory, outOfFiles
}

// figureIn returns the number that a pattern finds in a file, or 0.
func figureIn(path string, pattern *regexp.Regexp) int {
	text, _ := os.ReadFile(path)
	match := pattern.FindSubmatch(text)
	if match == nil {
		return 0
	}
	figure, _ := strconv.Atoi(string(match[1]))
	return figure
}

func countEntries(path string) int {
	entries, _ := os.ReadDir(path)
	return len(entries)
}
