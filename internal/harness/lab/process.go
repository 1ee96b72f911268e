package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"tidewater/internal/harness/lab/fault"
)

const (
	// drainWait is how long Down lets nodes drain before it kills them.
	drainWait = 5 * time.Second
	// listenWait is how long Start waits for a node to listen. A slow disk may keep it from that.
	listenWait = 5 * time.Second
	// signalWait is how long a signal that cannot be refused may take.
	signalWait = 30 * time.Second
)

// locked runs f while no other process or goroutine starts or stops the nodes of the lab in dir.
func locked(dir string, f func() error) error {
	lock, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	return f()
}

// Running reports whether the node has a process, paused or not.
func (n Node) Running() bool { return n.PID() != 0 }

// PID returns the node's process, or 0 if it has none. It trusts the number in the file only while
// the file is locked, so it never takes a stranger for a node that died long ago.
func (n Node) PID() int {
	f, err := os.Open(n.PIDFile)
	if err != nil {
		return 0
	}
	defer f.Close()
	if syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) != syscall.EWOULDBLOCK {
		return 0
	}
	var text [20]byte
	size, _ := f.Read(text[:])
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text[:size])))
	return pid
}

// Start starts the nodes of target that are not running, and returns when they listen.
func (l *Lab) Start(target string) error {
	nodes, err := l.resolve(target)
	if err != nil {
		return err
	}
	var wg sync.WaitGroup
	failures := make([]error, len(l.Nodes))
	err = locked(l.dir, func() error {
		for _, i := range nodes {
			n := l.Nodes[i]
			if n.surelyRunning() {
				continue
			}
			exited, err := l.spawn(n)
			if err != nil {
				return fmt.Errorf("start node %s: %w", n.Name, err)
			}
			wg.Go(func() { failures[i] = n.awaitListening(exited) })
		}
		return nil
	})
	wg.Wait()
	return errors.Join(err, errors.Join(failures...))
}

// surelyRunning is Running, but does not count a process that someone else has just killed.
func (n Node) surelyRunning() bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	for ; n.Running(); time.Sleep(time.Millisecond) {
		if isStopped(n.PID()) || ctx.Err() != nil {
			return true
		}
		if _, err := n.Get(ctx, "/healthz"); err == nil {
			return true
		}
	}
	return false
}

// Program returns the path of the tidewater program that the lab's nodes are started with.
func (l *Lab) Program() (string, error) {
	if l.launch.Binary != "" {
		return l.launch.Binary, nil
	}
	return os.Executable()
}

// spawn starts a node's process, and returns a channel that gets its exit code as a shell gives it.
func (l *Lab) spawn(n Node) (<-chan int, error) {
	binary, err := l.Program()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(n.Data, 0o700); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	pidFile, err := os.Create(n.PIDFile + ".new")
	if err != nil {
		return nil, err
	}
	defer pidFile.Close()
	if err := syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX); err != nil {
		return nil, err
	}

	// The node's parent is a shell that only waits for it. An orphan that is killed lingers as a zombie
	// until init looks, which in a container may be never, and to `kill -0` it seems alive.
	cmd := exec.Command("/bin/sh", "-c", `"$@" 4>&- & echo $! >&3; exec 4>&-; wait $!`, "sh", binary, "lab", "node", "--dir", l.dir, n.Name)
	if l.launch.Tied {
		cmd.Args = append(cmd.Args, "--tied-to", strconv.Itoa(os.Getpid()))
	}
	cmd.Stdout, cmd.Stderr = log, log
	started, startedEnd, err := os.Pipe() // closed once the shell has written the file
	if err != nil {
		return nil, err
	}
	defer started.Close()
	cmd.ExtraFiles = []*os.File{pidFile, startedEnd} // the lock goes with the file
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(l.threadsPerNode())}, os.Environ()...)
	if err := errors.Join(startOnCores(cmd, l.Cores), startedEnd.Close()); err != nil {
		return nil, err
	}
	exited := make(chan int, 1)
	go func() {
		_ = cmd.Wait() // the code says it all
		exited <- cmd.ProcessState.ExitCode()
	}()
	if _, err := io.Copy(io.Discard, started); err != nil {
		return nil, err
	}
	return exited, os.Rename(pidFile.Name(), n.PIDFile)
}

// threadsPerNode is half as many again as a node's share of the cores, since the adjudicator's node needs more than its
// share. If each took the whole machine for its own, their schedulers and collectors would spend it looking for work.
// GOMAXPROCS in the environment overrides this.
func (l *Lab) threadsPerNode() int {
	cores := runtime.NumCPU()
	if l.Cores > 0 {
		cores = min(cores, l.Cores)
	}
	return max(2, (cores*3/2+len(l.Nodes)-1)/len(l.Nodes))
}

func (n Node) awaitListening(exited <-chan int) error {
	ctx, cancel := context.WithTimeout(context.Background(), listenWait)
	defer cancel()
	for {
		select {
		case code := <-exited:
			if code > 0 && code < 128 { // and not stopped by another command
				return n.ended()
			}
			return nil
		case <-time.After(10 * time.Millisecond):
		}
		if _, err := n.Get(ctx, "/healthz"); err == nil || ctx.Err() != nil {
			return nil
		}
	}
}

// Kill ends the nodes of target with SIGKILL. What they wrote stays in the page cache, synced or not.
func (l *Lab) Kill(target string) error {
	return l.withProcesses(target, processes.kill)
}

// PowerOff is Kill, but the nodes also lose what they had not synced.
func (l *Lab) PowerOff(target string) error {
	return l.withProcesses(target, func(running processes) error {
		err := running.kill()
		if err != nil {
			return err
		}
		for pid, n := range running {
			err = errors.Join(err, fault.LoseUnsynced(n.Data, l.ledgerDir(n), rand.New(rand.NewPCG(l.Seed, uint64(pid)))))
		}
		return err
	})
}

// Pause stops the nodes of target with SIGSTOP.
func (l *Lab) Pause(target string) error {
	return l.withProcesses(target, func(running processes) error {
		return running.signal(syscall.SIGSTOP, signalWait, func(pid int) bool { return isStopped(pid) || running.gone(pid) })
	})
}

// Resume wakes the nodes of target with SIGCONT.
func (l *Lab) Resume(target string) error { return l.withProcesses(target, processes.resume) }

// Stutter stops the nodes of target for a part of every period, as a machine that is short of processor time
// would, until ctx ends. It leaves them running.
func (l *Lab) Stutter(ctx context.Context, target string, stopped, period time.Duration) error {
	if stopped <= 0 || stopped >= period {
		return fmt.Errorf("cannot stop a node for %v in every %v; give a part of the period", stopped, period)
	}
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		wake := time.After(stopped)
		err := l.Pause(target)
		<-wake
		if err = errors.Join(err, l.Resume(target)); err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

// Drain ends the nodes of target with SIGTERM, and waits for them.
func (l *Lab) Drain(target string) error {
	return l.withProcesses(target, func(running processes) error { return running.signal(syscall.SIGTERM, signalWait, running.gone) })
}

// Down stops all nodes and keeps their data.
func (l *Lab) Down() error {
	return l.withProcesses(All, func(running processes) error {
		if running.resume() == nil && running.signal(syscall.SIGTERM, drainWait, running.gone) == nil {
			return nil
		}
		return running.kill()
	})
}

// processes are running nodes, by process id.
type processes map[int]Node

// gone reports whether a process has ended, and its files and ports are free.
func (p processes) gone(pid int) bool { return p[pid].PID() != pid }

func (l *Lab) withProcesses(target string, f func(processes) error) error {
	nodes, err := l.resolve(target)
	if err != nil {
		return err
	}
	return locked(l.dir, func() error {
		running := processes{}
		for _, i := range nodes {
			if pid := l.Nodes[i].PID(); pid != 0 {
				running[pid] = l.Nodes[i]
			}
		}
		return f(running)
	})
}

func (p processes) kill() error {
	return p.signal(syscall.SIGKILL, signalWait, p.gone)
}

func (p processes) resume() error {
	return p.signal(syscall.SIGCONT, signalWait, func(pid int) bool { return !isStopped(pid) })
}

// signal signals all processes first, so that they fail together, and then waits for the effect.
func (p processes) signal(signal syscall.Signal, patience time.Duration, done func(pid int) bool) error {
	for pid, n := range p {
		if err := syscall.Kill(pid, signal); err != nil && err != syscall.ESRCH {
			return fmt.Errorf("signal node %s (process %d): %w", n.Name, pid, err)
		}
	}
	deadline := time.Now().Add(patience)
	for pid, n := range p {
		for !done(pid) {
			if time.Now().After(deadline) {
				return fmt.Errorf("node %s (process %d) has not obeyed the signal %q after %v", n.Name, pid, signal, patience)
			}
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}
