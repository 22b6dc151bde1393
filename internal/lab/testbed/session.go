package testbed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/rpc/fleetwatch"
)

// Session is an operator's connection to a cluster on any hosts.
type Session struct {
	*devcluster.Clients
	Fleet *fleetwatch.Watcher

	progress  io.Writer
	startedAt time.Time
}

func newSession(progress io.Writer) *Session {
	return &Session{progress: progress, startedAt: time.Now()}
}

// RunSession calls use with a session on the running cluster that configPath names.
func RunSession(ctx context.Context, configPath string, progress io.Writer, use func(*Session) error) (err error) {
	session := newSession(progress)
	if session.Clients, err = devcluster.NewClients(configPath); err != nil {
		return err
	}
	defer session.Close()
	return session.watchFleet(ctx, func() error { return use(session) })
}

// Logf reports progress.
func (session *Session) Logf(format string, arguments ...any) {
	_, _ = fmt.Fprintf(
		session.progress, "[%5.1fs] %s\n", time.Since(session.startedAt).Seconds(), fmt.Sprintf(format, arguments...),
	)
}

// watchFleet keeps session.Fleet current while use runs.
func (session *Session) watchFleet(ctx context.Context, use func() error) (err error) {
	watchContext, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	if session.Fleet, err = fleetwatch.New(watchContext, session.Router, slog.New(slog.DiscardHandler)); err != nil {
		return err
	}
	watchResult := make(chan error)
	go func() { watchResult <- session.Fleet.Run(watchContext) }()
	err = use()
	stopWatching()
	return errors.Join(err, <-watchResult)
}
