package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// countedConnection returns its descriptor when it is closed.
type countedConnection struct {
	net.Conn
	release func()
}

func (connection countedConnection) Close() error {
	connection.release()
	return connection.Conn.Close()
}

// limitDescriptors makes dial fail with EMFILE while maxCount of its connections are open.
func limitDescriptors(dial piecerpc.DialFunc, maxCount int64) piecerpc.DialFunc {
	var openCount atomic.Int64
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		release := sync.OnceFunc(func() { openCount.Add(-1) })
		if openCount.Add(1) > maxCount {
			release()
			return nil, syscall.EMFILE
		}
		connection, err := dial(ctx, network, address)
		if err != nil {
			release()
			return nil, err
		}
		return countedConnection{connection, release}, nil
	}
}

func TestCallsWaitForAConnectionOrADescriptor(t *testing.T) {
	const limit = 10
	runWithFleet(t, 40, []nodeProfile{mediumProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(30 << 10)
		for _, poolConfig := range []piecerpc.PoolConfig{
			{Dial: cluster.network.dialNode, MaxConnections: limit}, {Dial: limitDescriptors(cluster.network.dialNode, limit)},
		} {
			config := cluster.newSchedulerConfig(nil)
			config.Pool = piecerpc.NewPool(poolConfig)
			t.Cleanup(config.Pool.Close)
			scheduler := transfer.NewScheduler(config)
			var downloads sync.WaitGroup
			for range 8 {
				downloads.Go(func() {
					for range 2 {
						duration := timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, ids.RequiredPieces)...)
						checkAtMost(t, "the virtual time of a read", duration, 20*time.Second)
					}
				})
			}
			downloads.Wait()
			writes := newSegment(t, 1, 30<<10).newWrites(cluster.holders)
			runWrites(t, scheduler, writes)
			requireOutcome(t, writes, transfer.OutcomeOK)
		}
	})
}

func TestSlowHoldersKeepNoConnectionFromTheirSubstitutes(t *testing.T) {
	runWithFleet(t, ids.TotalPieces, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(3 << 20)
		config := cluster.newSchedulerConfig(nil)
		config.Pool = piecerpc.NewPool(piecerpc.PoolConfig{Dial: cluster.network.dialNode, MaxConnections: 32})
		t.Cleanup(config.Pool.Close)
		scheduler := transfer.NewScheduler(config)
		timeReads(t, scheduler, foreground, stored.newReads(cluster.holders[:32], ids.RequiredPieces)...)
		for _, link := range cluster.links[:48] {
			link.setRate(2000)
		}
		var downloads sync.WaitGroup
		for range 4 {
			downloads.Go(func() {
				for range 2 {
					duration := timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, ids.RequiredPieces)...)
					checkAtMost(t, "the virtual time of a read with 48 trickling holders", duration, 6*time.Second)
				}
			})
		}
		downloads.Wait()
	})
}

// The two sets of holders stand for segments on different nodes of a fleet that is far larger than the pool.
func TestRepeatedReadsNeedNoHandshakesWithFewDescriptors(t *testing.T) {
	runWithFleet(t, ids.TotalPieces, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(30 << 10)
		readTwice := func(maxConnections int, dialError error) error {
			var dialCount atomic.Int64
			dialNode := func(ctx context.Context, network, address string) (net.Conn, error) {
				dialCount.Add(1)
				return cluster.network.dialNode(ctx, network, address)
			}
			config := cluster.newSchedulerConfig(nil)
			config.Pool = piecerpc.NewPool(piecerpc.PoolConfig{Dial: dialNode, MaxConnections: maxConnections})
			t.Cleanup(config.Pool.Close)
			scheduler := transfer.NewScheduler(config)
			for range 2 {
				dialCount.Store(0)
				for holders := range slices.Chunk(cluster.holders[:2*ids.RequiredPieces], ids.RequiredPieces) {
					timeReads(t, scheduler, foreground, stored.newReads(holders, ids.RequiredPieces)...)
				}
			}
			if dialCount.Load() > 0 {
				return fmt.Errorf("%d dials, expected none: %w", dialCount.Load(), dialError)
			}
			return nil
		}
		testcheck.RequireNoError(t, readTwice(2*ids.TotalPieces, errors.New("the pool has enough descriptors")))
		bug := testcheck.KnownBug{Name: "few-descriptors", ExpectedError: errors.New("repeated reads wait for handshakes")}
		testcheck.ExpectFailure(t, bug, func() error { return readTwice(ids.RequiredPieces+1, bug.ExpectedError) })
	})
}
