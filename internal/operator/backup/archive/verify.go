package archive

import (
	"context"
)

// Damage is the result of FindDamage.
type Damage struct {
	// DumpOffsets is indexed by group. It has the offset of the dump from which the group cannot be restored, or 0.
	DumpOffsets []int64
	Causes      []string
}

// FindDamage verifies the checksums of the dumps and changes on which the next restore points will depend. It reads
// one file at a time. A backup may be running, and a file that it removes meanwhile counts as damaged.
func FindDamage(ctx context.Context, directory string) (Damage, error) {
	files, summaries, err := readSummaries(directory)
	if err != nil || len(summaries) == 0 {
		return Damage{}, err
	}
	checkpoint := findLastCheckpoint(summaries)
	dumps, _ := files.selectDumps(checkpoint)
	search := &loader{files: files, verifiedDumps: map[string]bool{}}
	search.verifyDumps(ctx, checkpoint, dumps, 1)
	damage := Damage{DumpOffsets: make([]int64, len(dumps))}
	for isIntact := false; !isIntact && ctx.Err() == nil; {
		usableDumps, _ := files.selectDumps(checkpoint)
		for group, dump := range dumps {
			if dump != (storedFile{}) && dump != usableDumps[group] {
				damage.DumpOffsets[group] = dump.offset
				dumps[group] = storedFile{}
			}
		}
		isIntact = search.readChanges(ctx, checkpoint, dumps, nil)
	}
	damage.Causes = search.warnings
	return damage, ctx.Err()
}
