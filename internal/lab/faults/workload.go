package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// clientsPerStore applies to the Go client and to each gateway.
	clientsPerStore = 4
	// maxThinkTime keeps a run at about 80 calls a second.
	maxThinkTime   = 250 * time.Millisecond
	coldGroupCount = 20
	// staleWriterCount keeps a few commits delayed by several seconds at any time.
	staleWriterCount = 12
	// bulkConcurrency applies to the preload and to the final reads.
	bulkConcurrency = 8

	// The preloaded segments alternate between two levels of health.
	lowHealth, highHealth = 40, 60
	agedSize              = 60 << 10
	// multiShareSize makes half of the preloaded bytes belong to pieces of several shares. A node that
	// serves only audits serves the other pieces whole.
	multiShareSize = 400 << 10
)

// keyGroup is the keys that one listing covers.
type keyGroup struct {
	prefix   string
	keyCount int
}

func (group keyGroup) getKey(index int) string { return fmt.Sprintf("%s%d", group.prefix, index) }

var (
	hotKeys        = keyGroup{prefix: "hot/", keyCount: 3}
	agedKeys       = keyGroup{prefix: "aged/", keyCount: 80}
	multiShareKeys = keyGroup{prefix: "multi-share/", keyCount: 12}
)

func getColdGroup(index int) keyGroup {
	return keyGroup{prefix: fmt.Sprintf("cold/%d/", index), keyCount: 10}
}

func (r *run) newGoCustomer(name string) customer {
	return customer{run: r, name: name, store: goStore{r.Client}}
}

// preloadSegments stores the repair backlog, and notes the health of each segment size.
func (r *run) preloadSegments(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(bulkConcurrency)
	for index := range agedKeys.keyCount {
		size := r.allocateSize(agedSize)
		health := []int{lowHealth, highHealth}[index%2]
		r.preloadedHealth[size] = health
		group.Go(func() error { return r.preloadSegment(ctx, agedKeys.getKey(index), size, health) })
	}
	for index := range multiShareKeys.keyCount {
		size := r.allocateSize(multiShareSize)
		group.Go(func() error { return r.preloadSegment(ctx, multiShareKeys.getKey(index), size, ids.TotalPieces) })
	}
	return group.Wait()
}

// preloadGroup stores each key of keys with pieceCount pieces and a size above minSize.
func (r *run) preloadGroup(ctx context.Context, keys keyGroup, minSize, pieceCount int) error {
	var puts errgroup.Group
	puts.SetLimit(bulkConcurrency)
	for index := range keys.keyCount {
		size := r.allocateSize(minSize)
		puts.Go(func() error { return r.preloadSegment(ctx, keys.getKey(index), size, pieceCount) })
	}
	return puts.Wait()
}

// preloadSegment draws other holders if all pieceCount puts succeeded and a placement rule refused
// the commit. About one in 2,000 random sets of lowHealth holders would not survive a region.
func (r *run) preloadSegment(ctx context.Context, key string, size, pieceCount int) (err error) {
	const maxAttemptCount = 3
	ctx = transfer.WithPieceCount(ctx, pieceCount)
	placementRefusal := fmt.Sprintf(" of %d pieces are ", pieceCount)
	for range maxAttemptCount {
		err = r.newGoCustomer("preload").runPut(ctx, key, size)
		if err == nil || !strings.Contains(err.Error(), placementRefusal) {
			break
		}
	}
	return err
}

// runCustomers makes calls until ctx ends. Failed calls are part of the history.
func (r *run) runCustomers(ctx context.Context) {
	stale, err := r.newStaleStore(ctx)
	r.report.expect(CheckLiveness, err == nil, "the bucket was not resolved before the first fault: %v", err)
	if err != nil {
		return
	}
	defer stale.close()
	var loops sync.WaitGroup
	loopCount := uint64(0)
	startLoop := func(call func(context.Context, *rand.Rand) error) {
		loopCount++
		random := rand.New(rand.NewPCG(r.options.Seed, loopCount))
		loops.Go(func() {
			for poll.SleepFor(ctx, time.Duration(random.Int64N(int64(maxThinkTime)))) == nil {
				_ = call(context.WithoutCancel(ctx), random)
			}
		})
	}
	for index := range clientsPerStore {
		startLoop(
			customer{
				run:        r,
				name:       fmt.Sprintf("go-%d", index),
				isOrdinary: true,
				store:      goStore{r.Client},
			}.runRandomCall,
		)
		for gatewayIndex, gateway := range r.gateways {
			name := fmt.Sprintf("s3-%d-%d", gatewayIndex, index)
			startLoop(
				customer{
					run:        r,
					name:       name,
					isOrdinary: true,
					endpoint:   gateway,
					store:      newS3Store(gateway, r.GetCredentials()),
				}.runRandomCall,
			)
		}
	}
	for index := range staleWriterCount {
		startLoop(customer{run: r, name: fmt.Sprintf("stale-%d", index), store: stale}.runRandomWrite)
	}
	for index := range r.options.CoordinatorCount {
		name := fmt.Sprintf("%s-%d", devcluster.RoleCoordinator, index)
		reader := customer{run: r, name: "direct-" + name, store: directStore{staleStore: stale, coordinator: name}}
		startLoop(func(ctx context.Context, random *rand.Rand) error {
			return reader.runHead(ctx, hotKeys.getKey(random.IntN(hotKeys.keyCount)))
		})
	}
	for range versionedClientCount {
		startLoop(r.versions.runRandomCall)
	}
	loops.Wait()
}

func chooseKey(random *rand.Rand, hotPercentage int) (keyGroup, string) {
	group := hotKeys
	if random.IntN(100) >= hotPercentage {
		group = getColdGroup(random.IntN(coldGroupCount))
	}
	return group, group.getKey(random.IntN(group.keyCount))
}

func (c customer) runRandomWrite(ctx context.Context, random *rand.Rand) error {
	_, key := chooseKey(random, 30)
	if random.IntN(5) == 0 {
		return c.runDelete(ctx, key)
	}
	return c.runPut(ctx, key, c.run.allocateSize(smallSize))
}

func (c customer) runRandomCall(ctx context.Context, random *rand.Rand) error {
	group, key := chooseKey(random, 65)
	isHot := group == hotKeys
	switch percentile := random.IntN(100); {
	case percentile < 25:
		if !isHot {
			// Few pieces put the segment at the limit of the promise, and keep repair busy.
			ctx = transfer.WithPieceCount(ctx, ids.MinimumCommitPieces+random.IntN(3)*random.IntN(20))
		}
		return c.runPut(ctx, key, c.run.allocateSize([]int{smallSize, smallSize, largeSize}[random.IntN(3)]))
	case percentile < 30:
		return c.runMultipart(ctx, key, isHot && random.IntN(20) == 0)
	case percentile < 40:
		return c.runDelete(ctx, key)
	case percentile < 60:
		return c.runGet(ctx, key, nil)
	case percentile < 68:
		return c.runGet(ctx, key, &client.Range{Offset: random.Int64N(smallSize), Length: 1 + random.Int64N(largeSize)})
	case percentile < 75:
		return c.runGet(ctx, key, &client.Range{Offset: -1 - random.Int64N(16<<10)})
	case percentile < 88:
		return c.runHead(ctx, key)
	default:
		return c.runList(ctx, group)
	}
}

// checkAvailability runs on the healed cluster, where every call must succeed.
func (r *run) checkAvailability(ctx context.Context) {
	groups := []keyGroup{hotKeys, agedKeys, multiShareKeys}
	for index := range coldGroupCount {
		groups = append(groups, getColdGroup(index))
	}
	var calls errgroup.Group
	calls.SetLimit(bulkConcurrency)
	startCall := func(call func() error) {
		calls.Go(func() error {
			err := call()
			r.report.expect(CheckLiveness, err == nil, "a call failed after healing: %v", err)
			return nil
		})
	}
	reader := r.newGoCustomer("final")
	for _, group := range groups {
		startCall(func() error { return reader.runList(ctx, group) })
		for index := range group.keyCount {
			startCall(func() error { return reader.runGet(ctx, group.getKey(index), nil) })
		}
	}
	for _, gateway := range r.gateways {
		startCall(func() error {
			// A new client, because the SDK signs with the clock offset that it saw last.
			writer := customer{run: r, name: "final-s3", store: newS3Store(gateway, r.GetCredentials())}
			return writer.runPut(ctx, hotKeys.getKey(0), r.allocateSize(smallSize))
		})
	}
	r.versions.checkContents(ctx)
	_ = calls.Wait() // Failures are violations.
}
