package faults

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/lab/faults/trace"
	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// arrivalAllowance bounds the time from a worker's start of a transfer to its arrival
// at the node. The cap applies to the former, and the traces record the latter.
const arrivalAllowance = time.Second

// nodeTraces is keyed by node name.
type nodeTraces map[string][]trace.Event

// release is the end of a fault that delayed requests to nodes.
type release struct {
	at    time.Duration
	nodes []string
}

func (r *run) readTraces() (nodeTraces, error) {
	traces := nodeTraces{}
	for _, node := range r.nodes {
		events, err := trace.ReadEvents(host.GetTracePath(r.environment.directory, node.Name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		traces[node.Name] = events
	}
	return traces, nil
}

// checkDurability covers the acknowledged segments that lived long enough for a scan
// to give their ID. segmentSizes has those.
func checkDurability(
	report *report, traces nodeTraces, segmentSizes map[ids.SegmentID]int, acknowledgements []acknowledgement,
) {
	type receipt struct {
		node   string
		number ids.PieceNumber
		at     time.Duration
	}
	receipts := map[ids.SegmentID][]receipt{}
	for name, events := range traces {
		for _, event := range events {
			if event.Kind == trace.KindGet {
				continue
			}
			report.expect(
				CheckSyncedReceipt,
				event.Kind == trace.KindSyncedPut,
				"%s issued a receipt for piece %s before a sync",
				name,
				event.Piece,
			)
			if event.Kind == trace.KindSyncedPut {
				receipts[event.Piece.Segment] = append(
					receipts[event.Piece.Segment],
					receipt{node: name, number: event.Piece.Number, at: event.AnsweredAt},
				)
			}
		}
	}
	segments := map[int]ids.SegmentID{}
	for id, size := range segmentSizes {
		segments[size] = id
	}
	report.MinDurablePieces = ids.TotalPieces
	for _, acknowledged := range acknowledgements {
		id, wasListed := segments[acknowledged.segmentSize]
		if !wasListed {
			continue
		}
		nodes := map[string]bool{}
		numbers := map[ids.PieceNumber]bool{}
		for _, synced := range receipts[id] {
			if synced.at <= acknowledged.at {
				nodes[synced.node] = true
				numbers[synced.number] = true
			}
		}
		pieceCount := min(len(nodes), len(numbers))
		report.MinDurablePieces = min(report.MinDurablePieces, pieceCount)
		report.expect(
			CheckDurableAtAck,
			pieceCount >= ids.MinimumCommitPieces,
			"segment %s had %d synced pieces at its acknowledgement, expected at least %d",
			id,
			pieceCount,
			ids.MinimumCommitPieces,
		)
	}
}

// listRepairTransfers returns the repair and exit transfers that arrived before end, in
// order, without those that one of releases may have delayed.
func listRepairTransfers(traces nodeTraces, end time.Duration, releases []release) (transfers []trace.Event) {
	for name, events := range traces {
		for _, event := range events {
			if event.IsBackground && event.ArrivedAt < end &&
				!slices.ContainsFunc(releases, func(released release) bool {
					return (event.ArrivedAt-released.at).Abs() < arrivalAllowance &&
						slices.Contains(released.nodes, name)
				}) {
				transfers = append(transfers, event)
			}
		}
	}
	slices.SortFunc(transfers, func(first, second trace.Event) int {
		return cmp.Compare(first.ArrivedAt, second.ArrivedAt)
	})
	return transfers
}

// checkRepairCap checks the window that ends at each transfer.
func checkRepairCap(report *report, transfers []trace.Event, bytesPerSecond float64) {
	windowBytes, firstIndex := 0.0, 0
	for _, transfer := range transfers {
		windowBytes += float64(transfer.ByteCount)
		for ; transfer.ArrivedAt-transfers[firstIndex].ArrivedAt > bandwidth.Window; firstIndex++ {
			windowBytes -= float64(transfers[firstIndex].ByteCount)
		}
		report.PeakRepairRate = max(report.PeakRepairRate, windowBytes/bandwidth.Window.Seconds()/bytesPerSecond)
		report.expect(CheckRepairCap, windowBytes <= bytesPerSecond*(bandwidth.Window+arrivalAllowance).Seconds(),
			"repair moved %.0f bytes in %s under a cap of %.0f a second", windowBytes, bandwidth.Window, bytesPerSecond)
	}
}

// checkRepairOrder requires that no preloaded segment of highHealth starts before
// three quarters of those of lowHealth. The rest may be in the workers' open batches.
func checkRepairOrder(report *report, transfers []trace.Event, preloadedHealth map[ids.SegmentID]int) {
	lowCount := 0
	startedLowCount := 0
	isStarted := map[ids.SegmentID]bool{}
	for _, health := range preloadedHealth {
		if health == lowHealth {
			lowCount++
		}
	}
	for _, transfer := range transfers {
		id := transfer.Piece.Segment
		if preloadedHealth[id] == 0 || isStarted[id] {
			continue
		}
		isStarted[id] = true
		if preloadedHealth[id] == lowHealth {
			startedLowCount++
		}
		report.expect(
			CheckRepairOrder,
			preloadedHealth[id] == lowHealth || 4*startedLowCount >= 3*lowCount,
			"the repair of segment %s at health %d started after only %d of the %d at health %d",
			id,
			highHealth,
			startedLowCount,
			lowCount,
			lowHealth,
		)
	}
}
