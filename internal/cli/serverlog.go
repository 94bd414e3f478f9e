package cli

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/logqueue"
)

func newLogQueue(output io.Writer, settings config.Log) *logqueue.Queue {
	// Otherwise a write to a closed standard error ends the process. Unlike Ignore, this is not inherited by kernels.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return logqueue.New(output, func(lineCount int) {
		settings.NewLogger(output).Warn("dropped log lines while standard error was blocked", "count", lineCount)
	})
}

// runWithLogger calls run with a logger that neither a blocked nor a closed standard error affects.
func runWithLogger(out *console, settings config.Log, run func(*slog.Logger) error) error {
	queue := newLogQueue(out.stderr, settings)
	defer queue.Close()
	logger := settings.NewLogger(queue)
	slog.SetDefault(logger) // Libraries such as net/http log there.
	return run(logger)
}
