// Package dev runs a database for a laptop or for CI.
//
// It is a real cluster, of one node in each site, so an application meets the SQL, the errors and the durability of
// production. The nodes share one process, so that no signal can leave some of them behind.
package dev

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"tidewater/internal/base/config"
	"tidewater/internal/base/ports"
	"tidewater/internal/server/node"
)

const (
	loopback = "127.0.0.1"
	// cacheMiB and rowMemoryMiB are for each node. A laptop has other work for its memory.
	cacheMiB, rowMemoryMiB = 128, 128
	// maxLog is the size beyond which a start begins the log anew.
	maxLog = 16 << 20
	// startLimit leaves time to replay the largest transaction.
	startLimit = 5 * time.Minute
)

// Options say where the database is.
type Options struct {
	// Port is for SQL. 0 takes any that is free.
	Port uint16
	Dir  string
	// Ready is told the URLs, once the database serves.
	Ready func(sql, console string)
}

// Run runs the database until ctx ends.
func Run(ctx context.Context, o Options) error {
	log, err := openLog(o.Dir)
	if err != nil {
		return err
	}
	defer log.Close()
	cluster, err := newCluster(o.Dir, o.Port)
	if err != nil {
		return err
	}
	slog.SetDefault(node.NewLogger(log, slog.LevelInfo)) // The SQL engine uses the default.

	// The data folders name the ports of the first start, which another program may have by now.
	machine := node.RealMachine()
	dial := machine.Dial
	machine.Dial = func(ctx context.Context, name, _ string) (net.Conn, error) {
		peer, err := cluster.Node(name)
		if err != nil {
			return nil, err
		}
		return dial(ctx, name, peer.Peer)
	}

	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var nodes sync.WaitGroup
	for _, n := range cluster.Nodes {
		options := node.Options{Cluster: cluster, Name: n.Name, DataDir: filepath.Join(o.Dir, n.Name), Machine: machine, Logger: slog.Default()}
		nodes.Go(func() { stop(node.Run(running, options)) })
	}
	if err := awaitReady(running, cluster); err != nil {
		stop(fmt.Errorf("the database has not started in %v; see %s", startLimit, log.Name()))
	} else {
		o.Ready("postgres://tidewater@"+cluster.Nodes[0].SQL+"/tidewater?sslmode=disable", "http://"+cluster.Nodes[0].HTTP)
	}
	if nodes.Wait(); ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

// openLog also keeps a second process out of the folder, for as long as the log is open.
func openLog(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("cannot make the data folder; give another with --dir: %w", err)
	}
	log, err := os.OpenFile(filepath.Join(dir, "tidewater.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("cannot write in the data folder; give another with --dir: %w", err)
	}
	if err := syscall.Flock(int(log.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		log.Close()
		return nil, fmt.Errorf("another `tidewater dev` is using %s; stop it, or give another --dir: %w", dir, err)
	}
	if info, err := log.Stat(); err == nil && info.Size() > maxLog {
		_ = log.Truncate(0) // A long log is no reason not to start.
	}
	return log, nil
}

// newCluster gives the first node the SQL port, and reserves ports for all else. Ports that the kernel chose could
// go to any other socket before a node listens, or while one starts over.
func newCluster(dir string, port uint16) (config.Cluster, error) {
	cluster := config.Defaults()
	cluster.Name, cluster.CacheMiB, cluster.RowMemoryMiB = "dev", cacheMiB, rowMemoryMiB
	sql := net.JoinHostPort(loopback, strconv.Itoa(int(port)))
	if port != 0 {
		listener, err := net.Listen("tcp", sql)
		if err != nil {
			return cluster, fmt.Errorf("cannot listen on port %d; give another with --port, or 0 for any: %w", port, errors.Unwrap(err))
		}
		defer listener.Close() // Not before the others are found, or one could be the same.
	}
	sites := []string{"east", "central", "west"}
	free, err := ports.Reserve(dir, 3*len(sites))
	if err != nil {
		return cluster, err
	}
	if port != 0 {
		free[0] = sql
	}
	for i, site := range sites {
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: site + "-1", Site: site, SQL: free[3*i], HTTP: free[3*i+1], Peer: free[3*i+2]})
	}
	return cluster, nil
}

func awaitReady(ctx context.Context, cluster config.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	client := &http.Client{Transport: new(http.Transport), Timeout: time.Second}
	defer client.CloseIdleConnections()
	ready := func(n config.Node) bool {
		response, err := client.Head("http://" + n.HTTP + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	for _, n := range cluster.Nodes {
		for ctx.Err() == nil && !ready(n) {
			time.Sleep(5 * time.Millisecond)
		}
	}
	return ctx.Err()
}
