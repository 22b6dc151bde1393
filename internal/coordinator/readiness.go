package coordinator

import (
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
)

// checkReady returns the reason for which the coordinator cannot serve, or nil.
func checkReady(host *replication.Host) error {
	status := host.GetStatus()
	var reasons []error
	for _, reason := range status.Fitness.UnfitReasons {
		reasons = append(reasons, fmt.Errorf("unfit to lead (%s): %s", reason.Cause, reason.Detail))
	}
	if len(reasons) > 0 {
		return errors.Join(reasons...)
	}
	for _, group := range status.Groups {
		if group.WaitReason != "" {
			return fmt.Errorf("group %s: the local replica is %s: %s", group.ID, group.State, group.WaitReason)
		}
	}
	if host.GetGroup(ids.ControlGroup).CheckCurrent() != nil {
		return errors.New("the local replica of the control group is behind its leader")
	}
	return nil
}
