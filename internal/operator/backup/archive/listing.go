package archive

import (
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/proto/backuppb"
)

// MaxPointInterval is the longest time between the restore points of a backup that keeps up.
const MaxPointInterval = 10 * time.Second

// TimeLayout shows the time of a restore point exactly, because that is a whole number of milliseconds.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// FormatTime returns instant in UTC.
func FormatTime(instant time.Time) string { return instant.UTC().Format(TimeLayout) }

// GetWallTime returns the time of checkpoint in UTC.
func GetWallTime(checkpoint *backuppb.Checkpoint) time.Time {
	return time.Unix(0, checkpoint.WallTime).UTC()
}

// Span is a sequence of restore points of one cluster, of which each follows the previous one within MaxPointInterval.
type Span struct {
	First      time.Time `json:"first"`
	Last       time.Time `json:"last"`
	PointCount int       `json:"point_count"`
	// FollowsRestore holds for the first span of a cluster that has replaced the one of the previous span.
	FollowsRestore bool `json:"follows_restore"`
}

// Listing describes an archive by its checkpoints and the sizes of its other files, whose checksums only Load verifies.
type Listing struct {
	// Spans has the oldest first.
	Spans     []Span   `json:"spans"`
	SizeBytes int64    `json:"size_bytes"`
	Warnings  []string `json:"warnings"`
}

// List returns the restore points in directory.
func List(directory string) (Listing, error) {
	files, err := readInventory(directory)
	if err != nil {
		return Listing{}, err
	}
	return files.listPoints()
}

func (files *inventory) listPoints() (Listing, error) {
	listing := Listing{Spans: []Span{}, Warnings: []string{}}
	for _, file := range files.listFiles() {
		listing.SizeBytes += file.size
	}
	var previous *backuppb.Checkpoint
	incompleteCount := 0
	for _, file := range files.points {
		checkpoints, err := readCheckpoints(file)
		if errors.Is(err, errDamagedFrame) {
			listing.Warnings = append(listing.Warnings, err.Error())
		} else if err != nil {
			return Listing{}, err
		}
		for _, checkpoint := range checkpoints {
			if files.isRestorable(checkpoint) {
				listing.addPoint(checkpoint, previous)
				previous = checkpoint
			} else if checkpoint.IsRestorePoint {
				incompleteCount++
			}
		}
	}
	if incompleteCount > 0 {
		listing.Warnings = append(listing.Warnings, formatIncompleteWarning(incompleteCount))
	}
	return listing, nil
}

func formatIncompleteWarning(pointCount int) string {
	return fmt.Sprintf("%d restore points need a file that is missing, truncated or damaged", pointCount)
}

// addPoint accepts a nil previous.
func (listing *Listing) addPoint(point, previous *backuppb.Checkpoint) {
	interval := time.Duration(point.WallTime - previous.GetWallTime())
	followsRestore := previous != nil && previous.ClusterId != point.ClusterId
	if previous == nil || followsRestore || interval < 0 || interval > MaxPointInterval {
		listing.Spans = append(listing.Spans, Span{First: GetWallTime(point), FollowsRestore: followsRestore})
	}
	span := &listing.Spans[len(listing.Spans)-1]
	span.Last = GetWallTime(point)
	span.PointCount++
}
