// Package gcadmin defines "nimbara admin gc", which runs and shows garbage collection cycles.
package gcadmin

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/gcpb"
)

// Status describes the last cycle and the schedule.
type Status struct {
	Paused      bool      `json:"paused"`
	Running     bool      `json:"running"`
	Generation  uint64    `json:"generation"`
	CompletedAt time.Time `json:"completed_at,omitzero"`
	NextCycleAt time.Time `json:"next_cycle_at"`
	// WithheldNodes get no filter now because of an audit, a suspension or a pending reconciliation.
	WithheldNodes uint32 `json:"withheld_nodes"`
	Shards        []Pass `json:"shards"`
}

// Pass is one shard's part of a cycle.
type Pass struct {
	Shard           int     `json:"shard"`
	Segments        uint64  `json:"segments"`
	Pieces          uint64  `json:"pieces"`
	Filters         uint32  `json:"filters"`
	FilterBytes     uint64  `json:"filter_bytes"`
	Ranges          uint32  `json:"ranges"`
	DurationSeconds float64 `json:"duration_seconds"`
	Error           string  `json:"error,omitempty"`
}

// NewCommand returns the command to mount under "admin".
func NewCommand() *cobra.Command {
	run := adminaction.Bind(&cobra.Command{
		Use:   "run",
		Short: "Build the filters of every shard now; nodes then fetch them within a few heartbeats",
		Args:  cobra.NoArgs,
	}, runCycle, writeStatus)
	adminaction.SetDefaultTimeout(run, 24*time.Hour)
	status := adminaction.Bind(
		&cobra.Command{Use: "status", Short: "Show the last cycle and when the next is due", Args: cobra.NoArgs},
		func(ctx context.Context, invocation adminaction.Invocation) (Status, error) {
			return callLeader(ctx, invocation.Router, &gcpb.GetStatusRequest{}, gcpb.GarbageAdminClient.GetStatus)
		},
		writeStatus,
	)
	return cli.NewGroup("gc", "Run or inspect garbage collection", run, status)
}

func runCycle(ctx context.Context, invocation adminaction.Invocation) (Status, error) {
	status, err := callLeader(ctx, invocation.Router, &gcpb.RunCycleRequest{}, gcpb.GarbageAdminClient.RunCycle)
	for _, pass := range status.Shards {
		if pass.Error != "" {
			return status, fmt.Errorf("shard %d sends no filter (\"nimbara admin gc status\" shows every shard): %s",
				pass.Shard, pass.Error)
		}
	}
	return status, err
}

func callLeader[Request any](ctx context.Context, coordinators *router.Router, request Request,
	method func(gcpb.GarbageAdminClient, context.Context, Request, ...grpc.CallOption) (*gcpb.Status, error),
) (Status, error) {
	response, err := router.CallMethod(ctx, coordinators, ids.ControlGroup, gcpb.NewGarbageAdminClient, method, request)
	if err != nil {
		return Status{}, err
	}
	status := Status{
		Paused:        response.IsPaused,
		Running:       response.IsRunning,
		Generation:    response.LastCycle.GetGeneration(),
		NextCycleAt:   clustertime.Time(response.NextCycleAt).ToUTC(),
		WithheldNodes: response.WithheldNodeCount,
		Shards:        []Pass{},
	}
	if status.Generation > 0 {
		status.CompletedAt = clustertime.Time(response.LastCycle.CompletedAt).ToUTC()
	}
	for shard, pass := range response.LastCycle.GetPasses() {
		status.Shards = append(status.Shards, Pass{
			Shard:           shard,
			Segments:        pass.SegmentCount,
			Pieces:          pass.PieceCount,
			Filters:         pass.FilterCount,
			FilterBytes:     pass.FilterBytes,
			Ranges:          pass.RangeCount,
			DurationSeconds: time.Duration(pass.DurationNanos).Seconds(),
			Error:           pass.Error,
		})
	}
	return status, nil
}

func writeStatus(output io.Writer, status Status) {
	next := status.NextCycleAt.Format(time.RFC3339)
	switch {
	case status.Paused:
		next = "paused by gc.paused"
	case status.Running:
		next = "running"
	}
	cli.WriteRow(output, "Next cycle", next)
	cli.WriteRow(
		output, "Withheld", fmt.Sprintf("%d nodes are under audit, suspended or not reconciled", status.WithheldNodes),
	)
	if status.Generation == 0 {
		return
	}
	cli.WriteRow(
		output,
		"Last cycle",
		fmt.Sprintf("%d, completed at %s\n", status.Generation, status.CompletedAt.Format(time.RFC3339)),
	)
	cli.WriteRow(output, "SHARD", "SEGMENTS", "PIECES", "FILTERS", "SIZE", "RANGES", "SECONDS", "ERROR")
	for _, pass := range status.Shards {
		cli.WriteRow(
			output,
			pass.Shard,
			pass.Segments,
			pass.Pieces,
			pass.Filters,
			humanize.Bytes(pass.FilterBytes),
			pass.Ranges,
			fmt.Sprintf("%.3f", pass.DurationSeconds),
			pass.Error,
		)
	}
}
