// Package verify measures durability from the pieces on the nodes instead of from
// metadata: it reads every piece that a segment record lists and checks it against
// the root. It reports nothing to the cluster, so it penalises no node.
package verify

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/clustertime"
	"github.com/nimbara/nimbara/internal/fleet"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/order"
	"github.com/nimbara/nimbara/internal/piecerpc"
	"github.com/nimbara/nimbara/internal/record"
	"github.com/nimbara/nimbara/internal/settings"
)

const (
	// concurrentPages overlaps the slowest node of one page with the next pages.
	concurrentPages = 8
	// concurrentNodes limits the nodes that one page reads from at once.
	concurrentNodes = 1024
	// memoryLimit bounds the piece bytes of all calls in flight.
	memoryLimit = 512 << 20
	// maxListedSegments bounds Report.UnrecoverableSegments.
	maxListedSegments = 100
	// DefaultNodeTimeout is the default of Config.NodeTimeout.
	DefaultNodeTimeout = 10 * time.Second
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
	// NodeTimeout limits one call to a node. A node is skipped for the rest of the run
	// after two consecutive calls fail, or one if the cluster considers it offline.
	NodeTimeout time.Duration
	// FirstShareOnly reads one share of each piece, which shows that the node holds it.
	FirstShareOnly bool
	// ReportDefects, if set, is called concurrently, once per page, with the segments
	// that have a listed piece that did not verify. Its error ends the run.
	ReportDefects func(ctx context.Context, defects []Defects) error
}

// Defects lists the pieces of one segment that did not verify.
type Defects struct {
	Segment record.View
	// Invalid pieces are missing or corrupt.
	Invalid, Unread []ids.PieceNumber
}

// Report is the result of a verification. Every count is of verified pieces: a piece
// that is marked lost counts if it verifies, and one on an unreachable node does not.
type Report struct {
	Segments int `json:"segments"`
	// BelowThreshold counts the segments below repair.threshold.
	BelowThreshold int `json:"below_threshold"`
	// Unrecoverable counts the segments below ids.RequiredPieces.
	Unrecoverable int `json:"unrecoverable"`
	// MinVerifiedPieces is ids.TotalPieces if there is no segment.
	MinVerifiedPieces int `json:"min_verified_pieces"`

	VerifiedPieces int64 `json:"verified_pieces"`
	MissingPieces  int64 `json:"missing_pieces"`
	CorruptPieces  int64 `json:"corrupt_pieces"`
	// UnreadPieces counts the pieces of unreachable nodes, and those that a node refused to serve.
	UnreadPieces     int64 `json:"unread_pieces"`
	UnreachableNodes int   `json:"unreachable_nodes"`
	// UnrecoverableSegments lists at most maxListedSegments.
	UnrecoverableSegments []ids.SegmentID `json:"unrecoverable_segments"`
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
	config Config
	memory *semaphore.Weighted

	// mutex guards nodes and report.
	mutex  sync.Mutex
	nodes  map[ids.NodeAlias]*nodeState
	report Report
}

// VerifySegments verifies every record of source, in memory that does not depend on
// their number. A segment that is repaired meanwhile may be reported with its
// earlier pieces.
func VerifySegments(ctx context.Context, config Config, source PageSource) (Report, error) {
	if config.NodeTimeout == 0 {
		config.NodeTimeout = DefaultNodeTimeout
	}
	run := &verifier{
		config: config,
		memory: semaphore.NewWeighted(memoryLimit),
		nodes:  map[ids.NodeAlias]*nodeState{},
		report: Report{MinVerifiedPieces: ids.TotalPieces, UnrecoverableSegments: []ids.SegmentID{}},
	}
	pages, pagesContext := errgroup.WithContext(ctx)
	pages.SetLimit(concurrentPages)
	sourceError := source(pagesContext, func(page []record.View) error {
		pages.Go(func() error { return run.verifyPage(pagesContext, page) })
		return pagesContext.Err()
	})
	if err := pages.Wait(); err != nil {
		return Report{}, err
	}
	if sourceError != nil {
		return Report{}, sourceError
	}
	for _, node := range run.nodes {
		if node.isUnreachable {
			run.report.UnreachableNodes++
		}
	}
	return run.report, nil
}

func (run *verifier) verifyPage(ctx context.Context, page []record.View) error {
	outcomes := make([][ids.TotalPieces]pieceOutcome, len(page))
	readsByNode := map[ids.NodeAlias][]pieceRead{}
	for index := range page {
		for number := range ids.PieceNumber(ids.TotalPieces) {
			if slot := page[index].GetSlot(number); !slot.IsEmpty() {
				outcomes[index][number] = pieceUnread
				readsByNode[slot.Alias] = append(readsByNode[slot.Alias], pieceRead{&page[index], number, &outcomes[index][number]})
			}
		}
	}
	view, _ := run.config.Cluster.GetView()
	nodes, nodesContext := errgroup.WithContext(ctx)
	nodes.SetLimit(concurrentNodes)
	for alias, reads := range readsByNode {
		if node := view.Nodes.GetNode(alias); node != nil {
			nodes.Go(func() error { return run.readNode(nodesContext, node, reads) })
		}
	}
	if err := nodes.Wait(); err != nil {
		return err
	}
	if reportDefects := run.config.ReportDefects; reportDefects != nil {
		if err := reportDefects(ctx, listDefects(page, outcomes)); err != nil {
			return err
		}
	}
	threshold := settings.RepairThreshold.Get(view.Settings)
	run.mutex.Lock()
	defer run.mutex.Unlock()
	for index := range page {
		run.report.addSegment(page[index].GetID(), &outcomes[index], threshold)
	}
	return nil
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

func (report *Report) addSegment(id ids.SegmentID, outcomes *[ids.TotalPieces]pieceOutcome, threshold int) {
	var counts [pieceCorrupt + 1]int64
	for _, outcome := range outcomes {
		counts[outcome]++
	}
	report.VerifiedPieces += counts[pieceVerified]
	report.MissingPieces += counts[pieceMissing]
	report.CorruptPieces += counts[pieceCorrupt]
	report.UnreadPieces += counts[pieceUnread]

	verifiedCount := int(counts[pieceVerified])
	report.Segments++
	report.MinVerifiedPieces = min(report.MinVerifiedPieces, verifiedCount)
	if verifiedCount < threshold {
		report.BelowThreshold++
	}
	if verifiedCount < ids.RequiredPieces {
		report.Unrecoverable++
		if len(report.UnrecoverableSegments) < maxListedSegments {
			report.UnrecoverableSegments = append(report.UnrecoverableSegments, id)
		}
	}
}
