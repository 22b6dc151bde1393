package fleetbench

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/storm"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	defaultRepairTimeout = 30 * time.Minute
	progressPollInterval = 500 * time.Millisecond
)

// observation is the result of "fleet observe".
type observation struct {
	NodeCount     int       `json:"nodes"`
	LostNodeCount int       `json:"lost_nodes"`
	DetectedAt    time.Time `json:"detected_at"`
	storm.RepairFigures
}

func newObserveCommand() *cobra.Command {
	var region string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "observe",
		Short: "Count the segments that the loss of a region injures, wait for that loss and measure the repair",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runSession(command, func(session *testbed.Session) error {
				ctx, cancel := context.WithTimeout(command.Context(), timeout)
				defer cancel()
				result, err := observeRegionLoss(ctx, session, region)
				if err != nil {
					return err
				}
				return testbed.PrintResult(command, result)
			})
		},
	}
	command.Flags().StringVar(&region, "region", "", `region that you cut off once this command reports "Ready"`)
	command.Flags().DurationVar(
		&timeout, "timeout", defaultRepairTimeout, "time after which an unfinished repair is an error",
	)
	return requireFlags(command, "region")
}

func observeRegionLoss(ctx context.Context, session *testbed.Session, region string) (result observation, err error) {
	observer, _, err := prepareObserver(ctx, session, region, nil, &result)
	if err != nil {
		return result, err
	}
	result.DetectedAt, err = observer.FollowRepair(ctx)
	result.RepairFigures = observer.Figures
	return result, err
}

// prepareObserver counts the segments that the loss of region injures, and sets the node counts of result.
func prepareObserver(
	ctx context.Context, session *testbed.Session, region string, injectSecondFault func(context.Context) error, result *observation,
) (*storm.RepairObserver, storm.NodeIDSet, error) {
	nodes, err := session.Admin.ListNodes(ctx)
	if err != nil {
		return nil, nil, err
	}
	lostNodes := storm.NodeIDSet{}
	for _, node := range nodes {
		if node.Region == region {
			lostNodes[node.NodeID.String()] = true
		}
	}
	if len(lostNodes) == 0 {
		return nil, nil, fmt.Errorf("none of the %d nodes is in region %q", len(nodes), region)
	}
	observer, err := storm.NewRepairObserver(ctx, session,
		storm.Loss{FirstNodes: lostNodes, AllNodes: lostNodes, InjectSecondFault: injectSecondFault})
	if err != nil {
		return nil, nil, err
	}
	result.NodeCount = len(nodes)
	result.LostNodeCount = len(lostNodes)
	session.Logf("Ready: the loss of %d of %d nodes takes %d segments below the threshold",
		len(lostNodes), len(nodes), observer.Figures.InjuredSegments)
	return observer, lostNodes, nil
}

type killLeaderOptions struct {
	name         string
	pid          int
	segmentCount uint64
}

func newKillLeaderCommand() *cobra.Command {
	var options killLeaderOptions
	command := &cobra.Command{
		Use:   "kill-leader",
		Short: "During a repair, kill the coordinator on this host if it leads the control group",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.pid < 2 {
				return fmt.Errorf("--pid is %d, expected the process ID of a coordinator", options.pid)
			}
			return runSession(
				command,
				func(session *testbed.Session) error { return killLeader(command.Context(), session, options) },
			)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.name, "name", "", "name of the coordinator on this host")
	flags.IntVar(&options.pid, "pid", 0, "its process ID")
	flags.Uint64Var(&options.segmentCount, "after-segments", 1, "number of repaired segments to wait for")
	return requireFlags(command, "name", "pid")
}

// killLeader requires the coordinator to lead both now and at the kill. Otherwise the
// command on a second host could kill the successor too.
func killLeader(ctx context.Context, session *testbed.Session, options killLeaderOptions) error {
	checkLeader := func() (bool, error) {
		topology, err := session.Router.GetTopology(ctx)
		if err != nil {
			return false, err
		}
		session.Logf("The control leader is %s", topology.Leaders[ids.ControlGroup])
		return topology.Leaders[ids.ControlGroup] == options.name, nil
	}
	if isLeader, err := checkLeader(); !isLeader {
		return err
	}
	initialCount, err := storm.CountRepairedSegments(ctx, session)
	if err != nil {
		return err
	}
	err = poll.WaitUntil(ctx, progressPollInterval, func() error {
		count, err := storm.CountRepairedSegments(ctx, session)
		if err == nil && count < initialCount+options.segmentCount {
			err = fmt.Errorf("%d segments are repaired, expected %d", count-initialCount, options.segmentCount)
		}
		return err
	})
	if err != nil {
		return err
	}
	if isLeader, err := checkLeader(); err != nil {
		return err
	} else if !isLeader {
		return fmt.Errorf("%s no longer leads the control group and was not killed", options.name)
	}
	session.Logf("Killing %s at %s", options.name, time.Now().Format(time.RFC3339Nano))
	return syscall.Kill(options.pid, syscall.SIGKILL)
}
