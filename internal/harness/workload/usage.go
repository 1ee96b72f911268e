package workload

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
)

const scrapeInterval = time.Second

// ServerUsage is what one server used during the measured time.
type ServerUsage struct {
	URL        string  `json:"url"`
	CPUSeconds float64 `json:"cpu_seconds"`
	PeakMemory int64   `json:"peak_memory_bytes"`
	// FirstMemory and LastMemory show whether memory stayed level, and FirstDisk and LastDisk how the
	// disk grew.
	FirstMemory int64 `json:"first_memory_bytes"`
	LastMemory  int64 `json:"last_memory_bytes"`
	PeakDisk    int64 `json:"peak_disk_bytes"`
	FirstDisk   int64 `json:"first_disk_bytes"`
	LastDisk    int64 `json:"last_disk_bytes"`
	// Error says why the figures are incomplete, if the first or last scrape failed.
	Error string `json:"error,omitempty"`
}

type reading struct {
	cpu          float64
	memory, disk int64
}

// measureUsage watches the servers and this process, from the end of the warm-up until ctx ends.
func measureUsage(ctx context.Context, warmup time.Duration, client *http.Client, urls []string) ([]ServerUsage, time.Duration) {
	if !sleep(ctx, warmup) {
		return nil, 0
	}
	before := ownCPU()
	usage := make([]ServerUsage, len(urls))
	var watching sync.WaitGroup
	for i, url := range urls {
		watching.Go(func() { usage[i] = watchServer(ctx, cmp.Or(client, http.DefaultClient), url) })
	}
	<-ctx.Done()
	own := ownCPU() - before
	watching.Wait()
	return usage, own
}

func watchServer(ctx context.Context, client *http.Client, url string) ServerUsage {
	u := ServerUsage{URL: withoutPassword(url)}
	var previous *reading
	for first, last := true, false; ; first, last = false, !sleep(ctx, scrapeInterval) {
		if now, err := scrape(client, url); err == nil {
			u.add(previous, now)
			previous = &now
		} else if first || last {
			u.Error = err.Error()
		}
		if last {
			return u
		}
	}
}

func (u *ServerUsage) add(previous *reading, now reading) {
	switch {
	case previous == nil:
		u.FirstMemory, u.FirstDisk = now.memory, now.disk
	case now.cpu < previous.cpu/2: // the server was restarted; a sum over processes may dip a little without that
		u.CPUSeconds += now.cpu
	default:
		u.CPUSeconds += now.cpu - previous.cpu
	}
	u.LastMemory, u.LastDisk = now.memory, now.disk
	u.PeakMemory, u.PeakDisk = max(u.PeakMemory, now.memory), max(u.PeakDisk, now.disk)
}

// scrape reads a page in Prometheus's text format.
func scrape(client *http.Client, url string) (r reading, err error) {
	scraper := *client
	scraper.Timeout = 2 * time.Second
	response, err := scraper.Get(url)
	if err != nil {
		return r, err
	}
	defer response.Body.Close()
	hasCPU := false
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		fields := strings.Fields(lines.Text())
		if len(fields) < 2 {
			continue
		}
		value, err := strconv.ParseFloat(fields[1], 64)
		if err != nil {
			continue
		}
		switch name, _, _ := strings.Cut(fields[0], "{"); name {
		case "process_cpu_seconds_total":
			r.cpu, hasCPU = r.cpu+value, true
		case "process_resident_memory_bytes":
			r.memory += int64(value)
		case "tidewater_disk_bytes":
			r.disk += int64(value)
		}
	}
	if lines.Err() == nil && !hasCPU {
		return r, fmt.Errorf("%s answered %s without process_cpu_seconds_total", withoutPassword(url), response.Status)
	}
	return r, lines.Err()
}

// withoutPassword returns an address as a result may show it.
func withoutPassword(address string) string {
	parsed, _ := url.Parse(address) // One that is malformed is shown as empty.
	return parsed.Redacted()
}
