package metadata

import (
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// deletionResult is the result for one target of a shardpb.DeleteObjects.
type deletionResult struct {
	outcome metadatapb.DeleteOutcome
	// markerID is the version ID of the delete marker that was added or deleted, if any.
	markerID string
}

func (apply *applier) deleteObjects(
	mutation *shardpb.Mutation, command *shardpb.DeleteObjects,
) (*shardpb.Result, error) {
	targetCount := len(command.GetTargets())
	result := &shardpb.Result{Outcomes: make([]byte, targetCount)}
	for index, target := range command.GetTargets() {
		deletion, err := apply.deleteObject(mutation, target)
		if err != nil {
			return nil, err
		}
		result.Outcomes[index] = byte(deletion.outcome)
		if deletion.markerID == "" {
			continue
		}
		if result.DeleteMarkerIds == nil {
			result.DeleteMarkerIds = make([]string, targetCount)
		}
		result.DeleteMarkerIds[index] = deletion.markerID
	}
	return result, nil
}

func (apply *applier) deleteObject(
	mutation *shardpb.Mutation, target *shardpb.DeleteObjects_Target,
) (deletionResult, error) {
	writer, err := apply.newVersionWriter(mutation, target.GetKey())
	if err != nil {
		return deletionResult{}, err
	}
	row := writer.current
	if target.GetVersionId() != "" {
		row, err = writer.findVersion(target.GetVersionId())
	}
	addsMarker := writer.isVersioned() && target.GetVersionId() == ""
	meetsConditions := checkConditions(target.GetConditions(), row.GetObject()) == nil
	switch {
	case err != nil:
		return deletionResult{}, err
	case addsMarker && meetsConditions:
		marker := &metadatapb.Object{IsDeleteMarker: true, ModifiedUnixNanos: mutation.GetWallUnixNanos()}
		err := writer.addVersion(&shardpb.ObjectRow{Object: marker})
		return deletionResult{markerID: marker.GetVersionId()}, err
	case row == nil:
		return deletionResult{outcome: metadatapb.DeleteOutcome_DELETE_OUTCOME_NOT_FOUND}, nil
	case !meetsConditions:
		return deletionResult{outcome: metadatapb.DeleteOutcome_DELETE_OUTCOME_PRECONDITION_FAILED}, nil
	case row.GetObject().GetIsDeleteMarker():
		return deletionResult{markerID: target.GetVersionId()}, writer.deleteVersion(row)
	default:
		return deletionResult{}, writer.deleteVersion(row)
	}
}
