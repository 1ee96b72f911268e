package check

import (
	"context"
	"os"
	"regexp"
	"strconv"
	"strings"

	"tidewater/internal/harness/check/history"
)

var (
	residentPages = regexp.MustCompile(`^\d+ (\d+)`)
	fileLimit     = regexp.MustCompile(`Max open files +(\d+)`)
)

// watchProcesses looks at the nodes' processes until ctx ends.
func (r *run) watchProcesses(ctx context.Context) (seen history.Processes) {
	for figureIn("/proc/self/statm", residentPages) > 0 && sleep(ctx, visitEvery) {
		for _, n := range r.lab.nodes {
			pid, _ := os.ReadFile(n.PIDFile) // Without one it counts as ended.
			dir := "/proc/" + strings.TrimSpace(string(pid))
			memory, limit := figureIn(dir+"/statm", residentPages)*os.Getpagesize(), figureIn(dir+"/limits", fileLimit)
			seen.PeakMemory, seen.Ended = max(seen.PeakMemory, memory), seen.Ended || memory == 0
			seen.OutOfFiles = seen.OutOfFiles || limit > 0 && countEntries(dir+"/fd") >= limit
		}
	}
	return seen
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
