package servicecmd

import (
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/nimbara/nimbara/internal/base/logwriter"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

const (
	// accessLogFileCount files, including the current one, share the size limit.
	accessLogFileCount = 10
	// accessLogBatchDelay limits the small writes to 50 a second.
	accessLogBatchDelay = 20 * time.Millisecond
	// accessLogStallTimeout is the duration of a write from which the destination counts as blocked.
	accessLogStallTimeout = time.Second
)

// openAccessLog returns a nil logger if the access log is off. It has its own queue and destination, so that
// it never displaces a line of errorLogger. flush must be called before the process ends.
func openAccessLog(settings *config.Gateway, errorLogger *slog.Logger) (logger *slog.Logger, flush func()) {
	var destination io.Writer
	switch settings.AccessLog {
	case config.AccessLogOff:
		return nil, func() {}
	case config.AccessLogStandardOutput:
		destination = os.Stdout
	default:
		destination = openLogFile(&lumberjack.Logger{
			Filename:   settings.AccessLog,
			MaxSize:    int(settings.AccessLogBytes / accessLogFileCount >> 20),
			MaxBackups: accessLogFileCount - 1,
		})
	}
	droppedLineCounter := promauto.NewCounter(prometheus.CounterOpts{
		Name: "nimbara_gateway_access_log_dropped_lines_total",
		Help: "Lines of the access log that were dropped because its destination was blocked or failing.",
	})
	errorLimit := rate.Sometimes{Interval: time.Minute}
	writer := logwriter.New(destination, logwriter.Options{
		BatchDelay:   accessLogBatchDelay,
		StallTimeout: accessLogStallTimeout,
		OnDrop:       func(lineCount int) { droppedLineCounter.Add(float64(lineCount)) },
		OnError: func(err error) {
			errorLimit.Do(func() { errorLogger.Warn("cannot write the access log", "error", err) })
		},
		OnRecovery: func(droppedCount int) {
			errorLogger.Warn("the access log was blocked", "dropped_lines", droppedCount)
		},
	})
	return cli.NewFormattedLogger(writer), func() { writer.Flush(cli.FlushTimeout) }
}
