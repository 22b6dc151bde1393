package archive

import (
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
	points, err := files.listPoints()
	return files.newListing(points), err
}

func (files *inventory) newListing(points pointList) Listing {
	listing := Listing{Spans: []Span{}, SizeBytes: sumSizes(files.listFiles()), Warnings: []string{}}
	for _, damage := range points.damagedFiles {
		listing.Warnings = append(listing.Warnings, damage.cause.Error())
	}
	var previous *listedPoint
	var incomplete []listedPoint
	for _, point := range points.points {
		if point.hasFiles {
			listing.addPoint(point, previous)
			previous = &point
		} else {
			incomplete = append(incomplete, point)
		}
	}
	if previous != nil {
		listing.Warnings = append(listing.Warnings, points.describeLaterPartialPoint(*previous, time.Time{})...)
	}
	if len(incomplete) > 0 {
		listing.Warnings = append(listing.Warnings, formatIncompleteWarning(incomplete))
		if checkpoint, err := incomplete[len(incomplete)-1].readCheckpoint(); err == nil {
			if _, skippedDumps := files.selectDumps(checkpoint); len(skippedDumps) > 0 {
				listing.Warnings = append(listing.Warnings, skippedDumps[0].Error())
			}
		}
	}
	return listing
}

func formatIncompleteWarning(points []listedPoint) string {
	return fmt.Sprintf("%d restore points from %s to %s need a file that is missing, truncated or damaged",
		len(points), FormatTime(points[0].getTime()), FormatTime(points[len(points)-1].getTime()))
}

// addPoint accepts a nil previous.
func (listing *Listing) addPoint(point listedPoint, previous *listedPoint) {
	if previous == nil {
		listing.Spans = append(listing.Spans, Span{First: point.getTime()})
	} else {
		interval := point.getTime().Sub(previous.getTime())
		followsRestore := previous.clusterID != point.clusterID
		if followsRestore || interval < 0 || interval > MaxPointInterval {
			listing.Spans = append(listing.Spans, Span{First: point.getTime(), FollowsRestore: followsRestore})
		}
		if interval < 0 {
			listing.Warnings = append(listing.Warnings, fmt.Sprintf("the restore point of %s is newer than that of %s, %s",
				FormatTime(point.getTime()), FormatTime(previous.getTime()), unorderedTimesCause))
		}
	}
	span := &listing.Spans[len(listing.Spans)-1]
	span.Last = point.getTime()
	span.PointCount++
}
