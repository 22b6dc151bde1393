package load

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

const (
	// Uploads warm up with objects of at most maxWarmUpSize, which reach every node with little disk space.
	maxWarmUpSize  = 4 << 20
	maxWarmUpCount = 128
	// The links count as idle once they carry less than idleByteCount in idleInterval. Audits never stop.
	idleInterval  = 500 * time.Millisecond
	idleByteCount = 1 << 20
)

// meteredStore passes each request to a random one of stores, and measures it.
type meteredStore struct {
	workload.Store
	stores    []workload.Store
	latencies measure.Recorder
	byteCount atomic.Int64
}

func (store *meteredStore) Put(ctx context.Context, bucket, key string, content []byte) error {
	defer store.latencies.Record(time.Now(), false, nil)
	store.byteCount.Add(int64(len(content)))
	return store.stores[rand.IntN(len(store.stores))].Put(ctx, bucket, key, content)
}

func (store *meteredStore) Get(ctx context.Context, bucket, key string, output io.Writer) error {
	defer store.latencies.Record(time.Now(), false, nil)
	err := store.stores[rand.IntN(len(store.stores))].Get(ctx, bucket, key, output)
	if buffer, hasLength := output.(interface{ Len() int }); hasLength {
		store.byteCount.Add(int64(buffer.Len()))
	}
	return err
}

// measurement is one run on a cluster.
type measurement struct {
	bed     *testbed.Testbed
	options Options
	loop    measure.ClosedLoop
	objects *workload.Objects

	downloadOrder []int
	downloadCount atomic.Int64
}

func measureCluster(
	ctx context.Context, bed *testbed.Testbed, options Options, loop measure.ClosedLoop,
) (Result, error) {
	objects, err := workload.NewObjects(testbed.Bucket, int(options.ObjectSize))
	if err != nil {
		return Result{}, err
	}
	run := &measurement{bed: bed, options: options, loop: loop, objects: objects, downloadOrder: rand.Perm(options.getPreloadCount())}
	if options.Operation != Upload {
		if err := run.preloadObjects(ctx); err != nil {
			return Result{}, err
		}
	}
	if options.UsesS3 {
		if err := bed.RestartGateways(ctx); err != nil {
			return Result{}, err
		}
	}
	bed.Logf("Running %s with concurrency %d", options.Operation, loop.Concurrency)
	measureOperation := run.measureTransfers
	if options.Operation == Audit {
		measureOperation = run.measureAudits
	}
	result, err := measureOperation(ctx)
	if err != nil {
		return result, err
	}
	bed.Logf("Reading %d objects back", objects.CountKeys())
	defer bed.BypassLinks()()
	store := workload.ClientStore{Client: bed.Client}
	return result, objects.CheckAll(ctx, store, options.getSaturatingConcurrency()).FirstError
}

// preloadObjects has a client of its own, so that the measured one learns nothing from the bypassed links.
func (run *measurement) preloadObjects(ctx context.Context) error {
	run.bed.Logf("Preloading %d objects", run.options.getPreloadCount())
	defer run.bed.BypassLinks()()
	preloader, err := run.bed.NewClient()
	if err != nil {
		return err
	}
	err = workload.ForEachIndex(run.options.getPreloadCount(), run.options.getSaturatingConcurrency(), func(int) error {
		return run.objects.Put(ctx, workload.ClientStore{Client: preloader}, run.objects.AddKey())
	})
	return errors.Join(err, preloader.Close())
}

func (run *measurement) measureAudits(ctx context.Context) (result Result, err error) {
	audits, err := newStripeAudits(ctx, run.bed)
	if err != nil {
		return result, err
	}
	defer audits.pool.Close()
	result.LoopResult, err = run.loop.MeasureOperation(
		run.bed.CPU, 1, func() error { return audits.auditRandomStripe(ctx) },
	)
	return result, err
}

func (run *measurement) newMeteredStore() *meteredStore {
	clientStore := workload.ClientStore{Client: run.bed.Client}
	if !run.options.UsesS3 {
		return &meteredStore{Store: clientStore, stores: []workload.Store{clientStore}}
	}
	store := &meteredStore{Store: clientStore}
	for _, gateway := range run.bed.Gateways {
		store.stores = append(store.stores, gateway)
	}
	return store
}

func (run *measurement) newOperation(
	ctx context.Context, objects *workload.Objects, store workload.Store,
) func() error {
	if run.options.Operation == Upload {
		return func() error { return objects.Put(ctx, store, objects.AddKey()) }
	}
	if run.options.HasHardDisks {
		// Reading the objects in turn gives the disks' caches the most time to evict each. In the order of their
		// uploads, a disk's head would already be at the next piece.
		return func() error {
			return objects.Get(ctx, store, run.downloadOrder[int(run.downloadCount.Add(1))%len(run.downloadOrder)])
		}
	}
	return func() error { return objects.Get(ctx, store, rand.IntN(run.options.getPreloadCount())) }
}

func (run *measurement) measureTransfers(ctx context.Context) (result Result, err error) {
	if err := run.warmUpClient(ctx); err != nil {
		return result, err
	}
	store := run.newMeteredStore()
	initialLinkBytes := run.countLinkBytes()
	finishDiskMeter := run.bed.StartDiskMeter()
	result.LoopResult, err = run.loop.MeasureOperation(run.bed.CPU, 1, run.newOperation(ctx, run.objects, store))
	if err != nil {
		return result, err
	}
	latencies := store.latencies.GetSamples()
	meanSize := int(store.byteCount.Load()) / len(latencies)
	result.SetCPUPerGiB(meanSize)
	result.MegabytesPerSecond = result.OperationsPerSecond * float64(meanSize) / 1e6
	measuredLatencies := latencies[len(latencies)-result.Operations:]
	result.TransferP50Milliseconds = measuredLatencies.GetQuantileMilliseconds(0.5)
	result.TransferP99Milliseconds = measuredLatencies.GetQuantileMilliseconds(0.99)

	if err := run.waitUntilLinksAreIdle(ctx); err != nil {
		return result, err
	}
	result.DiskPerOperation = finishDiskMeter(len(latencies), run.options.NodeCount)
	var segmentCount, pieceCount, usefulBytes int64
	err = run.bed.VisitSegments(ctx, func(view record.View) {
		segmentCount++
		for number := range ids.PieceNumber(ids.TotalPieces) {
			if !view.GetSlot(number).IsEmpty() {
				pieceCount++
				usefulBytes += int64(view.GetPieceSize())
			}
		}
	})
	if run.options.Operation == Download {
		usefulBytes = store.byteCount.Load()
	}
	result.MeanPieceCount = float64(pieceCount) / float64(segmentCount)
	result.LinkBytesRatio = float64(run.countLinkBytes()-initialLinkBytes) / float64(usefulBytes)
	return result, err
}

// warmUpClient leaves no object behind.
func (run *measurement) warmUpClient(ctx context.Context) error {
	loop := measure.ClosedLoop{Concurrency: 4, Duration: run.options.WarmUp, MaxOperationCount: 1 << 62}
	store := run.newMeteredStore()
	if run.options.Operation == Download {
		_, err := loop.RepeatOperation(1, run.newOperation(ctx, run.objects, store))
		return err
	}
	objects, err := workload.NewObjects(testbed.Bucket, min(run.options.ObjectSize.GetMeanBytes(), maxWarmUpSize))
	if err != nil {
		return err
	}
	loop.MaxOperationCount = maxWarmUpCount
	if _, err := loop.RepeatOperation(1, run.newOperation(ctx, objects, store)); err != nil {
		return err
	}
	if err := run.waitUntilLinksAreIdle(ctx); err != nil {
		return err
	}
	return workload.ForEachIndex(objects.CountKeys(), loop.Concurrency, func(index int) error {
		return objects.Delete(ctx, store, index)
	})
}

// countLinkBytes returns the bytes in the direction of the pieces.
func (run *measurement) countLinkBytes() int64 {
	if run.options.Operation == Upload {
		return run.bed.Links.SumTraffic().ToNodeBytes
	}
	return run.bed.Links.SumTraffic().FromNodeBytes
}

// waitUntilLinksAreIdle waits for the pieces that uploads store after their acknowledgement.
func (run *measurement) waitUntilLinksAreIdle(ctx context.Context) error {
	for run.options.Operation == Upload {
		previousCount := run.countLinkBytes()
		if err := poll.SleepFor(ctx, idleInterval); err != nil {
			return err
		}
		if run.countLinkBytes()-previousCount < idleByteCount {
			break
		}
	}
	return nil
}
