package faults

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/lab/testbed"
)

// CheckAbandonedWrite requires that a request whose client has disconnected undoes no later
// write. CheckLinearizable does not, because it lets a failed write take effect at any time.
const CheckAbandonedWrite Check = "abandoned_write"

// abandonTimeout is below the shortest pause, so the client disconnects before the gateway resumes.
const abandonTimeout = 300 * time.Millisecond

// laterWrite is an acknowledged put that followed an abandoned request for its key.
type laterWrite struct {
	key  string
	size int
}

// keyRequest sends a request for key.
type keyRequest func(ctx context.Context, key string) error

func (r *run) pauseGatewayWithAbandonedWrites(ctx context.Context, fault schedule.Fault) error {
	name := fault.Targets[0]
	if err := r.Pause(name); err != nil {
		return err
	}
	gateway := newS3Store("http://"+r.environment.processes[name].Address, r.GetCredentials())
	var requests, puts sync.WaitGroup
	defer puts.Wait()
	for method, sendRequest := range r.listAbandonedRequests(gateway) {
		size := r.allocateSize(smallSize)
		write := laterWrite{key: fmt.Sprintf("abandoned/%s/%d", method, size), size: size}
		requests.Go(func() {
			requestContext, cancel := context.WithTimeout(ctx, abandonTimeout)
			defer cancel()
			// A gateway that has just been restarted may refuse the connection instead.
			if errors.Is(sendRequest(requestContext, write.key), context.DeadlineExceeded) {
				puts.Go(func() { r.runLaterWrite(ctx, write) })
			}
		})
	}
	err := poll.SleepFor(ctx, fault.Duration)
	requests.Wait()
	return errors.Join(err, r.Resume(name))
}

func (r *run) listAbandonedRequests(gateway s3Store) map[string]keyRequest {
	return map[string]keyRequest{
		"put": func(ctx context.Context, key string) error {
			return gateway.putObject(ctx, key, generateContent(r.allocateSize(smallSize)))
		},
		"delete": gateway.deleteObject,
		"copy": func(ctx context.Context, key string) error {
			source := testbed.Bucket + "/" + agedKeys.getKey(1)
			_, err := gateway.CopyObject(ctx, &s3.CopyObjectInput{Bucket: s3Bucket, Key: &key, CopySource: &source})
			return err
		},
	}
}

func (r *run) runLaterWrite(ctx context.Context, write laterWrite) {
	if r.newGoCustomer("later").runPut(ctx, write.key, write.size) != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.laterWrites = append(r.laterWrites, write)
}

// checkLaterWrites runs on the healed cluster.
func (r *run) checkLaterWrites(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	for _, write := range r.laterWrites {
		size, err := goStore{r.Client}.headObject(ctx, write.key)
		if err != nil {
			return err
		}
		r.report.expect(CheckAbandonedWrite, size == write.size,
			"key %s has size %d, expected the later write of size %d", write.key, size, write.size)
	}
	return nil
}
