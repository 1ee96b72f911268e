package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"tidewater/internal/server/admin"
)

// Archive adds a file to the archive in dir every so often, until ctx ends. It asks one node for as long as that
// answers, and then the next. All that it knows is in the files' names, so it may be killed at any moment.
func Archive(ctx context.Context, nodes []*admin.Client, dir string, every time.Duration, log io.Writer) error {
	if every < leastEvery || every > mostEvery {
		return fmt.Errorf("a file may cover from %v to %v, and not %v", leastEvery, mostEvery, every)
	}
	unlock, err := lockArchive(dir)
	if err != nil {
		return err
	}
	defer unlock()
	next, err := resume(dir)
	if err != nil {
		return err
	}
	// A node that cannot get anywhere says nothing new each time, so only a change is logged.
	said := map[*admin.Client]string{}
	say := func(node *admin.Client, news string) {
		if said[node] != news {
			said[node] = news
			fmt.Fprintf(log, "%s %s: %s\n", time.Now().UTC().Format(time.DateTime), node, news)
		}
	}
	// One node's refusal is not final, since another may know better. failures counts the requests since one succeeded.
	var refused error
	for turn, failures := 0, 0; ctx.Err() == nil; {
		node, first := nodes[turn%len(nodes)], next.after == 0
		if next.length = every; first {
			next.length = leastEvery // A backup is of use only once the first file is there.
		}
		err := fetch(ctx, node, dir, &next)
		if err == nil {
			if refused, failures = nil, 0; first {
				fmt.Fprintln(log, "The archive has begun, and any backup that is taken from now on can be rolled forward.")
			}
			say(node, "archiving")
			continue
		}
		if refusal, ok := errors.AsType[*admin.Refusal](err); ok && refusal.Code != http.StatusServiceUnavailable {
			refused = err
		}
		if turn, failures = turn+1, failures+1; refused != nil && failures >= len(nodes) {
			return refused
		}
		if ctx.Err() == nil {
			say(node, err.Error())
			time.Sleep(retryPause)
		}
	}
	return nil
}

// lockArchive keeps other archivers out of a folder, and removes what one that was killed has left.
func lockArchive(dir string) (unlock func() error, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		folder.Close()
		return nil, fmt.Errorf("another archiver may be writing to %s: %w", dir, err)
	}
	names, _ := folder.Readdirnames(0) // What stays does no harm.
	for _, name := range names {
		if left, _ := filepath.Match(nextFile+partial+"*", name); left {
			os.Remove(filepath.Join(dir, name))
		}
	}
	return folder.Close, nil
}

const nextFile = "next"

// resume returns the request that continues an archive.
func resume(dir string) (tailRequest, error) {
	a, err := openArchive(dir)
	if err != nil || len(a.files) == 0 {
		return tailRequest{}, err
	}
	if err := a.read(a.files[len(a.files)-1], func([]commit) error { return nil }); err != nil {
		return tailRequest{}, fmt.Errorf("the archive's last file cannot be read; delete it, and it is fetched again: %w", err)
	}
	return tailRequest{origin: a.origin, after: a.end()}, nil
}

// fetch adds one file to the archive, and moves next past it.
func fetch(ctx context.Context, node *admin.Client, dir string, next *tailRequest) error {
	var origin uint64
	var covered interval
	err := download(ctx, node, next.page(), tailStall, filepath.Join(dir, nextFile), func(body io.Reader) (_ string, err error) {
		origin, covered, err = readCommits(body, func([]commit) error { return nil })
		if err == nil && next.after != 0 && covered.after != next.after {
			err = fmt.Errorf("the node sent the commits after %d, and not after %d", covered.after, next.after)
		}
		return filepath.Join(dir, covered.name()), err
	})
	if err == nil {
		next.origin, next.after = origin, covered.through
	}
	return err
}
