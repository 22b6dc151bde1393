package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

const (
	// A sequentialWriter creates a bucket at each multiple of stepsPerBucket, and otherwise deletes an object at
	// each multiple of stepsPerDeletion.
	stepsPerBucket       = 100
	stepsPerDeletion     = 5
	sequentialObjectSize = 2000
)

// sequentialWriter begins each step after the previous one was acknowledged, so every consistent state of the
// cluster has a prefix of its steps. They alternate between the control group and random shards.
type sequentialWriter struct {
	index int
	// steps may end with one that was never acknowledged.
	steps             []stepTimes
	acknowledgedCount atomic.Int64
}

type stepTimes struct{ begunAt, acknowledgedAt time.Time }

// getTarget returns an empty key for the creation of a bucket.
func (writer *sequentialWriter) getTarget(step int) (bucket, key string, isDeletion bool) {
	bucket = fmt.Sprintf("writer-%d-%d", writer.index, step/stepsPerBucket)
	switch {
	case step%stepsPerBucket == 0:
		return bucket, "", false
	case step%stepsPerDeletion == 0:
		return bucket, fmt.Sprint(step - 3), true
	default:
		return bucket, fmt.Sprint(step), false
	}
}

func getSequentialContent(path string) []byte {
	return bytes.Repeat([]byte(path+"\n"), sequentialObjectSize)[:sequentialObjectSize]
}

func (writer *sequentialWriter) executeStep(ctx context.Context, customer *client.Client, step int) (err error) {
	switch bucket, key, isDeletion := writer.getTarget(step); {
	case key == "":
		if _, err = customer.CreateBucket(ctx, bucket); err != nil {
			_, err = customer.GetBucket(ctx, bucket) // An earlier attempt may have created it.
		}
	case isDeletion:
		err = customer.Delete(ctx, bucket, key, client.Conditions{})
	default:
		content := getSequentialContent(bucket + "/" + key)
		_, err = customer.Put(ctx, bucket, key, bytes.NewReader(content), int64(len(content)), client.PutOptions{})
	}
	return err
}

func (writer *sequentialWriter) run(ctx context.Context, customer *client.Client, interval time.Duration) {
	for step := 0; poll.SleepFor(ctx, interval) == nil; step++ {
		writer.steps = append(writer.steps, stepTimes{begunAt: time.Now()})
		if poll.WaitUntil(ctx, 100*time.Millisecond, func() error { return writer.executeStep(ctx, customer, step) }) != nil {
			return
		}
		writer.steps[step].acknowledgedAt = time.Now()
		writer.acknowledgedCount.Add(1)
	}
}

// checkPaths returns an error unless actual, the writer's buckets and objects, is its state at pointTime.
func (writer *sequentialWriter) checkPaths(actual map[string]bool, pointTime time.Time) error {
	expected := map[string]bool{}
	for step, times := range writer.steps {
		// The point's time is rounded up by at most a millisecond.
		mayBeAbsent := times.acknowledgedAt.IsZero() || times.acknowledgedAt.After(pointTime.Add(-time.Millisecond))
		if mayBeAbsent && maps.Equal(actual, expected) {
			return nil
		}
		if times.begunAt.After(pointTime) {
			break
		}
		bucket, key, isDeletion := writer.getTarget(step)
		expected[bucket+"/"+key] = true
		if isDeletion {
			delete(expected, bucket+"/"+key)
		}
	}
	if maps.Equal(actual, expected) {
		return nil
	}
	missing := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(path string) bool { return actual[path] })
	extra := slices.DeleteFunc(slices.Sorted(maps.Keys(actual)), func(path string) bool { return expected[path] })
	return fmt.Errorf("writer %d lacks %q and has the unexpected %q, compared with its steps up to %s", writer.index, missing, extra, pointTime)
}

// requireWritersState requires that the cluster has exactly the steps up to pointTime, byte for byte. It returns the
// number of objects.
func requireWritersState(t testing.TB, customer *client.Client, writers []*sequentialWriter, pointTime time.Time) (objectCount int) {
	t.Helper()
	buckets, err := customer.ListBuckets(t.Context())
	testcheck.RequireNoError(t, err)
	var reads errgroup.Group
	reads.SetLimit(8)
	var errs []error
	for _, writer := range writers {
		paths := map[string]bool{}
		for _, bucket := range buckets {
			if !strings.HasPrefix(bucket.Name, fmt.Sprintf("writer-%d-", writer.index)) {
				continue
			}
			paths[bucket.Name+"/"] = true
			for page, err := range customer.ListPages(t.Context(), bucket.Name, client.ListOptions{}) {
				testcheck.RequireNoError(t, err)
				for _, object := range page.Objects {
					paths[bucket.Name+"/"+object.Key] = true
					objectCount++
					reads.Go(func() error { return checkSequentialContent(t.Context(), customer, bucket.Name, object.Key) })
				}
			}
		}
		errs = append(errs, writer.checkPaths(paths, pointTime))
	}
	testcheck.RequireNoError(t, errors.Join(append(errs, reads.Wait())...))
	return objectCount
}

func checkSequentialContent(ctx context.Context, customer *client.Client, bucket, key string) error {
	reader, err := customer.Get(ctx, bucket, key, client.GetOptions{})
	if err != nil {
		return fmt.Errorf("get %s/%s: %w", bucket, key, err)
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	if err == nil && !bytes.Equal(content, getSequentialContent(bucket+"/"+key)) {
		err = fmt.Errorf("%s/%s has the wrong content %q", bucket, key, content)
	}
	return err
}
