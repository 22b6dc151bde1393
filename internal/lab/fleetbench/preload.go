package fleetbench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

type preloadOptions struct {
	logPath                                       string
	objectSize                                    testbed.ByteSize
	health                                        workload.HealthRange
	segmentCount, concurrency, maxConnectionCount int
}

type preloadResult struct {
	SegmentCount      int     `json:"segments"`
	RetryCount        int64   `json:"retries"`
	SegmentsPerSecond float64 `json:"segments_per_second"`
}

func newPreloadCommand() *cobra.Command {
	options := preloadOptions{objectSize: 29 << 10, health: workload.HealthRange{Min: 52, Max: 60}}
	command := &cobra.Command{
		Use:   "preload",
		Short: "Create an account, a bucket and a write log, and upload objects straight to the nodes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.segmentCount < 1 || options.concurrency < 1 || options.objectSize < 1 ||
				options.objectSize > ids.MaxSegmentSize {
				return fmt.Errorf("expected at least 1 segment of 1 to %d bytes and a positive --concurrency",
					ids.MaxSegmentSize)
			}
			return runSession(
				command, func(session *testbed.Session) error { return runPreload(command, session, options) },
			)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.logPath, "log", "", "write log to create; it holds the access key")
	flags.IntVar(&options.segmentCount, "segments", 10_000, "number of objects, one segment each")
	flags.Var(&options.objectSize, "size", "size of every object")
	flags.Var(&options.health, "health", "range of the segments' health")
	flags.IntVar(&options.concurrency, "concurrency", 256, "number of uploads in progress")
	flags.IntVar(
		&options.maxConnectionCount, "connections", 0, "limit of node connections (default: from the descriptor limit)",
	)
	return requireFlags(command, "log")
}

func runPreload(command *cobra.Command, session *testbed.Session, options preloadOptions) error {
	log, err := os.OpenFile(options.logPath, os.O_RDWR|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	header := workload.LogHeader{Bucket: "lab-" + strings.ToLower(rand.Text()), ObjectSize: int(options.objectSize)}
	customer, err := createCustomer(command, session, &header, options.maxConnectionCount)
	if err != nil {
		return err
	}
	defer customer.Close()
	err = workload.WriteLogHeader(log, header)
	_, seekError := log.Seek(0, io.SeekStart)
	objects, _, replayError := workload.ReplayLog(log)
	if err := errors.Join(err, seekError, replayError); err != nil {
		return err
	}

	var retryCount atomic.Int64
	startedAt := time.Now()
	err = workload.ForEachIndex(options.segmentCount, options.concurrency, func(int) error {
		index := objects.AddKey()
		if index%max(options.segmentCount/10, 1) == 0 {
			session.Logf("%d segments started, %d retries", index, retryCount.Load())
		}
		store := workload.ClientStore{Client: customer, MaxPieces: options.health.Draw(mathrand.IntN)}
		ctx, cancel := context.WithTimeout(command.Context(), adminTimeout)
		defer cancel()
		return poll.WaitUntil(ctx, time.Second, func() error {
			err := objects.Put(ctx, store, index)
			if err != nil && retryCount.Add(1) == 1 {
				session.Logf("First failed upload: %v", err)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return testbed.PrintResult(
		command,
		preloadResult{
			options.segmentCount,
			retryCount.Load(),
			float64(options.segmentCount) / time.Since(startedAt).Seconds(),
		},
	)
}

// createCustomer creates header.Bucket in a new account, and sets header.Credentials.
func createCustomer(
	command *cobra.Command, session *testbed.Session, header *workload.LogHeader, maxConnectionCount int,
) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(command.Context(), adminTimeout)
	defer cancel()
	if _, err := session.Admin.CreateAccount(ctx, header.Bucket, admin.AccountLimits{}); err != nil {
		return nil, err
	}
	key, err := session.Admin.CreateKey(ctx, header.Bucket, admin.KeyScope{})
	if err != nil {
		return nil, err
	}
	header.Credentials = client.Credentials{AccessKey: key.AccessKey, SecretKey: key.SecretKey}
	customer, err := client.New(client.Options{
		Coordinators: session.Config.Coordinators, AuthorityPEM: session.Config.AuthorityPEM,
		Credentials: header.Credentials, MaxNodeConnections: maxConnectionCount,
	})
	if err != nil {
		return nil, err
	}
	if _, err := customer.CreateBucket(ctx, header.Bucket); err != nil {
		return nil, errors.Join(err, customer.Close())
	}
	return customer, nil
}
