package node

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// ignoreTerminal keeps the node running when its terminal or the reader of its log goes away, and when an operator
// sends SIGHUP, as to PostgreSQL. Those signals stay harmless after stop, since the node may still log as it ends.
func ignoreTerminal(logger *slog.Logger) (stop func()) {
	// SIGTTOU would pause a node that logs to its terminal from the background.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGTTOU)
	hangUps, stopped := make(chan os.Signal, 1), make(chan struct{})
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		for {
			select {
			case <-hangUps:
				logger.Warn("SIGHUP is ignored: a node takes up new passwords and certificates by itself; to apply any other change, send SIGTERM and start it again")
			case <-stopped:
				return
			}
		}
	}()
	return func() { close(stopped) }
}
