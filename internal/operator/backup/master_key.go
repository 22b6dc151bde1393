package backup

import (
	"errors"
	"fmt"
	"os"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/replication"
)

// checkMasterKey returns an error unless masterKeys decrypt the segment keys of the backup in directory.
func checkMasterKey(directory string, manifest Manifest, masterKeys masterkey.Keys) error {
	sample := metadata.NewKeySample(masterKeys)
	for _, shardDump := range manifest.Dumps[1:] {
		if err := sampleDump(getDumpPath(directory, shardDump.Group), sample); err != nil {
			return err
		}
	}
	return sample.CheckKey()
}

func sampleDump(path string, sample *metadata.KeySample) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = replication.ReadDump(file, sample.AddRow)
	if err != nil && !errors.Is(err, metadata.ErrSampleComplete) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
