package cli

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/base/logwriter"
)

// FlushTimeout is the time for which a blocked log delays the end of the process.
const FlushTimeout = 2 * time.Second

const (
	logFormatVariable = "NIMBARA_LOG_FORMAT"
	logLevelVariable  = "NIMBARA_LOG_LEVEL"
)

// These variables are set before a command runs.
var (
	isLogJSON bool
	logLevel  slog.Level
)

var errorOutput *logwriter.Writer

func init() {
	errorOutput = logwriter.New(os.Stderr, logwriter.Options{OnRecovery: func(droppedCount int) {
		NewFormattedLogger(errorOutput).Warn("the log was blocked", "dropped_lines", droppedCount)
	}})
}

func setLogFormat(name string) error {
	if name != "text" && name != "json" {
		return fmt.Errorf("log format is %q, expected text or json", name)
	}
	isLogJSON = name == "json"
	return nil
}

func setLogLevel(name string) error {
	if logLevel.UnmarshalText([]byte(name)) != nil {
		return fmt.Errorf("log level is %q, expected debug, info, warn or error", name)
	}
	return nil
}

// addLogFlags applies the environment variables, which the flags of root then override.
func addLogFlags(root *cobra.Command) error {
	flags := root.PersistentFlags()
	flags.Func("log-format", "log in `FORMAT` text or json (default $"+logFormatVariable+" or text)", setLogFormat)
	flags.Func("log-level", "log from `LEVEL` debug, info, warn or error (default $"+logLevelVariable+" or info)", setLogLevel)
	if err := setLogFormat(cmp.Or(os.Getenv(logFormatVariable), "text")); err != nil {
		return fmt.Errorf("%s: %w", logFormatVariable, err)
	}
	if err := setLogLevel(cmp.Or(os.Getenv(logLevelVariable), "info")); err != nil {
		return fmt.Errorf("%s: %w", logLevelVariable, err)
	}
	return nil
}

func newLoggerWithLevel(output io.Writer, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	output = escapingWriter{output: output, isJSON: isLogJSON}
	if isLogJSON {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// NewFormattedLogger returns a logger with the process's format, to which its level does not apply.
func NewFormattedLogger(output io.Writer) *slog.Logger {
	return newLoggerWithLevel(output, slog.LevelInfo)
}

// NewCommandLogger returns a logger that writes to standard error without blocking.
func NewCommandLogger() *slog.Logger { return newLoggerWithLevel(errorOutput, logLevel) }

// NewLogger is NewCommandLogger for a long-running process. It also takes over the default
// logger of the libraries, and keeps a closed pipe from ending the process.
func NewLogger() *slog.Logger {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	logger := NewCommandLogger()
	slog.SetDefault(logger)
	return logger
}

// reportFailure writes the error that ends program.
func reportFailure(program string, err error) {
	if isLogJSON {
		NewFormattedLogger(errorOutput).Error(program+" failed", "error", err)
		return
	}
	fmt.Fprintf(errorOutput, "%s: %v\n", program, err)
}
