package storm

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/lab/links"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// EfficiencyFigures relates a repair to the work that it did and to the capacity of the links.
type EfficiencyFigures struct {
	// UsefulBytes counts 29 pieces for each repaired segment, and each piece that repair has listed.
	UsefulBytes              uint64  `json:"useful_bytes"`
	UsefulMegabytesPerSecond float64 `json:"useful_mb_per_second"`
	// TimeOverUseful is SecondsToFinished over UsefulBytes at the bandwidth limit.
	TimeOverUseful float64 `json:"time_over_useful,omitempty"`
	// WorkerPeakMebibytes is the highest resident size of any worker.
	WorkerPeakMebibytes         int64   `json:"worker_peak_mib"`
	WorkerCPUSecondsPerGigabyte float64 `json:"worker_cpu_seconds_per_gb"`

	// The remaining figures need emulated links. TimeOverLinks is SecondsToFinished over the time in
	// which all remaining links together carry UsefulBytes.
	TimeOverLinks float64 `json:"time_over_links,omitempty"`
	// TimeOverHolders is the same if no line can send more than the pieces that its nodes hold. Fast lines then idle while
	// slow ones supply the rest of each segment's 29 pieces.
	TimeOverHolders float64 `json:"time_over_holders,omitempty"`
	// LinkBytesOverUseful includes the bytes of customers and audits.
	LinkBytesOverUseful float64 `json:"link_bytes_over_useful,omitempty"`
	// SlowestSixthShare is the new bytes of a node among the sixth with the slowest links, over the mean.
	SlowestSixthShare float64 `json:"slowest_sixth_share,omitempty"`
}

// repairWork is the difference between the segment records before and after a repair.
type repairWork struct {
	readBytes, writtenBytes uint64
	writtenBytesByNodeID    map[string]uint64
	// heldBytesByNodeID has the pieces of the repaired segments before the repair.
	heldBytesByNodeID map[string]uint64
}

func (storm *run) readRecords(ctx context.Context) (map[ids.SegmentID]record.View, error) {
	records := map[ids.SegmentID]record.View{}
	err := storm.VisitSegments(ctx, func(segment record.View) { records[segment.GetID()] = segment })
	return records, err
}

// measureWork omits the segments that have been deleted since recordsBefore.
func (storm *run) measureWork(ctx context.Context, recordsBefore map[ids.SegmentID]record.View) (repairWork, error) {
	view, _ := storm.Fleet.GetView()
	work := repairWork{writtenBytesByNodeID: map[string]uint64{}, heldBytesByNodeID: map[string]uint64{}}
	bytesByAlias := make([]uint64, view.Nodes.GetAliasLimit())
	heldBytesByAlias := make([]uint64, view.Nodes.GetAliasLimit())
	err := storm.VisitSegments(ctx, func(segment record.View) {
		before, isOld := recordsBefore[segment.GetID()]
		pieceSize := uint64(segment.GetPieceSize())
		previousBytes := work.writtenBytes
		for number := range ids.PieceNumber(ids.TotalPieces) {
			if alias := segment.GetSlot(number).Alias; isOld && alias != before.GetSlot(number).Alias {
				bytesByAlias[alias] += pieceSize
				work.writtenBytes += pieceSize
			}
		}
		if work.writtenBytes > previousBytes {
			work.readBytes += ids.RequiredPieces * pieceSize
			for number := range ids.PieceNumber(ids.TotalPieces) {
				heldBytesByAlias[before.GetSlot(number).Alias] += pieceSize
			}
		}
	})
	for node := range view.Nodes.AllNodes() {
		work.writtenBytesByNodeID[node.ID.String()] = bytesByAlias[node.Alias]
		work.heldBytesByNodeID[node.ID.String()] = heldBytesByAlias[node.Alias]
	}
	return work, err
}

// setEfficiency needs the RepairFigures. workerCPU and linkBytes were used during the repair.
func (storm *run) setEfficiency(work repairWork, workerCPU time.Duration, linkBytes int64) error {
	result := &storm.result
	result.UsefulBytes = work.readBytes + work.writtenBytes
	if result.UsefulBytes == 0 {
		return nil
	}
	usefulBytes := float64(result.UsefulBytes)
	result.UsefulMegabytesPerSecond = usefulBytes / 1e6 / result.SecondsToFinished
	result.TimeOverUseful = result.SecondsToFinished * float64(storm.options.BandwidthLimit) / usefulBytes
	result.WorkerCPUSecondsPerGigabyte = workerCPU.Seconds() / (usefulBytes / 1e9)
	result.LinkBytesOverUseful = float64(linkBytes) / usefulBytes
	storm.setLinkFigures(work)

	workers, err := storm.ListProcesses(devcluster.RoleWorker)
	for _, worker := range workers {
		if worker.PID == 0 {
			continue // Its zone was destroyed.
		}
		peakBytes, readError := measure.ReadPeakResidentBytes(worker.PID)
		result.WorkerPeakMebibytes = max(result.WorkerPeakMebibytes, peakBytes>>20)
		err = errors.Join(err, readError)
	}
	return err
}

func (storm *run) setLinkFigures(work repairWork) {
	type linkLoad struct {
		links.Spec
		writtenBytes uint64
	}
	isLost := storm.getFaultyNodeIDs()
	var loads []linkLoad
	specsByLine := map[int]links.Spec{}
	heldBytesByLine := map[int]uint64{}
	for nodeIndex, link := range storm.Links.ListLinks() {
		if nodeID := storm.nodes[nodeIndex].NodeID; !isLost[nodeID] {
			spec := link.GetSpec()
			loads = append(loads, linkLoad{Spec: spec, writtenBytes: work.writtenBytesByNodeID[nodeID]})
			specsByLine[link.GetLineIndex()] = spec
			heldBytesByLine[link.GetLineIndex()] += work.heldBytesByNodeID[nodeID]
		}
	}
	var total links.Spec
	var sources []sourceLine
	for lineIndex, spec := range specsByLine {
		sources = append(sources, sourceLine{bytesPerSecond: spec.FromNodeBytesPerSecond, heldBytes: float64(heldBytesByLine[lineIndex])})
		total.ToNodeBytesPerSecond += spec.ToNodeBytesPerSecond
		total.FromNodeBytesPerSecond += spec.FromNodeBytesPerSecond
	}
	if total.ToNodeBytesPerSecond == 0 {
		return
	}
	readSeconds := float64(work.readBytes) / total.FromNodeBytesPerSecond
	writeSeconds := float64(work.writtenBytes) / total.ToNodeBytesPerSecond
	storm.result.TimeOverLinks = storm.result.SecondsToFinished / max(readSeconds, writeSeconds)
	storm.result.TimeOverHolders = storm.result.SecondsToFinished / max(computeReadSeconds(sources, float64(work.readBytes)), writeSeconds)

	slices.SortStableFunc(loads, func(left, right linkLoad) int {
		return cmp.Compare(left.ToNodeBytesPerSecond, right.ToNodeBytesPerSecond)
	})
	slowest := loads[:len(loads)/6]
	var slowestBytes uint64
	for _, load := range slowest {
		slowestBytes += load.writtenBytes
	}
	meanBytes := float64(work.writtenBytes) / float64(len(loads))
	storm.result.SlowestSixthShare = float64(slowestBytes) / float64(len(slowest)) / meanBytes
}

type sourceLine struct{ bytesPerSecond, heldBytes float64 }

// computeReadSeconds returns the time in which sources send readBytes if each sends at its rate until it has sent all that
// it holds. No schedule is faster. It reorders sources.
func computeReadSeconds(sources []sourceLine, readBytes float64) (seconds float64) {
	slices.SortFunc(sources, func(left, right sourceLine) int {
		return cmp.Compare(left.heldBytes/left.bytesPerSecond, right.heldBytes/right.bytesPerSecond)
	})
	var bytesPerSecond float64
	for _, source := range sources {
		bytesPerSecond += source.bytesPerSecond
	}
	for _, source := range sources {
		seconds = readBytes / bytesPerSecond
		if seconds*source.bytesPerSecond <= source.heldBytes {
			break
		}
		readBytes -= source.heldBytes
		bytesPerSecond -= source.bytesPerSecond
	}
	return seconds
}
