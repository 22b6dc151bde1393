package inspect

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// lostUpload is an unfinished upload with an unrecoverable segment.
type lostUpload struct {
	Account string `json:"account"`
	Bucket  string `json:"bucket"`
	// Key is empty unless the upload is a multipart one.
	Key              string `json:"key"`
	SegmentCount     uint32 `json:"unrecoverable_segments"`
	ExpiresInSeconds int64  `json:"expires_in_seconds"`
}

type lostUploadReport struct {
	LostUploadCount int          `json:"lost_upload_count"`
	LostUploads     []lostUpload `json:"lost_uploads"`
	AbortedCount    int          `json:"aborted_upload_count"`
}

func newLostUploadsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lost-uploads",
		Short: "List or abort the unfinished uploads that have an unrecoverable segment",
		Long: "List or abort the unfinished uploads that have an unrecoverable segment.\n\n" +
			"They belong to no object, and cannot be completed unless their nodes return.\n" +
			"--abort leaves those that may still recover, because their nodes are neither retired nor without the pieces.",
		Args: cobra.NoArgs,
	}
	aborts := command.Flags().Bool("abort", false, "abort the permanently lost ones before their expiry")
	limit := command.Flags().Uint32("limit", defaultObjectLimit, "list at most this many; --abort covers all")
	ignoresUnknownNodes := addUnknownNodesFlag(command)
	return bindAction(command, func(ctx context.Context, cluster cluster, _ []string) (lostUploadReport, error) {
		if *aborts {
			err := cmp.Or(cluster.checkRouteToNodes(ctx), cluster.checkUnknownNodes(ctx, *ignoresUnknownNodes))
			if err != nil {
				return lostUploadReport{}, err
			}
		}
		return cluster.findLostUploads(ctx, *limit, *aborts)
	}, func(report lostUploadReport) []string {
		if *aborts {
			return report.formatLines(fmt.Sprintf("%d were aborted, and %d may still recover",
				report.AbortedCount, report.LostUploadCount-report.AbortedCount))
		}
		return report.formatLines(abortAdvice)
	})
}

const abortAdvice = `"nimbara admin lost-uploads --abort" removes those that are permanently lost`

func (cluster cluster) findLostUploads(ctx context.Context, limit uint32, aborts bool) (lostUploadReport, error) {
	report := lostUploadReport{LostUploads: []lostUpload{}}
	var answeringAliases []uint32
	if aborts {
		var err error
		answeringAliases, err = cluster.findAnsweringNodes(ctx)
		if err != nil {
			return report, err
		}
	}
	for shard := range ids.ShardID(cluster.shardCount) {
		response, err := cluster.scanLostUploads(ctx, &restorepb.FindLostUploadsRequest{
			Shard: uint32(shard), Limit: limit - uint32(len(report.LostUploads)), Aborts: aborts, AnsweringAliases: answeringAliases,
		})
		if err != nil {
			return report, fmt.Errorf("scan the uploads of shard %d: %w", shard, err)
		}
		report.LostUploadCount += int(response.TotalCount)
		report.AbortedCount += int(response.AbortedCount)
		for _, upload := range response.Uploads {
			report.LostUploads = append(report.LostUploads, lostUpload{
				Account:          upload.Account,
				Bucket:           upload.Bucket,
				Key:              upload.Key,
				SegmentCount:     upload.SegmentCount,
				ExpiresInSeconds: upload.RemainingNanos / int64(time.Second),
			})
		}
	}
	return report, nil
}

// scanLostUploads repeats request with the results of reads, while that aborts further uploads.
func (cluster cluster) scanLostUploads(ctx context.Context, request *restorepb.FindLostUploadsRequest,
) (*restorepb.FindLostUploadsResponse, error) {
	callShard := func() (*restorepb.FindLostUploadsResponse, error) {
		return backup.CallReconciliation(ctx, cluster.coordinators, ids.ShardID(request.Shard).Group(),
			restorepb.ReconciliationClient.FindLostUploads, request)
	}
	first, err := callShard()
	for last := first; err == nil && len(last.UnprovenSegments) > 0; {
		if request.InvalidPieces, err = cluster.readInvalidPieces(ctx, last.UnprovenSegments); err != nil {
			return nil, err
		}
		last, err = callShard()
		if last.GetAbortedCount() == 0 {
			break
		}
		first.AbortedCount += last.AbortedCount
	}
	return first, err
}

func (cluster cluster) readInvalidPieces(ctx context.Context, records []*shardpb.SegmentRecord) (pieces []*shardpb.InvalidPieces, err error) {
	page, err := verify.ParseRecords(records)
	if err != nil {
		return nil, err
	}
	config, stop := cluster.startVerifier(ctx, verify.DefaultNodeTimeout)
	defer stop()
	view, _ := cluster.fleet.GetView()
	config.ReportDefects = func(_ context.Context, _ []record.View, segments []verify.Defects) error {
		for _, defects := range segments {
			invalid, _ := convertDefects(defects, view.Nodes)
			pieces = append(pieces, invalid)
		}
		return nil
	}
	_, err = verify.VerifySegments(ctx, config, func(_ context.Context, visit func([]record.View) error) error { return visit(page) })
	return pieces, err
}

func (report lostUploadReport) formatLines(remark string) []string {
	if report.LostUploadCount == 0 {
		return []string{"No unfinished upload has an unrecoverable segment."}
	}
	lines := []string{
		fmt.Sprintf("%d unfinished uploads have an unrecoverable segment; %s", report.LostUploadCount, remark),
		"",
		"ACCOUNT\tBUCKET\tKEY\tUNRECOVERABLE SEGMENTS\tEXPIRES IN",
	}
	for _, upload := range report.LostUploads {
		lines = append(lines, fmt.Sprintf("%s\t%s\t%q\t%d\t%s", upload.Account, upload.Bucket, upload.Key,
			upload.SegmentCount, time.Duration(upload.ExpiresInSeconds)*time.Second))
	}
	return lines
}
