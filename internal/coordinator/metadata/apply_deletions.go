package metadata

import (
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// maxDeletionReadSize bounds the version rows that one entry reads, and so those that it moves between the tables, to
// about 50 ms. Only the rows of objects with several kilobytes of attributes reach it.
const maxDeletionReadSize = 6 << 20

// deletionResult is the result for one target of a shardpb.DeleteObjects.
type deletionResult struct {
	outcome metadatapb.DeleteOutcome
	// markerID is the version ID of the delete marker that was added or deleted, if any.
	markerID string
	// readSize is keyVersions.readSize.
	readSize int
}

func (apply *applier) deleteObjects(
	mutation *shardpb.Mutation, command *shardpb.DeleteObjects,
) (*shardpb.Result, error) {
	targetCount := len(command.GetTargets())
	result := &shardpb.Result{Outcomes: make([]byte, targetCount)}
	readSize := 0
	for index, target := range command.GetTargets() {
		if readSize > maxDeletionReadSize && apply.featureVersion >= feature.Version5 {
			result.Outcomes[index] = byte(metadatapb.DeleteOutcome_DELETE_OUTCOME_DEFERRED)
			continue
		}
		deletion, err := apply.deleteObject(mutation, target)
		if err != nil {
			return nil, err
		}
		readSize += deletion.readSize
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
	if target.GetIsDenied() {
		return deletionResult{outcome: metadatapb.DeleteOutcome_DELETE_OUTCOME_DENIED}, nil
	}
	writer, err := apply.newVersionWriter(mutation, target.GetKey())
	if err != nil {
		return deletionResult{}, err
	}
	deletion, err := writer.deleteTarget(target)
	deletion.readSize = writer.readSize
	return deletion, err
}

func (writer *versionWriter) deleteTarget(target *shardpb.DeleteObjects_Target) (deletionResult, error) {
	if writer.isVersioned() && target.GetVersionId() == "" {
		return writer.addMarker(target)
	}
	row := writer.current
	var err error
	if target.GetVersionId() != "" {
		row, err = writer.findVersion(target.GetVersionId())
	}
	meetsConditions := checkConditions(target.GetConditions(), row.GetObject()) == nil
	switch {
	case err != nil:
		return deletionResult{}, err
	case row == nil:
		return deletionResult{outcome: metadatapb.DeleteOutcome_DELETE_OUTCOME_NOT_FOUND}, nil
	case !meetsConditions:
		return deletionResult{outcome: metadatapb.DeleteOutcome_DELETE_OUTCOME_PRECONDITION_FAILED}, nil
	case isLocked(row, writer.getConfirmedNow(), target.GetBypassesGovernance()):
		return deletionResult{outcome: metadatapb.DeleteOutcome_DELETE_OUTCOME_LOCKED}, nil
	case row.GetObject().GetIsDeleteMarker():
		return deletionResult{markerID: target.GetVersionId()}, writer.deleteVersion(row)
	default:
		return deletionResult{}, writer.deleteVersion(row)
	}
}

func (writer *versionWriter) addMarker(target *shardpb.DeleteObjects_Target) (deletionResult, error) {
	meetsConditions := checkConditions(target.GetConditions(), writer.current.GetObject()) == nil
	if !meetsConditions {
		// As in S3, a delete marker fails a condition, and only a key without any version is not found.
		latest, err := writer.findVersion("")
		if latest == nil {
			return deletionResult{outcome: metadatapb.DeleteOutcome_DELETE_OUTCOME_NOT_FOUND}, err
		}
		return deletionResult{outcome: metadatapb.DeleteOutcome_DELETE_OUTCOME_PRECONDITION_FAILED}, err
	}
	generatesID := writer.isVersioningEnabled() || target.GetKeepsNullVersion()
	if !generatesID {
		overwritten, err := writer.findOverwritten()
		if err != nil || isLocked(overwritten, writer.getConfirmedNow(), target.GetBypassesGovernance()) {
			return deletionResult{outcome: metadatapb.DeleteOutcome_DELETE_OUTCOME_LOCKED}, err
		}
	}
	marker := &metadatapb.Object{IsDeleteMarker: true, ModifiedUnixNanos: writer.mutation.GetWallUnixNanos()}
	err := writer.addVersion(&shardpb.ObjectRow{Object: marker}, generatesID)
	return deletionResult{markerID: marker.GetVersionId()}, err
}
