package replication

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// restoredFileName has the cluster ID of a restored directory until its first start. If that directory is copied over
// an old one, the databases may follow the old files, but this one is certain to be new.
const restoredFileName = "RESTORED"

func formatClusterID(clusterID uint64) string { return fmt.Sprintf("%016x\n", clusterID) }

func markRestored(directory string, clusterID uint64) error {
	return atomicfile.Write(filepath.Join(directory, restoredFileName), []byte(formatClusterID(clusterID)))
}

// checkRestored returns an error if directory was restored, but d has a replica or a log of another cluster.
func (d *disk) checkRestored(directory string, groupCount int) error {
	path := filepath.Join(directory, restoredFileName)
	expected, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for id := range ids.GroupID(groupCount) {
		header, _, err := d.log.Load(id)
		if err != nil {
			return err
		}
		for _, clusterID := range []uint64{d.state.GetGroup(id).GetRecord().State.GetClusterId(), header.GetClusterId()} {
			if clusterID != 0 && formatClusterID(clusterID) != string(expected) {
				return fmt.Errorf("directory %s mixes restored files with those of the old cluster %016x: "+
					"remove it, and install the restored bundle again", directory, clusterID)
			}
		}
	}
	return os.Remove(path)
}
