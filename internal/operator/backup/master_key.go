package backup

import (
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
)

// checkMasterKey returns an error unless masterKeys decrypt the segment keys of backup.
func checkMasterKey(backup *source, masterKeys masterkey.Keys) error {
	sample := metadata.NewKeySample(masterKeys)
	for _, shardDump := range backup.manifest.Dumps[1:] {
		if err := sampleDump(backup, shardDump.Group, sample); err != nil {
			return err
		}
	}
	return sample.CheckKey()
}

func sampleDump(backup *source, group ids.GroupID, sample *metadata.KeySample) error {
	file, err := backup.openDump(group)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = replication.ReadDump(file, sample.AddRow)
	if err != nil && !errors.Is(err, metadata.ErrSampleComplete) {
		return fmt.Errorf("group %s: %w", group, err)
	}
	return nil
}
