// Package verify measures durability from the pieces on the nodes instead of from
// metadata: it reads every piece that a segment record lists and checks it against
// the root. It reports nothing to the cluster, so it penalises no node.
package verify

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// concurrentPages overlaps the slowest node of one page with the next pages.
	concurrentPages = 8
	// concurrentNodes limits the nodes that one page reads from at once.
	concurrentNodes = 1024
	// poolShareDivisor leaves connections for another user of the pool, and for those that are being closed.
	poolShareDivisor = 3
	// memoryLimit bounds the piece bytes of all calls in flight.
	memoryLimit = 512 << 20
	// DefaultNodeTimeout is the default of Config.NodeTimeout.
	DefaultNodeTimeout = 10 * time.Second
	// defaultRetryDelay spreads maxAttempts refused calls over 7.5 s.
	defaultRetryDelay = 500 * time.Millisecond
)

// Cluster provides the fleet and the authority to read from it.
// fleetwatch.Watcher implements it.
type Cluster interface {
	fleet.Source
	GetKeyring() *order.Keyring
	GetControlTime() clustertime.Time
}

// PageSource calls visit with successive pages of records, which visit may retain.
type PageSource func(ctx context.Context, visit func([]record.View) error) error

// Config holds the dependencies of VerifySegments.
type Config struct {
	Cluster Cluster
	Pool    *piecerpc.Pool
	// NodeTimeout limits the time in which a node sends nothing. A failed call is repeated while the cluster
	// considers the node online, for at most maxAttempts in all.
	NodeTimeout time.Duration
	// RetryDelay precedes the second attempt, and doubles for each further one.
	RetryDelay time.Duration
	// FirstShareOnly reads one share of each piece, which shows that the node holds it.
	// It is off by default because it does not detect damage to the other shares.
	FirstShareOnly bool
	// NeedsAllShares, if set, selects the exceptions from FirstShareOnly. It is called concurrently.
	NeedsAllShares func(record.View, ids.PieceNumber) bool
	// HasFailed, if set, reports a node that has used up its attempts in an earlier pass. Until it succeeds, each
	// of its batches gets one attempt.
	HasFailed func(ids.NodeAlias) bool
	// DelayBudget, if set, leaves the pieces of a much slower node unread.
	DelayBudget *DelayBudget
	// Checkpoint, if set, makes VerifyCluster and a reconciliation resumable.
	Checkpoint *CheckpointFile
	// BatchSegmentCount, if not 0, replaces the default number of segments that a reconciliation processes at once.
	BatchSegmentCount int
	// ObservePage, if set, is called concurrently with each page that step has processed.
	ObservePage func(step string, page []record.View)
	// ReportDefects, if set, is called concurrently, once per page, with the segments
	// that have a listed piece that did not verify. Its error ends the run.
	ReportDefects func(ctx context.Context, page []record.View, defects []Defects) error
}

// GetMaxConcurrentNodes returns the number of nodes that one user of Pool may call at once.
func (config Config) GetMaxConcurrentNodes() int {
	return max(config.Pool.GetMaxConnections()/poolShareDivisor, 1)
}

// Defects lists the pieces of one segment that did not verify.
type Defects struct {
	Segment record.View
	// Invalid pieces are missing or corrupt.
	Invalid, Unread []ids.PieceNumber
}

// pieceOutcome is the result of reading one slot.
type pieceOutcome uint8

const (
	slotEmpty pieceOutcome = iota
	pieceUnread
	pieceVerified
	pieceMissing
	pieceCorrupt
)

// pieceRead is one piece to read, and the destination of its outcome.
type pieceRead struct {
	segment *record.View
	number  ids.PieceNumber
	outcome *pieceOutcome
}

type verifier struct {
	config              Config
	memory, nodePermits *semaphore.Weighted
	scheduler           *transfer.Scheduler

	// mutex guards the following fields.
	mutex       sync.Mutex
	nodes       map[ids.NodeAlias]*nodeState
	nodeReports map[ids.NodeID]*NodeReport
	report      Report
}

// VerifySegments verifies every record of source, in memory that does not depend on
// their number. A segment that is repaired meanwhile may be reported with its
// earlier pieces.
func VerifySegments(ctx context.Context, config Config, source PageSource) (Report, error) {
	return newVerifier(config).verifyPages(ctx, source, func([]record.View) {})
}

func newVerifier(config Config) *verifier {
	config.NodeTimeout = cmp.Or(config.NodeTimeout, DefaultNodeTimeout)
	config.RetryDelay = cmp.Or(config.RetryDelay, defaultRetryDelay)
	scheduler := transfer.NewScheduler(transfer.SchedulerConfig{
		Pool:           config.Pool,
		Keys:           config.Cluster.GetKeyring(),
		GetControlTime: config.Cluster.GetControlTime,
		IsUnreported:   true,
	})
	return &verifier{
		scheduler:   scheduler,
		config:      config,
		memory:      semaphore.NewWeighted(memoryLimit),
		nodePermits: semaphore.NewWeighted(int64(config.GetMaxConcurrentNodes())),
		nodes:       map[ids.NodeAlias]*nodeState{},
		nodeReports: map[ids.NodeID]*NodeReport{},
		report: Report{
			MinVerifiedPieces:     ids.TotalPieces,
			UnrecoverableSegments: []ids.SegmentID{},
			Nodes:                 []NodeReport{},
		},
	}
}

// verifyPages adds the pages to the report in the order of source, and calls observeReport after each.
func (run *verifier) verifyPages(ctx context.Context, source PageSource, observeReport func(page []record.View)) (Report, error) {
	pages, pagesContext := errgroup.WithContext(ctx)
	pages.SetLimit(concurrentPages)
	lastReported := make(chan struct{})
	close(lastReported)
	sourceError := source(pagesContext, func(page []record.View) error {
		previousReported, reported := lastReported, make(chan struct{})
		lastReported = reported
		pages.Go(func() error {
			outcomes, err := run.verifyPage(pagesContext, page)
			if err != nil {
				return err
			}
			select {
			case <-previousReported:
			case <-pagesContext.Done():
				return pagesContext.Err()
			}
			run.addPage(page, outcomes)
			observeReport(page)
			close(reported)
			return nil
		})
		return pagesContext.Err()
	})
	if err := pages.Wait(); err != nil {
		return Report{}, err
	}
	if sourceError != nil {
		return Report{}, sourceError
	}
	return run.completeReport(), nil
}

func (run *verifier) verifyPage(ctx context.Context, page []record.View) ([][ids.TotalPieces]pieceOutcome, error) {
	outcomes := make([][ids.TotalPieces]pieceOutcome, len(page))
	readsByNode := map[ids.NodeAlias][]pieceRead{}
	for index := range page {
		for number := range ids.PieceNumber(ids.TotalPieces) {
			if slot := page[index].GetSlot(number); !slot.IsEmpty() {
				outcomes[index][number] = pieceUnread
				readsByNode[slot.Alias] = append(
					readsByNode[slot.Alias], pieceRead{&page[index], number, &outcomes[index][number]},
				)
			}
		}
	}
	nodes, nodesContext := errgroup.WithContext(ctx)
	nodes.SetLimit(concurrentNodes)
	for alias, reads := range readsByNode {
		nodes.Go(func() error { return run.readNode(nodesContext, alias, reads) })
	}
	if err := nodes.Wait(); err != nil {
		return nil, err
	}
	if reportDefects := run.config.ReportDefects; reportDefects != nil {
		if err := reportDefects(ctx, page, listDefects(page, outcomes)); err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

func (run *verifier) addPage(page []record.View, outcomes [][ids.TotalPieces]pieceOutcome) {
	if observePage := run.config.ObservePage; observePage != nil {
		observePage("read the listed pieces", page)
	}
	view, _ := run.config.Cluster.GetView()
	assessor := ranking.NewAssessor(view)
	run.mutex.Lock()
	defer run.mutex.Unlock()
	for index := range page {
		run.addSegment(page[index], &outcomes[index], assessor)
	}
}

func listDefects(page []record.View, outcomes [][ids.TotalPieces]pieceOutcome) (list []Defects) {
	for index, segment := range page {
		defects := Defects{Segment: segment}
		for number, outcome := range outcomes[index] {
			switch outcome {
			case pieceMissing, pieceCorrupt:
				defects.Invalid = append(defects.Invalid, ids.PieceNumber(number))
			case pieceUnread:
				defects.Unread = append(defects.Unread, ids.PieceNumber(number))
			case slotEmpty, pieceVerified:
			}
		}
		if len(defects.Invalid)+len(defects.Unread) > 0 {
			list = append(list, defects)
		}
	}
	return list
}
