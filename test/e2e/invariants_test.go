package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

const (
	invariantBucket   = "invariants"
	recreatedBucket   = "recreated"
	streamSegmentSize = 16 << 10
	// streamSegmentCount makes each upload a stream, which the fault schedules never store.
	streamSegmentCount = 3
	listedPrefixCount  = 12
	// callInterval limits the load; nothing waits on it.
	callInterval = 50 * time.Millisecond
)

// invariantRun checks the operations that "nimbara-lab faults" does not make.
type invariantRun struct {
	mutex sync.Mutex
	// caseCounts has the number of successful calls of each kind.
	caseCounts map[string]int
	// incrementedValues has each counter value that an acknowledged write replaced.
	incrementedValues map[int]bool
}

func (run *invariantRun) countCase(kind string) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.caseCounts[kind]++
}

// waitForCases returns once every kind of call has succeeded again, or ctx has ended.
func (run *invariantRun) waitForCases(ctx context.Context, t *testing.T, kinds ...string) {
	t.Helper()
	for _, kind := range kinds {
		expectedCount := 0
		devtest.WaitUntil(t, func(context.Context) error {
			run.mutex.Lock()
			defer run.mutex.Unlock()
			if expectedCount == 0 {
				expectedCount = run.caseCounts[kind] + 1
			}
			if ctx.Err() == nil && run.caseCounts[kind] < expectedCount {
				return fmt.Errorf("the successful calls are %v, expected another %q", run.caseCounts, kind)
			}
			return nil
		})
	}
}

func putText(
	ctx context.Context, customer *client.Client, bucket, key, text string, conditions client.Conditions,
) error {
	_, err := customer.Put(
		ctx, bucket, key, strings.NewReader(text), int64(len(text)), client.PutOptions{Conditions: conditions},
	)
	return err
}

func readWholeObject(ctx context.Context, customer *client.Client, bucket, key string) (client.Object, []byte, error) {
	reader, err := customer.Get(ctx, bucket, key, client.GetOptions{})
	if err != nil {
		return client.Object{}, nil, err
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	return reader.Object, content, err
}

// incrementCounter requires that no two conditional writes replace the same value.
func (run *invariantRun) incrementCounter(ctx context.Context, customer *client.Client) error {
	object, content, err := readWholeObject(ctx, customer, invariantBucket, "counter")
	if err != nil {
		return err
	}
	value, err := strconv.Atoi(string(content))
	if err != nil {
		return err
	}
	err = putText(
		ctx, customer, invariantBucket, "counter", strconv.Itoa(value+1), client.Conditions{IfMatch: object.ETag},
	)
	if errors.Is(err, client.ErrPreconditionFailed) {
		run.countCase("conflict")
		return nil
	} else if err != nil {
		return err
	}
	run.countCase("increment")
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if run.incrementedValues[value] {
		return fmt.Errorf("two conditional writes replaced the counter value %d, expected at most one", value)
	}
	run.incrementedValues[value] = true
	return nil
}

// overwriteStream stores a repetition of one byte, so that a mix of versions is visible.
func (run *invariantRun) overwriteStream(ctx context.Context, customer *client.Client, version byte) error {
	content := bytes.Repeat([]byte{version}, streamSegmentCount*streamSegmentSize)
	_, err := customer.Put(
		ctx,
		invariantBucket,
		"stream",
		bytes.NewReader(content),
		client.UnknownSize,
		client.PutOptions{ETag: strconv.Itoa(int(version))},
	)
	if err == nil {
		run.countCase("stream write")
	}
	return err
}

func (run *invariantRun) readStream(ctx context.Context, customer *client.Client) error {
	object, content, err := readWholeObject(ctx, customer, invariantBucket, "stream")
	version, _ := strconv.Atoi(object.ETag) // A failed Get has neither an ETag nor content.
	if bytes.Count(content, []byte{byte(version)}) != len(content) ||
		(err == nil && len(content) != streamSegmentCount*streamSegmentSize) {
		return fmt.Errorf("the read of version %d returned %d bytes, expected all of that version",
			version, len(content))
	}
	if err == nil {
		run.countCase("stream read")
	}
	return err
}

func (run *invariantRun) recreateBucket(ctx context.Context, customer *client.Client) error {
	switch err := customer.DeleteBucket(ctx, recreatedBucket); {
	case errors.Is(err, client.ErrBucketNotEmpty):
		run.countCase("refused deletion")
		return nil
	case err == nil:
		run.countCase("bucket deletion")
	case !errors.Is(err, client.ErrBucketNotFound):
		return err
	}
	// An earlier attempt with an unknown outcome may have created the bucket.
	if _, err := customer.CreateBucket(ctx, recreatedBucket); !errors.Is(err, client.ErrBucketAlreadyOwned) {
		return err
	}
	return nil
}

// writeToRecreatedBucket requires that reader, whose cached bucket ID may be outdated,
// sees an acknowledged object although its bucket is being deleted.
func (run *invariantRun) writeToRecreatedBucket(ctx context.Context, writer, reader *client.Client, key string) error {
	if err := putText(ctx, writer, recreatedBucket, key, key, client.Conditions{}); err == nil {
		if _, content, err := readWholeObject(ctx, reader, recreatedBucket, key); err != nil || string(content) != key {
			return errors.Join(err, fmt.Errorf("the acknowledged object %s has the content %q", key, content))
		}
		run.countCase("write to a recreated bucket")
	} else if !errors.Is(err, client.ErrBucketNotFound) {
		return err
	}
	return nil
}

// emptyRecreatedBucket also deletes the objects of writes whose outcome was unknown.
func emptyRecreatedBucket(ctx context.Context, customer *client.Client) error {
	page, err := customer.List(ctx, recreatedBucket, client.ListOptions{})
	for _, object := range page.Objects {
		err = errors.Join(err, customer.Delete(ctx, recreatedBucket, object.Key, client.Conditions{}))
	}
	if errors.Is(err, client.ErrBucketNotFound) || errors.Is(err, client.ErrObjectNotFound) {
		return nil
	}
	return err
}

func formatListedPrefix(index int) string { return fmt.Sprintf("listed/%02d/", index) }

// listPrefixes requires every common prefix once and in order, across pages and shards.
func (run *invariantRun) listPrefixes(ctx context.Context, customer *client.Client) error {
	var actual, expected []string
	for page, err := range customer.ListPages(ctx, invariantBucket, client.ListOptions{Prefix: "listed/", Delimiter: "/", Limit: 5}) {
		if err != nil {
			return err
		}
		actual = append(actual, page.CommonPrefixes...)
	}
	for index := range listedPrefixCount {
		expected = append(expected, formatListedPrefix(index))
	}
	if !slices.Equal(actual, expected) {
		return fmt.Errorf("the common prefixes are %v, expected %v", actual, expected)
	}
	run.countCase("listing")
	return nil
}

func newStreamingClient(t *testing.T, cluster *devtest.Cluster) *client.Client {
	t.Helper()
	options, err := client.LoadOptionsFile(cluster.GetClientConfigPath())
	testcheck.RequireNoError(t, err)
	options.SegmentSize = streamSegmentSize
	customer, err := client.New(options)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, customer.Close()) })
	return customer
}

// Conditional writes, streams, bucket deletions and grouped listings run with garbage
// collection, while each leader is killed or paused and six nodes are restarted.
func TestClientInvariantsHoldWhileProcessesFail(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(
		t,
		devtest.NewShape(49),
		getFastGCSettings(map[string]string{"upload.stream_timeout": "20s", "repair.threshold": "45"}),
	)
	run := &invariantRun{caseCounts: map[string]int{}, incrementedValues: map[int]bool{}}
	first := newStreamingClient(t, cluster)
	second := newStreamingClient(t, cluster)
	third := newStreamingClient(t, cluster)
	_, err := first.CreateBucket(t.Context(), invariantBucket)
	testcheck.RequireNoError(
		t,
		errors.Join(
			err,
			putText(t.Context(), first, invariantBucket, "counter", "0", client.Conditions{}),
			run.overwriteStream(t.Context(), first, 1),
		),
	)
	for index := range 4 * listedPrefixCount {
		testcheck.RequireNoError(
			t,
			putText(
				t.Context(),
				first,
				invariantBucket,
				fmt.Sprint(formatListedPrefix(index/4), index),
				"",
				client.Conditions{},
			),
		)
	}

	stopContext, stopLoops := context.WithCancel(t.Context())
	defer stopLoops()
	loops, loopContext := errgroup.WithContext(stopContext)
	for _, call := range []func(iteration int) error{
		func(int) error { return run.incrementCounter(t.Context(), first) },
		func(int) error { return run.incrementCounter(t.Context(), second) },
		func(int) error { return run.incrementCounter(t.Context(), third) },
		func(iteration int) error { return run.overwriteStream(t.Context(), first, byte(iteration)) },
		func(int) error { return run.readStream(t.Context(), second) },
		func(int) error { return run.listPrefixes(t.Context(), third) },
		func(int) error { return run.recreateBucket(t.Context(), first) },
		func(iteration int) error {
			if err := run.writeToRecreatedBucket(t.Context(), second, third, strconv.Itoa(iteration)); err != nil {
				return err
			}
			return emptyRecreatedBucket(t.Context(), second)
		},
	} {
		loops.Go(func() error {
			for iteration := 0; loopContext.Err() == nil; iteration++ {
				if err := call(iteration); err != nil && !errors.Is(err, client.ErrUnavailable) {
					return err
				}
				time.Sleep(callInterval)
			}
			return nil
		})
	}
	kinds := []string{
		"increment",
		"conflict",
		"stream write",
		"stream read",
		"listing",
		"bucket deletion",
		"refused deletion",
		"write to a recreated bucket",
	}
	for group := range ids.GroupID(cluster.Options.ShardCount + 1) {
		waitForCoordinatorsReady(t, cluster)
		var leader string
		devtest.WaitUntil(t, func(ctx context.Context) error {
			topology, err := cluster.Router.GetTopology(ctx)
			if err != nil || topology.Leaders[group] == "" {
				return errors.Join(err, fmt.Errorf("group %s has no leader", group))
			}
			leader = topology.Leaders[group]
			return nil
		})
		stop, resume := cluster.Kill, cluster.Start
		if group%2 == 1 {
			stop, resume = cluster.Pause, cluster.Resume
		}
		names := append(formatNodeNames(0, 6), leader)
		testcheck.RequireNoError(t, stop(names...))
		run.waitForCases(loopContext, t, kinds...)
		testcheck.RequireNoError(t, resume(names...))
		run.waitForCases(loopContext, t, kinds...)
	}
	stopLoops()
	testcheck.RequireNoError(t, loops.Wait())
	t.Logf("successful calls: %v", run.caseCounts)

	// No overwrite, failed upload or bucket deletion leaves a segment behind.
	waitForCoordinatorsReady(t, cluster)
	testcheck.RequireNoError(t, emptyRecreatedBucket(t.Context(), second))
	cluster.WaitForStatus(t, "only the segments of the counter and the stream", func(status admin.Status) bool {
		return status.Segments.Total == 1+streamSegmentCount
	})
	waitForGCCycles(t, cluster, 3)
	if report := runVerify(t, cluster); report.MissingPieces+report.CorruptPieces != 0 || report.Unrecoverable != 0 {
		t.Errorf("admin verify reported %+v, expected every listed piece", report)
	}
	_, content, err := readWholeObject(t.Context(), third, invariantBucket, "counter")
	if value, _ := strconv.Atoi(string(content)); err != nil || value < len(run.incrementedValues) {
		t.Errorf("the counter is %q with error %v, expected at least the %d acknowledged increments",
			content, err, len(run.incrementedValues))
	}
}

// The shards have no leader while the nodes and the worker already run, and then the
// coordinators start one by one.
func TestColdStartWithLateCoordinatorsDeletesNothing(t *testing.T) {
	t.Parallel()
	cluster := startAuditCluster(
		t, getFastGCSettings(map[string]string{"repair.paused": "true", "containment.deadline": "25s"}),
	)
	nodes := cluster.requireNoPenalty()
	expected := runVerify(t, cluster.Cluster)
	testcheck.RequireNoError(t, cluster.Down())

	testcheck.RequireNoError(t, cluster.Start(append(cluster.listNames(0, auditNodeCount/2), "worker-0")...))
	for index := range cluster.Options.CoordinatorCount {
		name := fmt.Sprint("coordinator-", index)
		testcheck.RequireNoError(t, cluster.Start(name))
		devtest.WaitUntil(t, func(ctx context.Context) error {
			topology, err := cluster.Router.GetTopology(ctx)
			if err == nil && topology.Coordinators[index].State == router.StateUnreachable {
				err = fmt.Errorf("%s is unreachable", name)
			}
			return err
		})
	}
	waitForOfflineCount(t, cluster.Cluster, auditNodeCount/2)
	waitForGCCycles(t, cluster.Cluster, 3)
	testcheck.RequireNoError(t, cluster.Start(cluster.listNames(auditNodeCount/2, auditNodeCount)...))
	for index, node := range cluster.requireNoPenalty() {
		if node.PieceCount < nodes[index].PieceCount {
			t.Errorf("node %s holds %d pieces that are not lost, expected %d",
				node.NodeID, node.PieceCount, nodes[index].PieceCount)
		}
	}
	waitForGCCycles(t, cluster.Cluster, 3)
	actual := runVerify(t, cluster.Cluster)
	if actual.VerifiedPieces < expected.VerifiedPieces || actual.MissingPieces != 0 {
		t.Errorf("admin verify reported %+v, expected %d verified pieces", actual, expected.VerifiedPieces)
	}
}
