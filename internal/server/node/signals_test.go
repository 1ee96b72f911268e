package node

import (
	"bufio"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

func TestNodeOutlivesItsTerminalAndItsLog(t *testing.T) {
	const beTheNode = "TIDEWATER_TEST_NODE"
	if os.Getenv(beTheNode) != "" {
		options := loneNode(t)
		options.Logger = NewLogger(os.Stderr, slog.LevelInfo)
		ended := make(chan error, 1)
		go func() { ended <- Run(t.Context(), options) }()
		t.Cleanup(func() { <-ended })
		_, _ = io.Copy(io.Discard, os.Stdin)
		options.Logger.Info("nobody reads this")
		return
	}
	node := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	node.Env = append(os.Environ(), beTheNode+"=1")
	input, _ := node.StdinPipe()
	log, _ := node.StderrPipe()
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(log)
	awaitLine(t, lines, "the node has started")
	if err := node.Process.Signal(syscall.SIGHUP); err != nil {
		t.Fatal(err)
	}
	awaitLine(t, lines, "SIGHUP is ignored")
	log.Close()
	input.Close()
	if err := node.Wait(); err != nil {
		t.Errorf("with its log closed, the node ended with %v", err)
	}
}

func TestLogThatIsNotReadStopsNobody(t *testing.T) {
	log, out := io.Pipe()
	defer log.Close()
	logger := NewLogger(out, slog.LevelDebug)
	for range 2 * maxQueuedLines {
		logger.Info("a flood")
	}
	lines := bufio.NewScanner(log)
	for range maxQueuedLines / 2 {
		awaitLine(t, lines, "a flood")
	}
	logger.Info("the end")
	if line := awaitLine(t, lines, "the end"); !strings.Contains(line, "dropped_before=102") {
		t.Errorf("after lines were dropped it logs %q", line)
	}
}

func awaitLine(t *testing.T, lines *bufio.Scanner, text string) string {
	t.Helper()
	for lines.Scan() {
		if strings.Contains(lines.Text(), text) {
			return lines.Text()
		}
	}
	t.Fatalf("the log has ended without %q", text)
	return ""
}
