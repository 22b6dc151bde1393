package inspect

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/proto/shardpb"
)

type objectReport struct {
	Size     uint64          `json:"size"`
	Segments []segmentReport `json:"segments"`
}

type segmentReport struct {
	ID           ids.SegmentID `json:"id"`
	Size         uint32        `json:"size"`
	Health       int           `json:"health"`
	Retrievable  int           `json:"retrievable"`
	Inconsistent bool          `json:"inconsistent"`
	// Pieces omits empty slots.
	Pieces []pieceReport `json:"pieces"`
}

type pieceReport struct {
	Number  ids.PieceNumber `json:"number"`
	NodeID  ids.NodeID      `json:"node_id"`
	Lost    bool            `json:"lost"`
	State   fleet.State     `json:"state"`
	Offline bool            `json:"offline"`
	Region  string          `json:"region"`
}

func newObjectCommand() *cobra.Command {
	return bindAction(&cobra.Command{
		Use:   "object BUCKET/KEY [VERSION_ID]",
		Short: "Show the segments of an object and the node of each piece",
		Args:  cobra.RangeArgs(1, 2),
	}, inspectObject, formatObject)
}

type objectLocation struct {
	bucket ids.BucketID
	key    string
	group  ids.GroupID
	// versionID is empty for the current version.
	versionID string
}

// locateObject resolves the arguments BUCKET/KEY [VERSION_ID].
func (cluster cluster) locateObject(ctx context.Context, arguments []string) (objectLocation, error) {
	name := arguments[0]
	bucketName, key, _ := strings.Cut(strings.TrimPrefix(name, "nimbara://"), "/")
	if bucketName == "" || key == "" {
		return objectLocation{}, fmt.Errorf("object is %q, expected BUCKET/KEY", name)
	}
	bucket, err := verify.ResolveBucket(ctx, cluster.coordinators, bucketName)
	return objectLocation{
		bucket:    bucket,
		key:       key,
		versionID: cmp.Or(arguments[1:]...),
		group:     ids.LocateShard(bucket, key, cluster.shardCount).Group(),
	}, err
}

func inspectObject(ctx context.Context, cluster cluster, arguments []string) (objectReport, error) {
	location, err := cluster.locateObject(ctx, arguments)
	if err != nil {
		return objectReport{}, err
	}
	report := objectReport{Segments: []segmentReport{}}
	object, err := cluster.visitObjectSegments(ctx, location, func(records []record.View) error {
		view, _ := cluster.fleet.GetView()
		assessor := ranking.NewAssessor(view)
		for _, segment := range records {
			report.Segments = append(report.Segments,
				newSegmentReport(segment.ToSegment(), assessor, cluster.fleet.GetRegionName))
		}
		return nil
	})
	report.Size = object.GetSize()
	return report, err
}

// visitObjectSegments calls visit with each page of the segments of one version of an object. It returns the last.
func (cluster cluster) visitObjectSegments(
	ctx context.Context, location objectLocation, visit func([]record.View) error,
) (page *shardpb.GetObjectSegmentsResponse, err error) {
	for page == nil || page.GetNextOffset() < page.GetSize() {
		page, err = verify.CallInspection(
			ctx,
			cluster.coordinators,
			location.group,
			shardpb.InspectionClient.GetObjectSegments,
			&shardpb.GetObjectSegmentsRequest{
				BucketId:  uint64(location.bucket),
				Key:       location.key,
				VersionId: location.versionID,
				Offset:    page.GetNextOffset(),
				Version:   page.GetVersion(),
			},
		)
		if err != nil {
			return nil, err
		}
		records, err := verify.ParseRecords(page.GetSegments())
		if err != nil {
			return nil, err
		}
		if err := visit(records); err != nil {
			return nil, err
		}
	}
	return page, nil
}

func newSegmentReport(
	segment *record.Segment, assessor *ranking.Assessor, getRegionName func(fleet.RegionID) string,
) segmentReport {
	nodes := assessor.GetView().Nodes
	counts := assessor.CountSlots(segment)
	report := segmentReport{
		ID:           segment.ID,
		Size:         segment.PlaintextSize,
		Health:       counts.Health,
		Retrievable:  counts.Retrievable,
		Inconsistent: segment.Flags&record.InconsistentCoding != 0,
	}
	for number, slot := range segment.Slots {
		if node := nodes.GetNode(slot.Alias); node != nil {
			report.Pieces = append(report.Pieces, pieceReport{
				Number:  ids.PieceNumber(number),
				NodeID:  node.ID,
				Lost:    slot.Lost,
				State:   node.Facts.Summarize(),
				Offline: node.Facts.MatchesState(fleet.StateOffline),
				Region:  getRegionName(node.Region),
			})
		}
	}
	return report
}

func formatObject(report objectReport) []string {
	lines := []string{fmt.Sprintf("%d bytes in %d segments", report.Size, len(report.Segments))}
	for _, segment := range report.Segments {
		summary := fmt.Sprintf("segment %s: %d bytes, health %d, retrievable %d",
			segment.ID, segment.Size, segment.Health, segment.Retrievable)
		if segment.Inconsistent {
			summary += ", inconsistently coded by its uploader"
		}
		lines = append(lines, "", summary, "PIECE\tNODE\tREGION\tSTATE\tLOST")
		for _, piece := range segment.Pieces {
			lines = append(
				lines,
				fmt.Sprintf("%d\t%s\t%s\t%s\t%t",
					piece.Number, piece.NodeID, piece.Region, piece.State.DescribeWith(piece.Offline), piece.Lost),
			)
		}
	}
	return lines
}
